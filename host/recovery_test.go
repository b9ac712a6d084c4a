package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestALookupSavesNothing(t *testing.T) {
	m := newMachine(t)
	claim := func(id string, at event.Time) event.Event {
		return event.Event{ID: id, Type: event.Claim, Tenant: "t", Sandbox: "sb", Time: at}
	}
	m.wrong = time.Hour
	m.advance(time.Second)
	saved, unsaved := claim("saved", m.wall()), claim("unsaved", m.wall())
	testkit.Must(m.Append(t.Context(), []event.Event{saved}))
	old := claim("old", m.now.Add(-48*time.Hour))
	found := testkit.Must(m.Lookup(t.Context(), []event.Event{saved, unsaved, old}))
	for i, want := range []Found{{Known: true, Time: m.now, MovedTo: m.now}, {Time: m.now}, {TooOld: true, Time: old.Time}} {
		if want.State, want.Now = running.Live, m.now; found[i] != want {
			t.Errorf("event %d is found as %+v, not %+v", i+1, found[i], want)
		}
	}
	if first := testkit.Must(m.Append(t.Context(), []event.Event{unsaved}))[0]; first.Duplicate || first.Seq != 2 {
		t.Errorf("after its lookup, it is saved as %+v", first)
	}
	if _, err := m.Lookup(t.Context(), []event.Event{claim("", m.now)}); cell.CodeOf(err) != cell.Invalid {
		t.Errorf("one with no id gave %v", err)
	}
}

func TestABackfillTakesNoOldEventThatCouldBeBilledTwice(t *testing.T) {
	m := newMachine(t)
	stop := event.Event{ID: "stop", Type: event.Reap, Tenant: "t", Sandbox: "sb", Time: m.now.Add(-48 * time.Hour)}
	metered, take := stop, stop
	metered.Values, take.Type = []event.Value{{Name: "egress", Amount: 1}}, event.Claim
	for _, e := range []event.Event{metered, take} {
		if _, err := m.Backfill(t.Context(), Clock{}, []event.Event{e}); cell.CodeOf(err) != cell.Invalid {
			t.Errorf("%+v gave %v", e, err)
		}
	}
	if _, err := m.Append(t.Context(), []event.Event{stop}); cell.CodeOf(err) != cell.Invalid {
		t.Errorf("an append of the stop gave %v", err)
	}
	testkit.Must(m.Backfill(t.Context(), Clock{}, []event.Event{stop}))
}
