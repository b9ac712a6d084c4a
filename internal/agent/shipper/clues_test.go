package shipper

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

func TestP1WithLocalIDsEventsWithNoMeterThatAreAlikeAreToldApart(t *testing.T) {
	for _, kind := range []event.Type{event.Claim, event.Renew, event.Reap} {
		for _, cut := range []bool{false, true} {
			w, m := newWorld(t, 1)
			m.localIDs = true
			m.reboot()
			w.run(3 * time.Second)
			image, first := m.fs.Clone(), m.meter("sandbox")
			first.Type, first.Time, first.Values = kind, first.Time.Window(time.Second), nil
			second := first
			second.ID = "second"
			m.give(first)
			w.run(3 * time.Second)
			m.goAway()
			delete(w.store.landed, "sandbox") // the store now fails the test if both land
			next := m.successor(image)
			if !cut {
				w.run(3 * time.Second)
			}
			if next.give(second) != 0 {
				t.Fatalf("the second %v is a duplicate", kind)
			}
			w.run(3 * time.Second)
			if _, landed := w.store.landed["sandbox"]; !landed {
				t.Fatalf("with cut off %t, the second %v does not land", cut, kind)
			}
			if next.give(first) != 1 {
				t.Fatalf("a retry of the first %v is saved", kind)
			}
		}
	}
}

// The first journal may have the event in one record with another that it stamped.
func TestP1AnIDThatIsUsedAgainWithAnotherTimeIsNoRetry(t *testing.T) {
	for _, mixed := range []bool{false, true} {
		for _, cut := range []bool{false, true} {
			withIDs(t, fmt.Sprintf("mixed %t, cut off %t", mixed, cut), func(t *testing.T, w *world, m *machine) {
				image, first, stamped := m.fs.Clone(), m.meter("reused"), m.meter("stamped")
				second, retry := first, stamped
				second.Time, stamped.Time = first.Time.Add(time.Millisecond), event.Unset
				if mixed {
					m.giveAll([]event.Event{stamped, first})
				} else {
					m.give(stamped, first)
				}
				w.run(3 * time.Second)
				m.goAway()
				delete(w.store.landed, "reused")
				next := m.successor(image)
				if !cut {
					w.run(3 * time.Second)
				}
				saved, err := next.try(second)
				next.give(retry) // the store fails the test if it lands again
				w.run(3 * time.Second)
				got, landed := w.store.landed["reused"]
				if cut && (err != nil || !landed || got.FirstTime() != second.Time) || !cut && cell.CodeOf(err) != cell.IDConflict {
					t.Fatalf("it gets %+v and %v, and lands as %+v", saved, err, got)
				}
			}, "shipped", "local")
		}
	}
}
