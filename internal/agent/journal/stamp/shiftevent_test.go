package stamp

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const start = event.Time(1_800_000_000_000_000)

// A restart can make a shift again, so the second must change nothing.
func TestP9AFastClocksShiftNeverDelaysATimeThatWasTooFarAhead(t *testing.T) {
	s := Spell{Start: int64(start), End: int64(start.Add(time.Hour)), Shift: new(clock.Offset(-time.Minute.Microseconds()))}
	for savedAt, want := range map[time.Duration]time.Duration{10 * time.Minute: 10 * time.Minute, time.Hour: 59 * time.Minute} {
		e := event.Event{Time: start.Add(savedAt), ReportedTime: start.Add(24 * time.Hour)}
		for range 2 {
			if s.shiftEvent(&e, CallerClock{}, 0, 5*time.Second); e.Time != start.Add(want) {
				t.Fatalf("saved after %v, it is put after %v", savedAt, e.Time.Sub(start))
			}
		}
	}
}
