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
	if j.failed != nil {
		return nil
	}
	return frames.UnlessFull(j.setLevel(j.state.Level.Raise(stated)))
}

// useLevel must succeed before an event of that level is saved. The state then has a version that
// releases without the level refuse.
func (j *Journal) useLevel(needed int) error {
	if j.setLevel(j.state.Level.Use(needed)) != nil {
		return j.Refusal()
	}
	return nil
}

func (j *Journal) setLevel(gate level.Gate) error {
	if gate == j.state.Level {
		return nil
	}
	state := j.state
	state.Level = gate
	return j.setState(state)
}
