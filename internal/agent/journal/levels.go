package journal

import (
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
)

// Level is the highest level that the journal's cell has stated, and at least 1.
func (j *Journal) Level() int { return j.state.Level.Level() }

// RaiseLevel syncs the level that a welcome has stated, unless the journal already holds one as high.
// A disk that is too full for that is no error, since landing events is what makes room. The journal
// then keeps its level until the cell states it again.
func (j *Journal) RaiseLevel(stated int) error {
	if j.failed != nil || stated <= j.Level() { // a recovered cell states a lower one, until the journal's hello has told it
		return nil
	}
	state := j.state
	state.Level.Granted = stated
	return frames.UnlessFull(j.setState(state))
}
