package journal

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// Topic is what a Question is about. Each answer is the last event of which it is true.
type Topic string

// The topics.
const (
	Expired   Topic = "expired"   // it had landed, in the part of the log that has expired
	Billed    Topic = "billed"    // it is in a sealed window, and an earlier life of the cell had landed it
	Corrected Topic = "corrected" // another copy had corrected it into a sealed window, and landed it
)

// Question is one that the cell's log cannot answer, and that an operator has been asked. An answer
// holds only for its own question, and only in the life of the cell in which that was asked.
type Question struct {
	Topic  Topic       `json:"topic"`
	Epoch  event.Epoch `json:"epoch"`
	Life   uint64      `json:"life,string"`
	Index  uint64      `json:"index,omitzero"` // where the log had got to; the answer says nothing of later entries
	Answer *event.Seq  `json:"answer,omitzero"`
}

func (q Question) replaces(other Question) bool {
	return q.Epoch == other.Epoch && q.Topic == other.Topic
}

// Asked returns the question like q, with any answer, if it has been asked in the same life.
func (j *Journal) Asked(q Question) (Question, bool) {
	if i := slices.IndexFunc(j.state.Asked, q.replaces); i >= 0 && j.state.Asked[i].Life == q.Life {
		return j.state.Asked[i], true
	}
	return Question{}, false
}

// Ask makes q the question that Tell answers, and forgets any like it. No commit job may be under way.
func (j *Journal) Ask(q Question) error {
	state := j.state
	state.Asked = append(slices.DeleteFunc(slices.Clone(state.Asked), q.replaces), q)
	if slices.Equal(state.Asked, j.state.Asked) {
		return nil
	}
	return j.setState(state)
}

// Tell records an operator's answer to the last question about an epoch. It cannot speak for events
// that are saved later. No commit job may be under way.
func (j *Journal) Tell(epoch event.Epoch, seq event.Seq) error {
	if epoch == j.state.Epoch {
		seq = min(seq, j.Saved().Seq)
	}
	for _, q := range slices.Backward(j.state.Asked) {
		if q.Epoch == epoch {
			q.Answer = &seq
			return j.Ask(q)
		}
	}
	return fmt.Errorf("the journal has not asked how far epoch %d had landed: its agent's status, or `plimsoll host adopt`, says when it does", epoch)
}
