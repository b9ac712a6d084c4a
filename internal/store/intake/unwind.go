package intake

import (
	"errors"

	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// unwinding works the earlier state out in one pass. In a second it applies the entries to that, which must give the later one.
type unwinding struct {
	id     consensus.Identity
	index  uint64
	later  *ledger.Ledger
	back   *ledger.Unwinding
	parsed entry.Entry // reused

	earlier []byte
	forward *Core // nil in the first pass
}

// Unwind implements consensus.App.
func (*Core) Unwind(id consensus.Identity, index uint64, later []byte) (consensus.Unwinding, error) {
	l, err := ledger.Restore(later)
	return &unwinding{id: id, index: index, later: l, back: ledger.Unwind(index, id.Window)}, err
}

func (u *unwinding) Take(index, term uint64, data []byte) error {
	if u.forward != nil {
		u.forward.index = index
		return u.forward.apply(term, data)
	}
	if err := u.parsed.Parse(data); err != nil || u.parsed.Term != term {
		return err
	}
	return u.back.Take(&u.parsed)
}

func (u *unwinding) EndPass() ([]byte, error) {
	if u.forward != nil {
		if !u.forward.applied.LandedAlike(u.later) {
			return nil, errors.New("the entries do not lead from it to the present state")
		}
		return u.earlier, nil
	}
	l, err := u.back.From(u.later)
	if err != nil {
		return nil, err
	}
	u.earlier, u.forward = l.Checkpoint(), New(Config{})
	return nil, u.forward.Restore(u.id, u.index, u.earlier)
}
