package trackerid

import "time"

// Two processes can read one microsecond from the wall clock. What tells their readings apart is the rest of each: the nanoseconds
// of the time, or else of the uptime. A journal has room for 15 bits of that beside an id.
const (
	// UptimeResidues is the prime by whose remainder uptimes are compared. The clients give each process a remainder of its own.
	UptimeResidues = 31741
	firstOfUptime  = 1000 // the lower readings are nanoseconds of a time
)

// Reading returns the value for event.Hints.Reading. An uptime in whole microseconds may have been rounded since it was read, and tells nothing.
func Reading(at time.Time, uptime time.Duration) uint16 {
	if nanoseconds := at.Nanosecond() % firstOfUptime; nanoseconds != 0 || uptime <= 0 || uptime%time.Microsecond == 0 {
		return uint16(nanoseconds)
	}
	return firstOfUptime + uint16(uptime%UptimeResidues)
}

// ReadingsDiffer reports whether two results of Reading cannot be of one change. A daemon may keep less of a time than it first gave.
func ReadingsDiffer(a, b uint16) bool {
	return a != b && a != 0 && b != 0 && (a < firstOfUptime) == (b < firstOfUptime)
}
