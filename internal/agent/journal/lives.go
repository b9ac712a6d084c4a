package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
)

// NoteEndedLives syncs the lives of the cell that a confirmed recovery has replaced. As in RaiseLevel, a full disk is no error.
func (j *Journal) NoteEndedLives(lives []uint64) error {
	state := j.state
	for _, life := range lives {
		if !slices.Contains(state.EndedLives, life) {
			state.EndedLives = append(slices.Clip(state.EndedLives), life)
		}
	}
	if j.failed != nil || len(state.EndedLives) == len(j.state.EndedLives) {
		return nil
	}
	return frames.UnlessFull(j.setState(state))
}
