// Package sums adds up rows and their lines exactly. It serves the usage API and the subtotals of each day.
package sums

import (
	"cmp"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
)

// Total is the sum of some rows. It keeps no reference to what it is given. The zero value keeps no lines,
// and a nil Total takes everything and keeps nothing.
type Total struct {
	// MostLines is how many lines it may have. With more it keeps none, and sets LinesOmitted.
	MostLines    int
	LinesOmitted bool
	// Within, if set, is given all that this Total is given.
	Within *Total

	Events uint64
	whole  lines.Line
	lines  Table[sets.Dimensions, lines.Line]
}

// WantsLines reports whether AddLine would be of any use.
func (t *Total) WantsLines() bool {
	return t != nil && (t.MostLines > 0 && !t.LinesOmitted || t.Within.WantsLines())
}

// AddRow adds a row's amounts. If the row has lines, the caller must add each. Otherwise the row is its own line.
func (t *Total) AddRow(row *billing.Line, hasLines bool) {
	whole := lines.Line{Time: lines.Time{row.Running, row.Sized[rules.VCPU], row.Sized[rules.Memory]}, Sizes: row.Sizes, Meters: row.Meters}
	t.addWhole(row.Events, &whole)
	if !hasLines && t.WantsLines() {
		t.AddLine(&whole)
	}
}

func (t *Total) addWhole(events uint64, whole *lines.Line) {
	for ; t != nil; t = t.Within {
		t.Events += events
		add(&t.whole, whole)
	}
}

// AddLine adds a line of a row that AddRow has been given.
func (t *Total) AddLine(line *lines.Line) {
	for ; t != nil; t = t.Within {
		if t.MostLines == 0 || t.LinesOmitted {
			continue
		}
		dimensions, sum := t.lines.At(line.Dimensions)
		sum.Dimensions = dimensions
		add(sum, line)
		if t.lines.Len() > t.MostLines {
			t.OmitLines()
		}
	}
}

// OmitIfOver is given how many lines a row has. If those alone are too many, they need not be read.
func (t *Total) OmitIfOver(count int) {
	for ; t != nil; t = t.Within {
		if count > t.MostLines {
			t.OmitLines()
		}
	}
}

// OmitLines gives up the lines.
func (t *Total) OmitLines() {
	t.LinesOmitted, t.lines = t.MostLines > 0, Table[sets.Dimensions, lines.Line]{}
}

// Add adds another Total, which must have been keeping lines if this one does.
func (t *Total) Add(more *Total) {
	t.addWhole(more.Events, &more.whole)
	for _, line := range more.lines.All {
		t.AddLine(line)
	}
	for ; more.LinesOmitted && t != nil; t = t.Within {
		t.OmitLines()
	}
}

// Whole returns the amounts of all the rows. Like a row, it shows the meters that add up to 0, and not such sizes.
func (t *Total) Whole() billing.RowLine {
	return exported(&t.whole, t.whole.Meters)
}

// Lines returns the lines as a row has them: in order, with the one that has no dimensions last, and without sums of 0.
func (t *Total) Lines() (all []billing.RowLine) {
	var sorted []*lines.Line
	for _, line := range t.lines.All {
		sorted = append(sorted, line)
	}
	const afterAny = "~" // a set of dimensions begins with a brace
	slices.SortFunc(sorted, func(a, b *lines.Line) int {
		return cmp.Compare(cmp.Or(a.Dimensions, afterAny), cmp.Or(b.Dimensions, afterAny))
	})
	for _, line := range sorted {
		if l := exported(line, nonZero(line.Meters)); line.Time != (lines.Time{}) || len(l.SizesUS)+len(l.Values) > 0 {
			l.Dimensions = line.Dimensions.Map()
			all = append(all, l)
		}
	}
	return all
}

func exported(line *lines.Line, meters []lines.Named) billing.RowLine {
	return billing.RowLine{
		RunningUS: line.Time[0].Big(), VCPUMilliUS: line.Time[1].Big(), MemoryMiBUS: line.Time[2].Big(),
		SizesUS: billing.ByName(nonZero(line.Sizes)), Values: billing.ByName(meters),
	}
}

func nonZero(sums []lines.Named) []lines.Named {
	return slices.DeleteFunc(slices.Clone(sums), func(n lines.Named) bool { return n.Sum == wide.Sum{} })
}

func add(to, more *lines.Line) {
	for i := range to.Time {
		to.Time[i].Add(more.Time[i])
	}
	to.Sizes, to.Meters = addNamed(to.Sizes, more.Sizes), addNamed(to.Meters, more.Meters)
}

// addNamed keeps the names in order. Most rows of a tenant have the same names, which then need no search.
func addNamed(to, more []lines.Named) []lines.Named {
	for i := range more {
		at, name := i, more[i].Name
		if at >= len(to) || to[at].Name != name {
			var found bool
			if at, found = slices.BinarySearchFunc(to, name, func(n lines.Named, name string) int { return strings.Compare(n.Name, name) }); !found {
				to = slices.Insert(to, at, lines.Named{Name: strings.Clone(name)})
			}
		}
		to[at].Sum.Add(more[i].Sum)
	}
	return to
}
