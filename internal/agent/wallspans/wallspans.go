// Package wallspans remembers what the wall clock has shown to a tracker. A journal cannot correct a time from a clock
// that it never saw, unless the tracker tells it when that clock showed the time.
package wallspans

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	leastStep = 100 * time.Millisecond // a smaller change of the wall clock's offset is drift
	maxSpans  = 64
)

// span is a stretch of the boot-time clock in which the wall clock did not step.
type span struct {
	offset      clock.Offset
	first, last time.Duration
}

// Spans is for one boot, oldest first. The zero value is empty.
type Spans []span

// Note takes a reading of the wall clock and the boot-time clock.
func (s *Spans) Note(wall event.Time, uptime time.Duration) {
	next := span{clock.OffsetOf(wall, uptime), uptime, uptime}
	if n := len(*s); n > 0 {
		present := &(*s)[n-1]
		next.first = present.last // nothing says when the clock stepped, so two spans overlap
		present.last = uptime
		if present.offset.Within(leastStep, next.offset) {
			present.offset = next.offset
			return
		}
	}
	*s = append((*s)[max(len(*s)+1-maxSpans, 0):], next)
}

// LastShown returns the uptime at which the wall clock last showed a time. It finds none if the clock has never stepped,
// since the journal then knows as much.
func (s Spans) LastShown(t event.Time) (uptime time.Duration, found bool) {
	if len(s) < 2 {
		return 0, false
	}
	for _, in := range slices.Backward(s) {
		uptime = t.Sub(in.offset.At(0))
		if in.first <= uptime && uptime <= in.last {
			return uptime, true
		}
	}
	return 0, false
}
