package check

import (
	"slices"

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

// CompareDropsAtCutoff is CompareDrops for a bill that closed at the cutoff. If the drop came later, the window must name
// the host as passed instead, and must not be complete beyond the host's bound. An epoch that enrolled after the window's cut
// cannot be named, though its bound begins at the watermark.
func CompareDropsAtCutoff(v *Violations, window Listing, m Marker, noticed []cell.Drop, enrolledBy map[event.Producer]event.Time) {
	CompareDrops(v, "bill", window, slices.DeleteFunc(slices.Clone(noticed), func(d cell.Drop) bool {
		passed := m.PassedOmitted > 0 || slices.ContainsFunc(m.Passed, func(p cell.Passed) bool { return p.Producer == d.Producer })
		return (passed || enrolledBy[d.Producer] >= window.End) && m.CompleteThrough <= d.From && !slices.Contains(window.Drops, d)
	}))
}
