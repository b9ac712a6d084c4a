package shipper

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// kin is what the store has said of the host's other epochs in the minimum.
type kin struct {
	epoch                   event.Epoch // that was welcomed; zero if none has been
	stranded, others, owing []event.Epoch
}

func (k *kin) hear(down *wire.Down) {
	if w := down.Welcome; w != nil {
		k.epoch, k.stranded, k.others = event.Epoch(w.Epoch), epochsOf(w.Stranded), epochsOf(w.Others)
	}
	if down.Standing != nil {
		k.owing = epochsOf(down.Owing)
	}
}

func epochsOf(numbers []uint32) (epochs []event.Epoch) {
	for _, n := range numbers {
		epochs = append(epochs, event.Epoch(n))
	}
	return epochs
}

// Landed reports whether the present epoch has landed up to seq, and every event of the journal's earlier
// ones has landed, was carried over, or has been declared lost. The error says that waiting will not do.
func (s *Shipper) Landed(seq event.Seq) (bool, error) {
	state, verified := s.own.State(), s.own.Verified()
	inThisLife := seq == 0 || s.life == 0 || verified.Life == s.life
	if s.state != left && (verified.Seq < seq || !inThisLife) {
		return false, nil
	}
	if len(state.Past) == 0 && state.Enrolment.Branch == nil && state.Next == nil {
		return true, nil
	}
	if s.kin.epoch != state.Epoch || state.Next != nil && state.Next.Branch != nil {
		return false, nil // only the store knows
	}
	owing := slices.Clone(s.kin.owing)
	for _, past := range state.Past {
		if past.Enrolment.Witnessed > past.Saved.Seq && slices.Contains(s.kin.stranded, past.Epoch) {
			owing = append(owing, past.Epoch) // the journal was restored without its last events
		}
	}
	if len(owing) > 0 {
		return false, fmt.Errorf("the journal has saved events that it cannot land, as it is damaged, restored or a copy, and epoch %d waits for them: "+
			"adopt an intact copy, or run `plimsoll host declare-lost %s --epoch %[1]d`", owing[0], state.Host)
	}
	return true, nil
}

// LeftIn returns the cell and the life that gave the last welcome, and where its replicas may be.
func (s *Shipper) LeftIn() (cell, life uint64, addrs []string) {
	return s.roster.Cell(), s.life, s.roster.Addrs()
}

// AskAgain makes a journal that has left connect once more, to hear how its host's other epochs stand.
func (s *Shipper) AskAgain() {
	if s.state == left {
		s.session, s.kin = session{j: s.own}, kin{}
	}
}
