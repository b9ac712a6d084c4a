package ledger

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/amendment"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// maxAmendmentBytes limits all of a cell's amendments together, since every checkpoint has them.
const maxAmendmentBytes = 64 << 20

// Amendments returns those that the cell has taken, in order. They are kept for good. The caller must not change them.
func (l *Ledger) Amendments() []*wire.Amendment { return slices.Clip(l.amendments) }

// keepAmendment passes over an id that the ledger has, as one from an Unwinding may.
func (l *Ledger) keepAmendment(a *wire.Amendment) error {
	if l.level < amendment.Level {
		return fmt.Errorf("a cell of level %d takes no amendment: raise it to %d with `plimsoll cell upgrade`", l.level, amendment.Level)
	}
	bytes := len(a.Json)
	for _, kept := range l.amendments {
		if kept.Id == a.Id {
			return nil
		}
		bytes += len(kept.Json)
	}
	if bytes > maxAmendmentBytes {
		return fmt.Errorf("the cell's %d amendments fill the %d MiB that it has for them", len(l.amendments), maxAmendmentBytes>>20)
	}
	l.amendments = append(l.amendments, a)
	return nil
}
