package sums

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
)

// Grouping joins the lines that agree in some dimensions. It is for one goroutine.
type Grouping struct {
	names  []string // in order
	groups Table[sets.Dimensions, *sets.Dimensions]
}

// GroupBy returns a Grouping that keeps the dimensions with some names, or nil if there are none.
func GroupBy(names []string) *Grouping {
	if len(names) == 0 {
		return nil
	}
	return &Grouping{names: slices.Compact(slices.Sorted(slices.Values(names)))}
}

func (g *Grouping) of(dimensions sets.Dimensions) sets.Dimensions {
	const mostRemembered = 1 << 16
	if g == nil {
		return dimensions
	}
	if g.groups.Len() > mostRemembered {
		g.groups = Table[sets.Dimensions, *sets.Dimensions]{}
	}
	_, group := g.groups.At(dimensions)
	if *group == nil {
		var kept []event.Label
		all := dimensions.Map()
		for _, name := range g.names {
			if text, has := all[name]; has {
				kept = append(kept, event.Label{Name: name, Text: text})
			}
		}
		*group = new(sets.Dimensions(sets.AppendDimensions(nil, kept)))
	}
	return **group
}
