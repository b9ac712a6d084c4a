package history

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// A listed sandbox may have run on or stopped in events that a start could not read. Its daemon would end it at
// the listed time, and so take back what those have billed. So a recall reads them from the cell, if they have landed.

// Gap is the journal's own events after one place and up to another. The zero value has none.
type Gap struct {
	After   place `json:"after"`
	Through place `json:"through"`
}

// With widens it to take in some more.
func (g Gap) With(after, through place) Gap {
	if g.Through == (place{}) {
		return Gap{after, through}
	}
	return Gap{slices.MinFunc([]place{g.After, after}, place.Compare), slices.MaxFunc([]place{g.Through, through}, place.Compare)}
}

// In is those of one epoch.
func (g Gap) In(epoch event.Epoch) runs.Ranges {
	if epoch < g.After.Epoch || epoch > g.Through.Epoch {
		return nil
	}
	after, through := event.Seq(0), runs.End
	if epoch == g.After.Epoch {
		after = g.After.Seq
	}
	if epoch == g.Through.Epoch {
		through = g.Through.Seq
	}
	return runs.Between(after, through)
}
