package check

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Listing is the drops that a closed window lists.
type Listing struct {
	Start, End event.Time
	Drops      []cell.Drop `json:",omitzero"`
}

// CompareDrops checks a window's listing, in its manifest or its bill, against the drops that a reader was told of.
// Every window from a host's bound to its drop must list the drop.
func CompareDrops(v *Violations, where string, window Listing, noticed []cell.Drop) {
	listed := map[cell.Drop]bool{}
	for _, d := range window.Drops {
		listed[d] = true
	}
	for _, d := range noticed {
		if window.End > d.From && window.Start < d.To && !listed[d] {
			v.Addf("P11", "the %s of window %s does not list the drop of %s", where, window.Start, d.Producer)
		}
		delete(listed, d)
	}
	for d := range listed {
		v.Addf("P11", "the %s of window %s lists a drop of %s that no notice gave", where, window.Start, d.Producer)
	}
}
