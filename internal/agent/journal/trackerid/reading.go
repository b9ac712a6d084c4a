package trackerid

import (
	"math"
	"time"
)

// Two processes can read one microsecond from the wall clock. What tells their readings apart is the rest of each: the nanoseconds
// of the time, or else of the uptime. A journal has room for 15 bits of that beside an id.
const (
	// UptimeResidues is the prime by whose remainder uptimes are compared. The clients give each process a remainder of its own.
	UptimeResidues = 31741
	firstOfUptime  = 1000 // the lower readings are nanoseconds of a time
	// RoundUptime divides every uptime that has lost a digit or more. The clients give no such uptime.
	RoundUptime = 10 * time.Nanosecond
)

// Reading returns the value for event.Hints.Reading. A time in whole 100 ns, or an uptime in whole 10 ns, may have been
// rounded since it was read, and tells nothing.
func Reading(at time.Time, uptime time.Duration) uint16 {
	if nanoseconds := at.Nanosecond() % firstOfUptime; nanoseconds%100 != 0 {
		return uint16(nanoseconds)
	}
	if uptime <= 0 || uptime%RoundUptime == 0 {
		return 0
	}
	return firstOfUptime + uint16(uptime%UptimeResidues)
}

// ReadingsDiffer reports whether two results of Reading cannot be of one change. A daemon may keep less of a time than it first gave.
func ReadingsDiffer(a, b uint16) bool {
	if a == b || a == 0 || b == 0 || (a < firstOfUptime) != (b < firstOfUptime) {
		return false
	}
	// Some wall clocks tick every 10 ns, so such a time still differs from those that cannot be rounded to it.
	return a >= firstOfUptime || a%10 != 0 && b%10 != 0 || max(a, b)-min(a, b) >= 10
}

// floatGrain is the step between two present-day times as floats of 64 bits, in any unit.
const floatGrain = 256 * time.Nanosecond

// Slack returns the value for event.Hints.Slack, for a change of a history.
func Slack(at time.Time, uptime time.Duration) uint16 {
	switch {
	case Reading(at, uptime) >= firstOfUptime:
		return 1 + uint16(uptime>>51)
	case mayBeFloat(at):
		return uint16(floatGrain)
	}
	return 0
}

// OtherMicrosecond returns a time in the next or previous microsecond, if a float may have moved a time from there.
func OtherMicrosecond(at time.Time) (other time.Time, found bool) {
	switch past := time.Duration(at.Nanosecond()) % time.Microsecond; {
	case past == 0 || !mayBeFloat(at):
		return at, false
	case past < floatGrain:
		return at.Add(-time.Microsecond), true
	default:
		return at.Add(time.Microsecond), past >= time.Microsecond-floatGrain
	}
}

// mayBeFloat reports whether a time is within a nanosecond of a float of seconds, milliseconds, microseconds or nanoseconds.
func mayBeFloat(at time.Time) bool {
	for _, unit := range []float64{1e9, 1e6, 1e3, 1} {
		_, exponent := math.Frexp(float64(at.Unix()) * 1e9 / unit)
		if math.Abs(math.Remainder(float64(at.Nanosecond()), math.Ldexp(unit, exponent-53))) < 1 {
			return true
		}
	}
	return false
}

// MayBeAltered reports whether a float can have turned one result of Reading into another.
func MayBeAltered(first, kept, slack uint16) bool {
	modulus := UptimeResidues
	if kept < firstOfUptime {
		modulus = firstOfUptime
	}
	lost := ((int(first)-int(kept))%modulus + modulus) % modulus
	return lost <= int(slack) || modulus-lost < int(slack)
}

// GainedNanoseconds reports whether a time was first in whole microseconds, as those are that come with an uptime, and is not now.
func GainedNanoseconds(first, kept uint16) bool {
	return first >= firstOfUptime && kept != 0 && kept < firstOfUptime
}
