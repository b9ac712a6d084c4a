package shipper

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// The event is shifted to its true time, and then has to move up. It has no room for the label that would keep a third time.
func TestP9AFullEventThatIsShiftedAndMovedKeepsItsTrueTime(t *testing.T) {
	fills := map[string]func(*event.Event){
		"256 labels": func(e *event.Event) {
			for i := range event.MaxLabels {
				e.Labels = append(e.Labels, event.Label{Name: fmt.Sprintf("l%03d", i)})
			}
		},
		"64 KiB": func(e *event.Event) {
			e.Labels = []event.Label{{Name: "l"}}
			e.Labels[0].Text = strings.Repeat("x", event.MaxBytes-e.Size())
		},
	}
	for name, fill := range fills {
		for _, to := range []string{"a new epoch", "a grant"} {
			t.Run(name+" to "+to, func(t *testing.T) {
				w := emptyWorld(t, 1)
				m := w.add(memdisk.New(1))
				m.grants = to == "a grant"
				if err := m.j.Close(); err != nil {
					t.Fatal(err)
				}
				m.open()
				w.run(5 * time.Second)
				m.goAway()
				w.run(3 * time.Second)
				m.skew = time.Hour
				m.reboot()
				happened, full := w.store.now(), m.stamp(1, fill)()[0]
				m.save(1)
				if m.skew = 0; !m.grants {
					w.store.lose(1)
				}
				w.run(20 * time.Second)
				m.cut = false
				w.run(5 * time.Second)
				w.wantAllLanded()
				if got := w.store.landed[full]; got.ClockFault || got.ReportedTime.Sub(happened).Abs() > 100*time.Millisecond || got.Time.Sub(happened) < 10*time.Second {
					t.Errorf("it happened at %v, and lands at %v from %v, with clock_fault %t", happened, got.Time, got.ReportedTime, got.ClockFault)
				}
				w.wantCurrentWatermark()
			})
		}
	}
}
