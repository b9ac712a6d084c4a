package tracker

import (
	"context"
	"errors"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// stillLanding is the error of an append whose events are in the journal, on a host that confirms only landed events.
type stillLanding interface {
	error
	WaitLonger(ctx context.Context) ([]journal.Saved, error)
}

// awaitLanding takes the result of an append, and goes on waiting for as long as its events may yet land. Renews and notes
// have no ids, so sending them again would add a copy to the journal for every timeout of an outage.
func (t *Tracker) awaitLanding(saved []journal.Saved, err error) ([]journal.Saved, error) {
	for {
		landing, mayLand := errors.AsType[stillLanding](err)
		if !mayLand {
			return saved, err
		}
		t.noteProblem(err)
		saved, err = landing.WaitLonger(t.life)
	}
}
