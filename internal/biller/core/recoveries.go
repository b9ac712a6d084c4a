package core

import (
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// Recovery is what the biller knows of a cell that has been recovered. The first commit from the cell's new life stores it,
// since a restart cannot work out afterwards which of the closed windows belong to an earlier life.
type Recovery struct {
	Life uint64 // the cell's latest
	// Closed has, for each earlier life, how far that life may have closed each tenant's windows.
	Closed []billing.Progress
}

// loadRecoveries takes each cell's lives from the checkpoint, or from the committed windows if those know of more lives.
func (in *Intake) loadRecoveries(checkpoint *Checkpoint) {
	for slot := range in.feeds {
		known := Recovery{checkpoint.Lives[slot], checkpoint.Recovered[slot]}
		if committed := in.saved.Recoveries[slot]; len(committed.Closed) > len(known.Closed) {
			known = committed
		}
		in.setRecovery(slot, known)
	}
}

// noteLife finds that a cell has been recovered, and works out how far its earlier lives may have closed windows.
func (in *Intake) noteLife(slot int, life uint64) {
	f := in.feeds[slot]
	if f.life != life && (f.opening != nil || in.saved.Checkpoint != nil) {
		whole := billing.Progress{Through: max(in.saved.ClosedThrough, in.next.Window(in.config.Window))}
		closed := whole.Max(in.saved.Early.Closed).Max(in.early.handed)
		in.setRecovery(slot, Recovery{life, append(slices.Clip(in.recovered[slot]), closed)})
	}
	f.life = life
}

func (in *Intake) setRecovery(slot int, r Recovery) {
	in.feeds[slot].life = r.Life
	if len(r.Closed) == 0 {
		return
	}
	recovered := map[int][]billing.Progress{} // sealed slices share the old map
	maps.Copy(recovered, in.recovered)
	recovered[slot] = r.Closed
	in.recovered = recovered
	in.Recovered(slot, r.Closed)
}

// recoveries returns, by slot, the cells that had been recovered when the slice was sealed.
func (s *Sealed) recoveries() map[int]Recovery {
	all := map[int]Recovery{}
	for slot, closed := range s.recovered {
		all[slot] = Recovery{s.cells[slot].life, closed}
	}
	return all
}
