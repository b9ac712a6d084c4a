package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// keptWithdrawals is how many are remembered after the store has retired their epochs, for a recovery that forgets so.
const keptWithdrawals = 64

// Withdrawal is a request for an epoch that the journal will never begin. The store may have enrolled it.
type Withdrawal struct {
	JournalID []byte     `json:"journal_id"`
	Runs      runs.Table `json:"runs"`             // the last few, one of which the store knows as the owner
	Carried   event.Seq  `json:"carried,omitzero"` // how many events it would have begun with by then
}

// Withdraw gives up the request for a new epoch, and keeps a record of it for the store. A copy keeps none, as
// its original may have begun the epoch. welcomed says that the store has given it, and so has retired those
// that were withdrawn before. No commit job may be under way.
func (j *Journal) Withdraw(welcomed bool) error {
	if j.failed != nil {
		return j.failed
	}
	if err := j.abandonCarry(); err != nil { // only a request accounts for the files of a later epoch
		return err
	}
	state := j.state
	if next, all := state.Next, state.Enrolment.Withdrawn; next != nil && next.Shared == nil {
		if welcomed {
			all = all[max(len(all)-keptWithdrawals, 0):]
		}
		w := Withdrawal{next.JournalID, next.Runs[max(len(next.Runs)-keptRuns, 0):], next.Count(j.Saved().Seq)}
		state.Enrolment.Withdrawn = append(slices.Clip(all), w)
	}
	state.Next = nil
	return j.setState(state)
}
