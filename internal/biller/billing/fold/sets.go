package fold

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// resolveSets adds the further sizes and dimensions to the terms of a batch's takes and renews. Those
// of other events get no number, so that they can leave memory with their slice.
func (w *folder) resolveSets(c *event.Columns, highest event.Time) {
	if !anyHasSets(c.Shapes) {
		return
	}
	_, end := w.GrainAt(highest)
	for i, ref := range c.Refs {
		terms := &w.shapes[ref].terms
		if terms.Given&rules.SetBits == 0 && (c.Types[i] == event.Renew || c.Types[i].IsTake()) {
			terms.Update(w.setsOf(&c.Shapes[ref], end-1))
		}
	}
}

// knownSets is the sets of a shape that a worker has numbered, and the time until which it has had those numbers kept.
type knownSets struct {
	shape []byte // its sizes and dimensions
	until event.Time
	terms rules.Terms
}

// setsOf returns terms that give only a shape's sets. Few differ, and finding them again saves
// quoting the dimensions and asking the shared table twice.
func (w *folder) setsOf(shape *event.Shape, until event.Time) *rules.Terms {
	const longest = 256
	text := append(w.record[:0], bitIf(shape.MoreSizes != nil, 1)|bitIf(shape.Dimensions != nil, 2))
	text = binary.AppendUvarint(text, uint64(len(shape.Dimensions)))
	for i := range shape.Dimensions {
		text = varint.AppendSized(varint.AppendSized(text, shape.Dimensions[i].Name), shape.Dimensions[i].Text)
	}
	w.record = sets.AppendSizes(text, shape.MoreSizes)
	known := &w.knownSets[xxh3.Hash(w.record)%uint64(len(w.knownSets))]
	if known.until != until || !bytes.Equal(known.shape, w.record) {
		known.shape, known.until, known.terms = known.shape[:0], until, rules.Terms{}
		w.text = known.terms.SetSets(shape, &w.config.Sets, until, w.text)
		if len(w.record) <= longest {
			known.shape = append(known.shape, w.record...)
		}
	}
	return &known.terms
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
