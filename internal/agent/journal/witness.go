package journal

import (
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/receipt"
)

// WitnessPlaces is what is known of the directories for a journal's witnesses.
type WitnessPlaces int

// The kinds of WitnessPlaces.
const (
	ChosenPlaces   WitnessPlaces = iota // by the operator
	UsualPlaces                         // the defaults
	FleetingPlaces                      // the defaults, where none seems to last, as in a container
)

// ErrWitnessesLost refuses a journal whose witnesses do not outlast its process.
var ErrWitnessesLost = errors.New("has lost its witnesses, as it does in each new container, so nothing would show if its volume were rolled back: " +
	"give --witness-dir (in Go, host.Options.WitnessDir) on a lasting volume that is not restored with the journal. " +
	"If the journal has been restored, first copy its files to a new directory, so that the cell waits for any events that it lacks")

// hasLostWitnesses reports whether the default places have shown that they keep no witness. After a reboot, that shows
// nothing of a lasting place, since the disk may be on another machine. Release 0.1 wrote no vitals, and kept no witness.
func (j *Journal) hasLostWitnesses() bool {
	lastBoot := j.mark.Vitals.BootID
	distrusted := j.opt.WitnessPlaces == FleetingPlaces || j.opt.WitnessPlaces == UsualPlaces && lastBoot == j.opt.BootID
	if j.opt.Host == "" { // an adopter need not have been given the place that the agent chose
		distrusted = distrusted && j.mark.Usual
	}
	// A copy's epoch stalls anyway, and any other of these has confirmed nothing that it could lack unknown to the cell.
	needsNone := j.state.Enrolment.Shared != nil || j.state.Seal != nil || j.AcksLanded()
	return distrusted && lastBoot != "" && !needsNone && !receipt.AnyExists(j.opt.FS, j.witnessPaths(j.state))
}

// usesUsualPlaces reports whether the host's own process keeps its witnesses in the default places.
func (j *Journal) usesUsualPlaces() bool {
	if j.opt.Host == "" {
		return j.mark.Usual
	}
	return j.opt.WitnessPlaces != ChosenPlaces
}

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
	return j.openWitness(j.state)
}

func (j *Journal) witnessPaths(state lineage.State) []string {
	return receipt.Paths(j.opt.WitnessDirs, state.Host, state.Salt, state.Identity)
}

// stateByWitness returns the state as a copy's if the witness saw more than the journal has, or else nil.
func (j *Journal) stateByWitness(state lineage.State) (*lineage.State, error) {
	if j.hasLostWitnesses() {
		return nil, fmt.Errorf("the journal in %s %w", j.opt.Dir, ErrWitnessesLost)
	}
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

// openWitness begins a state's witness afresh.
func (j *Journal) openWitness(state lineage.State) error {
	opened, err := receipt.OpenWitness(j.opt.FS, j.witnessPaths(state), state.Epoch, &j.log)
	if err != nil {
		return err
	}
	_ = j.witness.Close() // it was never synced, so closing tells nothing
	j.witness = opened
	return nil
}
