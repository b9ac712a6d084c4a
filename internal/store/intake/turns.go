package intake

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Turn orders changes that replace one another, as a reader's registrations do. A sender takes one
// before it sends, so a request that the network has held up cannot undo a later one.
// The zero Turn is that of the request's arrival.
type Turn struct{ Term, Number uint64 }

// turns is what a leader remembers of them.
type turns struct {
	given     uint64
	forgotten uint64            // it cannot place those up to here
	last      map[string]uint64 // of the change that stands, for each subject
}

// droppedSubject is no reader's name.
const droppedSubject = ""

var errStaleTurn = cell.Errorf(cell.Unavailable, "the request was held up on its way, or the leader has changed; it is safe to ask again")

// Turn returns one that follows all before it.
func (c *Core) Turn() (Turn, error) {
	t := c.term
	if t == nil {
		return Turn{}, errNotLeader
	}
	t.turns.given++
	return Turn{t.number, t.turns.given}, nil
}

// changeInTurn is change for a step that has a turn.
func (c *Core) changeInTurn(subject string, turn Turn, run func(*draft.Draft) error, done func(error), now clock.Now) {
	c.change(func(d *draft.Draft) error { return c.inTurn(d, subject, turn, run) }, done, now)
}

// inTurn takes a step, but succeeds without it if a later turn has replaced what the step would do.
func (c *Core) inTurn(d *draft.Draft, subject string, turn Turn, run func(*draft.Draft) error) (err error) {
	if turn == (Turn{}) {
		if turn, err = c.Turn(); err != nil {
			return err
		}
	}
	t := &c.term.turns
	switch {
	case turn.Term != c.term.number || turn.Number <= t.forgotten || turn.Number > t.given:
		return errStaleTurn
	case turn.Number <= t.last[subject]:
		return nil
	}
	if err := run(d); err != nil {
		return err
	}
	t.note(subject, turn.Number)
	return nil
}

func (t *turns) note(subject string, number uint64) {
	if t.last == nil {
		t.last = map[string]uint64{}
	}
	if t.last[subject] = number; len(t.last) > 2*ledger.MaxReaders { // most are of deleted readers
		t.last, t.forgotten = nil, t.given
	}
}
