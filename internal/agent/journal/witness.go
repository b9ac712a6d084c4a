package journal

import (
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/receipt"
)

// consultWitness makes a journal that lacks events which it once confirmed go on as a copy, so that
// its epoch stalls for them. It then begins the witness afresh.
func (j *Journal) consultWitness() error {
	state, err := j.stateByWitness(j.state)
	if err == nil && state != nil {
		err = j.setState(*state)
	}
	if err != nil {
		return err
	}
	return j.openWitness()
}

func (j *Journal) witnessPaths(state lineage.State) []string {
	return receipt.Paths(j.opt.WitnessDirs, state.Host, state.Salt, state.Identity)
}

// stateByWitness returns the state as a copy's if the witness saw more than the journal has, or else nil.
func (j *Journal) stateByWitness(state lineage.State) (*lineage.State, error) {
	lacked, err := receipt.Lacked(j.opt.FS, j.witnessPaths(state), state.Epoch, &j.log)
	if err != nil || len(lacked) == 0 {
		return nil, err
	}
	state = state.AsCopy(j.Saved().Seq)
	for _, r := range lacked {
		if r.Epoch == state.Epoch {
			state.Enrolment.Witnessed = max(state.Enrolment.Witnessed, r.At.Seq)
		}
	}
	return &state, nil
}

// openWitness begins the witness afresh.
func (j *Journal) openWitness() error {
	opened, err := receipt.OpenWitness(j.opt.FS, j.witnessPaths(j.state), j.state.Epoch, &j.log)
	if err != nil {
		return err
	}
	_ = j.witness.Close() // it was never synced, so closing tells nothing
	j.witness = opened
	return nil
}
