package fold

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
)

// resolveSets adds the further sizes and dimensions to the terms of a batch's takes and renews. Those
// of other events get no number, so that they can leave memory with their slice.
func (w *folder) resolveSets(c *event.Columns) {
	if !anyHasSets(c.Shapes) {
		return
	}
	_, end := w.config.GrainAt(slices.Max(c.Times))
	for i, ref := range c.Refs {
		terms := &w.shapes[ref].terms
		if terms.Given&rules.SetBits == 0 && (c.Types[i] == event.Renew || c.Types[i].IsTake()) {
			w.text = terms.SetSets(&c.Shapes[ref], &w.config.Sets, end-1, w.text)
		}
	}
}

func anyHasSets(shapes []event.Shape) bool {
	for i := range shapes {
		if shapes[i].MoreSizes != nil || shapes[i].Dimensions != nil {
			return true
		}
	}
	return false
}

// dimensionsOf returns a shape's dimensions, which are valid until the next call.
func (w *folder) dimensionsOf(shape *event.Shape) sets.Dimensions {
	w.text = sets.AppendDimensions(w.text[:0], shape.Dimensions)
	return sets.Dimensions(ident.Borrow(w.text))
}
