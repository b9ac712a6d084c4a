package journal

import (
	"errors"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func wrongIf(shows bool, what string) error {
	if shows {
		return errors.New(what)
	}
	return nil
}

func meterAt(id string, at event.Time) event.Event {
	e := dated(about(event.Renew, "sb", event.Value{Name: "bytes", Amount: 1}), at)
	e.ID = id
	return e
}

func TestAClockThatIsWrongOnlyWhileTheJournalIsClosedIsBelieved(t *testing.T) {
	a := newAway(t, 1)
	a.must(a.RaiseLevel(level.Tracked))
	a.must(a.Close())
	a.wait(time.Hour)
	read := a.truth.Add(-10 * time.Minute) // by a slow clock, which is then put right
	a.reopen()
	a.save(meterAt("m", read))
	e := a.lastSaved()
	testkit.KnownBug(t, 2355, wrongIf(billedAt(&e) == read && !e.Guessed, "the event is billed ten minutes early, with no mark"))
}

func TestBug2359ANewIDIsANewEventAlthoughAnotherJournalHasItsEqual(t *testing.T) {
	r := newRig(t, 1)
	r.recallAll([]event.Event{meterAt("", start.Add(-time.Second))})
	saved := r.save(meterAt("new", start.Add(-time.Second)))
	if saved[0].Duplicate {
		t.Error("an event with a new id is a duplicate of one that had none")
	}
}
