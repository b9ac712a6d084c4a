package survey

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Fleet is what several cells say.
type Fleet struct {
	// Watermark is the lowest of the cells'. It is Unset unless all gave one, and AtMost is then the lowest that was given.
	Watermark event.Time `json:"watermark,omitzero"`
	AtMost    event.Time `json:"watermark_at_most,omitzero"`
	Furthest  string     `json:"furthest_cell,omitzero"` // the one that gave it
	// HeldBy has the producers that are not healthy, lowest bound first, or else the lowest of that cell.
	HeldBy []Holder `json:"held_by"`
	Cells  []Cell   `json:"cells"`
}

// Holder is a producer that holds a cell's watermark back.
type Holder struct {
	Cell string `json:"cell"`
	cell.Holder
	Behind time.Duration `json:"-"` // its own cell's clock
}

// Healthy reports whether nothing is wrong with it.
func (h Holder) Healthy() bool { return h.Reason == cell.Healthy && h.Cause == "" }

// Holders returns HeldBy, each with its cell.
func (r *Cell) Holders() (holders []Holder) {
	for _, h := range r.HeldBy {
		holders = append(holders, Holder{r.Name(), h, r.CellClock.Sub(h.Bound)})
	}
	return holders
}

// FleetOf sums up some cells.
func FleetOf(cells []Cell) Fleet {
	f := Fleet{Cells: cells, HeldBy: []Holder{}}
	for _, c := range cells {
		f.HeldBy = append(f.HeldBy, c.Holders()...)
		if c.Serves() && (f.Furthest == "" || c.Watermark.Watermark < f.AtMost) {
			f.AtMost, f.Furthest = c.Watermark.Watermark, c.Name()
		}
	}
	if f.Silent() == 0 {
		f.Watermark, f.AtMost = f.AtMost, event.Unset
	}
	slices.SortStableFunc(f.HeldBy, func(a, b Holder) int { return cmp.Compare(a.Bound, b.Bound) })
	if stalled := slices.DeleteFunc(slices.Clone(f.HeldBy), Holder.Healthy); len(stalled) > 0 || f.Silent() > 0 {
		f.HeldBy = stalled
	} else {
		f.HeldBy = slices.DeleteFunc(f.HeldBy, func(h Holder) bool { return h.Cell != f.Furthest }) // which may have no host
		f.HeldBy = f.HeldBy[:min(len(f.HeldBy), 1)]
	}
	return f
}

// Silent counts the cells that gave no watermark.
func (f *Fleet) Silent() (n int) {
	for _, c := range f.Cells {
		if !c.Serves() {
			n++
		}
	}
	return n
}
