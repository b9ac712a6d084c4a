package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

func meterAt(id string, at event.Time) event.Event {
	e := dated(about(event.Renew, "sb", event.Value{Name: "bytes", Amount: 1}), at)
	e.ID = id
	return e
}

func TestBug2359ANewIDIsANewEventAlthoughAnotherJournalHasItsEqual(t *testing.T) {
	r := newRig(t, 1)
	r.recallAll([]event.Event{meterAt("", start.Add(-time.Second))})
	saved := r.save(meterAt("new", start.Add(-time.Second)))
	if saved[0].Duplicate {
		t.Error("an event with a new id is a duplicate of one that had none")
	}
}
