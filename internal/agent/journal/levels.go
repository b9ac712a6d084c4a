package journal

import (
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
)

// Level is the highest level that the journal's cell has stated, and at least 1.
func (j *Journal) Level() int { return j.state.Level.Level() }

// RaiseLevel syncs the level that a welcome has stated, unless the journal already holds one as high.
// A disk that is too full for that is no error, since landing events is what makes room. The journal
// then keeps its level until the cell states it again.
func (j *Journal) RaiseLevel(stated int) error {
	state := j.state
	if stated > j.Level() { // a recovered cell states a lower one, until the journal's hello has told it
		state.Level.Granted = stated
	}
	if stated >= level.Named && !j.awaitsIDs() {
		state.Level.Upgraded = true
	}
	if j.failed != nil || state.Level == j.state.Level {
		return nil
	}
	return frames.UnlessFull(j.setState(state))
}
