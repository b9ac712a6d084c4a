package trackerid

import "time"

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
