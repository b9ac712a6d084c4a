package runs

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/larchpoint/plimsoll/event"
)

// Renaming says that some events of one run are those of another that follow its first Skip.
type Renaming struct {
	From    ID
	Numbers Range
	To      ID
	Skip    event.Seq
}

// Renamings makes some events those of run that follow its first skip.
func (t Table) Renamings(seqs Range, run ID, skip event.Seq) []Renaming {
	var all []Renaming
	t.pieces(Between(seqs.After, seqs.Through), func(s Span, r Range) {
		all = append(all, Renaming{s.Run, s.numbers(r), run, skip + (r.After - seqs.After)})
	})
	return all
}

// Rename returns the table with those names changed, all at once. No two renamings may have a name in
// common. It still Has every run that it had.
func (t Table) Rename(renamings []Renaming) Table {
	index := indexOf(renamings)
	var renamed Table
	for i, s := range t {
		renamed = append(renamed, s)
		own := s.numbers(t.Seqs(i))
		for numbers, r := range index.among(s.Run, own) {
			renamed = append(renamed, Span{r.To, s.seq(numbers.After), r.Skip + (numbers.After - r.Numbers.After)})
			if numbers.Through < own.Through {
				renamed = append(renamed, s.at(s.seq(numbers.Through)))
			}
		}
	}
	return renamed
}

// index has each run's renamings in order.
type index map[ID][]Renaming

func indexOf(renamings []Renaming) index {
	x := index{}
	for _, r := range renamings {
		x[r.From] = append(x[r.From], r)
	}
	for _, ofRun := range x {
		slices.SortFunc(ofRun, func(a, b Renaming) int { return cmp.Compare(a.Numbers.After, b.Numbers.After) })
	}
	return x
}

// among yields the renamings that have some of a run's numbers, after those that they have.
func (x index) among(run ID, numbers Range) iter.Seq2[Range, Renaming] {
	return func(yield func(Range, Renaming) bool) {
		all := x[run]
		first := sort.Search(len(all), func(i int) bool { return all[i].Numbers.Through > numbers.After })
		for _, r := range all[first:] {
			common := Range{max(numbers.After, r.Numbers.After), min(numbers.Through, r.Numbers.Through)}
			if r.Numbers.After >= numbers.Through || common.After < common.Through && !yield(common, r) {
				return
			}
		}
	}
}

// Stretch says that some events of one epoch have the names of those of another that follow OtherAfter.
type Stretch struct {
	Range
	OtherAfter event.Seq
}

// Match finds the events that have the names of another table's, up to a seq of that table.
func (t Table) Match(other Table, through event.Seq) []Stretch {
	index := indexOf(other.Renamings(Range{0, through}, 0, 0)) // of its names to its seqs
	var all []Stretch
	t.pieces(Between(0, End), func(own Span, seqs Range) {
		for numbers, r := range index.among(own.Run, own.numbers(seqs)) {
			all = appendStretch(all, Stretch{Range{own.seq(numbers.After), own.seq(numbers.Through)}, r.Skip + (numbers.After - r.Numbers.After)})
		}
	})
	return all
}

// Overruns finds the runs that have ended here, and that go on among some names. For each it returns the
// table of the later events, as it would be had that run gone on here too.
func (t Table) Overruns(names Set) (tables []Table) {
	seen := map[ID]bool{t.Tip(): true, Repeats: true}
	for i, span := range slices.Backward(t) {
		if rest := span.at(t.Seqs(i).Through); !seen[span.Run] && names[span.Run].Before(rest.Skip) < End {
			tables = append(tables, Table{rest})
		}
		seen[span.Run] = true
	}
	return tables
}

func appendStretch(all []Stretch, s Stretch) []Stretch {
	if n := len(all); n > 0 {
		last := &all[n-1]
		if last.Through == s.After && last.OtherAfter+(last.Through-last.After) == s.OtherAfter {
			last.Through = s.Through
			return all
		}
	}
	return append(all, s)
}
