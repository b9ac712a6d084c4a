package runs

import "github.com/larchpoint/plimsoll/event"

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
		numbers := Range{s.number(r.After), s.number(r.Through)}
		all = append(all, Renaming{s.Run, numbers, run, skip + (r.After - seqs.After)})
	})
	return all
}

// Rename returns the table with those names changed. It still Has every run that it had.
func (t Table) Rename(r Renaming) Table {
	var renamed Table
	for i, s := range t {
		renamed = append(renamed, s)
		end := s.number(t.Seqs(i).Through)
		after, through := max(s.Skip, r.Numbers.After), min(end, r.Numbers.Through)
		if s.Run != r.From || after >= through {
			continue
		}
		renamed = append(renamed, Span{r.To, s.seq(after), r.Skip + (after - r.Numbers.After)})
		if through < end {
			renamed = append(renamed, s.at(s.seq(through)))
		}
	}
	return renamed
}

// Stretch says that some events of one epoch have the names of those of another that follow OtherAfter.
type Stretch struct {
	Range
	OtherAfter event.Seq
}

// Match finds the events that have the names of another table's, up to a seq of that table.
func (t Table) Match(other Table, through event.Seq) []Stretch {
	type piece struct {
		span Span
		seqs Range
	}
	byRun := map[ID][]piece{}
	other.pieces(Between(0, through), func(s Span, r Range) { byRun[s.Run] = append(byRun[s.Run], piece{s, r}) })
	var all []Stretch
	t.pieces(Between(0, End), func(own Span, r Range) {
		for _, p := range byRun[own.Run] {
			after := max(own.number(r.After), p.span.number(p.seqs.After))
			through := min(own.number(r.Through), p.span.number(p.seqs.Through))
			if after < through {
				all = appendStretch(all, Stretch{Range{own.seq(after), own.seq(through)}, p.span.seq(after)})
			}
		}
	})
	return all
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
