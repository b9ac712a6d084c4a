package shipper

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// A backup is taken in a boot that never reaches the cell. It starts first, and the original ten minutes later.
func TestP9TwoCopiesDateALostBootAlike(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, 5 * time.Minute, -time.Hour} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			w, m := newWorld(t, 1)
			m.goAway()
			w.elapsed += time.Minute
			m.skew = wrong
			m.reboot()
			first, backup := m.save(1)[0], m.fs.Copy()
			w.elapsed += time.Second
			second := m.save(1)[0]
			w.elapsed += time.Minute
			other := w.add(backup)
			other.boots = 10
			other.reboot()
			w.run(5 * time.Second)
			other.goAway()
			w.elapsed += 10 * time.Minute
			m.skew, m.cut = 0, false
			m.reboot()
			w.run(10 * time.Second)
			w.wantAllLanded()
			billed := func(name string) event.Time {
				e := w.store.landed[name].Event
				if e.Moved() && !e.ClockFault {
					return e.ReportedTime
				}
				return e.Time
			}
			if got := billed(second).Sub(billed(first)); got != time.Second {
				t.Errorf("two events that were a second apart are billed %v apart", got)
			}
		})
	}
}
