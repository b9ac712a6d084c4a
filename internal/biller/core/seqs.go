package core

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Seqs is which of a cell's events a window has. It travels with the window's tallies, and is what
// lets a recovered cell know exactly what was billed.
type Seqs map[event.Producer]runs.Ranges

// with adds the others, and returns the result, as s may be nil. Reading events twice does no harm.
func (s Seqs) with(others Seqs) Seqs {
	if len(s) == 0 {
		return maps.Clone(others) // whose owner may go on changing them
	}
	for p, seqs := range others {
		s[p] = s[p].With(seqs)
	}
	return s
}

// List returns the events by producer.
func (s Seqs) List() []cell.Seqs {
	list := make([]cell.Seqs, 0, len(s))
	for _, p := range slices.SortedFunc(maps.Keys(s), event.Producer.Compare) {
		list = append(list, cell.Seqs{Producer: p, Ends: s[p].Wire()})
	}
	return list
}

// MarshalJSON implements json.Marshaler.
func (s Seqs) MarshalJSON() ([]byte, error) { return json.Marshal(s.List()) }

// UnmarshalJSON implements json.Unmarshaler.
func (s *Seqs) UnmarshalJSON(text []byte) error {
	var list []cell.Seqs
	err := json.Unmarshal(text, &list)
	*s = Seqs{}
	for _, e := range list {
		(*s)[e.Producer] = runs.RangesOf(e.Ends)
	}
	return err
}

// cloneSeqs copies those of each cell. There may be none, as in a checkpoint of a new database.
func cloneSeqs(all []Seqs, cells int) []Seqs {
	clones := make([]Seqs, cells)
	for i := range min(cells, len(all)) {
		clones[i] = maps.Clone(all[i])
	}
	return clones
}

// byCell works on each cell's seqs, of so many producers in all. For 100,000 that would take one core a tenth of a second.
func (c *Config) byCell(producers int, do func(cell int)) {
	const nanosPerProducer = 1000
	_ = spread.Pool{Run: c.Spread, Workers: c.Workers}.Do(c.Cells, producers*nanosPerProducer, func(_, i int) error {
		do(i)
		return nil
	})
}

// seqsThrough returns the open window's seqs with those of the next slice. It joins them once, and changes neither.
func (c *Closer) seqsThrough(s *Sealed) []Seqs {
	if s.allSeqs == nil {
		count := 0
		for i := range s.cells {
			count += len(s.cells[i].seqs)
		}
		s.allSeqs = slices.Clone(c.seqs)
		c.byCell(count, func(i int) {
			if more := s.cells[i].seqs; len(more) > 0 {
				s.allSeqs[i] = maps.Clone(c.seqs[i]).with(more)
			}
		})
	}
	return s.allSeqs
}

// seqsByWindow is the events that a feed has read and no slice has taken yet.
type seqsByWindow map[event.Time]Seqs

func (w seqsByWindow) add(spans []fold.Span) {
	for _, s := range spans {
		seqs := w[s.Window]
		if seqs == nil {
			seqs = Seqs{}
			w[s.Window] = seqs
		}
		ranges := seqs[s.Producer]
		if n := len(ranges); n > 0 && ranges[n-1].Through == s.After {
			ranges[n-1].Through = s.Through
			continue
		}
		seqs[s.Producer] = append(ranges, runs.Range{After: s.After, Through: s.Through})
	}
}

// copy returns what has been read of the window at start.
func (w seqsByWindow) copy(start event.Time) Seqs {
	seqs := Seqs{}
	for p, ranges := range w[start] {
		seqs[p] = slices.Clone(ranges)
	}
	return seqs
}

// take removes what has been read of the window at start.
func (w seqsByWindow) take(start event.Time) Seqs {
	seqs := w[start]
	delete(w, start)
	return seqs
}
