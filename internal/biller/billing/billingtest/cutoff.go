package billingtest

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/reader"
)

// CutCell lands one cell's journals while their hosts come and go, and raises its cutoff over those that are away.
// Its Pages are as those of History.Pages.
type CutCell struct {
	Pages []reader.Page
	Life  uint64
	// Published is the watermark of the last recovery.
	Published event.Time

	h        History
	id       uint64
	r        *rand.Rand
	journals []Journal
	log      []landing
	shared   []uint64 // by life, from 1: how many entries that life has in common with the present one
	// A recovery settles when some events are due: the billed ones for good, and the others no earlier than the end of the bills.
	billed    map[eventID]event.Time
	notBefore event.Time
}

type eventID struct{ journal, index int }

// landing is an entry of a log.
type landing struct {
	journal, from, to int
	behind, cutoff    event.Time // the cutoffs before and after it
	watermark         event.Time
	resent            bool
}

// NewCutCell lands all the events of a slot. The last watermark is h.End.
func (h History) NewCutCell(slot int, id, seed uint64) *CutCell {
	c := &CutCell{h: h, id: id, Life: 1, r: rand.New(rand.NewPCG(seed, id)), billed: map[eventID]event.Time{}}
	c.journals = slices.DeleteFunc(slices.Clone(h.Journals), func(j Journal) bool { return j.Cell != slot || len(j.Events) == 0 })
	c.land()
	return c
}

// RunOf names the only run of a producer.
func RunOf(p event.Producer) runs.ID { return runs.Derived([]byte(p.String()), "") }

// land goes on from the end of the log. The producer with the lowest bound mostly goes next, unless it is away.
func (c *CutCell) land() {
	landed, away := make([]int, len(c.journals)), make([]bool, len(c.journals))
	var cutoff event.Time
	for _, e := range c.log {
		landed[e.journal], cutoff = e.to, e.cutoff
	}
	var earliest [][]event.Time
	for _, j := range c.journals {
		earliest = append(earliest, allOf(j).earliest)
	}
	bound := func(j int) event.Time { return min(earliest[j][len(c.journals[j].Events)-landed[j]], c.h.End) }
	most, fickle := pick(c.r, 1, 4, 40), pick(c.r, 0.01, 0.05, 0.2)
	for {
		var left []int
		for j := range c.journals {
			if away[j] = away[j] != (c.r.Float64() < fickle); landed[j] < len(c.journals[j].Events) {
				left = append(left, j)
			}
		}
		if len(left) == 0 {
			break
		}
		j := left[c.r.IntN(len(left))]
		if present := slices.DeleteFunc(left, func(j int) bool { return away[j] }); len(present) > 0 && c.r.IntN(8) > 0 {
			j = slices.MinFunc(present, func(a, b int) int { return cmp.Compare(bound(a), bound(b)) })
		}
		e := landing{journal: j, from: landed[j], behind: cutoff, watermark: c.h.End, resent: bound(j) < c.Published}
		e.to = e.from + 1 + c.r.IntN(min(most, len(c.journals[j].Events)-e.from))
		for journal := &c.journals[j]; journal.levelAt(event.Seq(e.to)) != journal.levelAt(event.Seq(e.from+1)); {
			e.to--
		}
		landed[j] = e.to
		present := bound(j)
		for other := range c.journals {
			if e.watermark = min(e.watermark, bound(other)); !away[other] {
				present = min(present, bound(other))
			}
		}
		if cutoff = max(cutoff, e.watermark); e.watermark >= c.Published { // or else it rests
			cutoff = max(cutoff, min(present, c.h.End-1))
		}
		e.cutoff = cutoff
		c.log = append(c.log, e)
	}
	c.makePages()
}

func (c *CutCell) makePages() {
	c.Pages = nil
	window := c.h.Window
	all, cuts, landed := map[event.Time]event.Tally{}, map[event.Time]*cell.Cut{}, make([]int, len(c.journals))
	cutOf := func(start event.Time) *cell.Cut {
		cuts[start] = cmp.Or(cuts[start], &cell.Cut{Start: start, End: start.Add(window)})
		return cuts[start]
	}
	sealed, cut := Start.Window(window), Start.Window(window)
	for _, e := range c.log {
		batch := c.batchOf(e)
		page := reader.Page{Batches: []reader.Batch{batch}, Watermark: e.watermark, Cutoff: e.cutoff}
		page.Cursor = cell.Cursor{Cell: c.id, Life: c.Life, Index: uint64(len(c.Pages) + 1)}
		if level := c.journals[e.journal].levelAt(batch.FirstSeq); level > cell.FirstLevel {
			page.Level = level
		}
		for start, tally := range batch.Tallies(batch.DigestKey(), batch.FirstSeq, window) {
			if start < cut {
				cutOf(cut).Late.Add(tally)
			} else {
				cutOf(start).Add(tally)
			}
			tally.Add(all[start])
			all[start] = tally
		}
		for ; sealed.Add(window) <= e.watermark; sealed = sealed.Add(window) {
			if tally, ok := all[sealed]; ok {
				page.Sealed = append(page.Sealed, cell.Manifest{Start: sealed, End: sealed.Add(window), Sealed: true, Tally: tally})
			}
		}
		for landed[e.journal] = e.to; cut.Add(window) <= e.cutoff; cut = cut.Add(window) {
			made := cutOf(cut)
			made.CompleteThrough, made.Passed, made.Cursor = min(e.watermark, made.End), c.passed(landed, made.End), page.Cursor
			if made.Events+made.Late.Events > 0 || len(made.Passed) > 0 {
				page.Cuts = append(page.Cuts, *made)
			}
		}
		c.Pages = append(c.Pages, page)
	}
}

func (c *CutCell) batchOf(e landing) reader.Batch {
	j, builder := &c.journals[e.journal], &event.Builder{}
	for i := e.from; i < e.to; i++ {
		builder.Add(&j.Events[i])
	}
	batch := reader.Batch{Producer: j.Producer, FirstSeq: event.Seq(e.from + 1), Columns: &builder.Columns}
	if slices.Min(batch.Times) < e.behind || e.from%3 == 0 { // it may be set for nothing
		batch.Cutoff = e.behind
	}
	if e.resent {
		batch.Resent = runs.Table{{Run: RunOf(j.Producer)}}
	}
	return batch
}

func (c *CutCell) passed(landed []int, end event.Time) (passed []cell.Passed) {
	for i, j := range c.journals {
		if left := j.Events[landed[i]:]; len(left) > 0 {
			if bound := slices.MinFunc(left, func(a, b event.Event) int { return cmp.Compare(a.Time, b.Time) }).Time; bound < end {
				passed = append(passed, cell.Passed{Producer: j.Producer, Bound: bound, LandedSeq: event.Seq(landed[i])})
			}
		}
	}
	return passed
}

// Recover begins a new life from a survivor with so many pages, given how far the bills are closed and how their windows closed.
func (c *CutCell) Recover(pages int, closed event.Time, changes []cell.CloseAtChange) {
	c.eachDue(changes, func(id eventID, due event.Time) {
		if due < closed {
			c.billed[id] = due
		}
	})
	c.notBefore, c.Published = closed, max(c.Published, closed+event.Time(c.r.Int64N(2*c.h.Window.Microseconds())))
	c.Published = min(c.Published, c.h.End)
	c.Life, c.log, c.shared = c.Life+1, c.log[:pages], append(c.shared, uint64(pages))
	for life := range c.shared {
		c.shared[life] = min(c.shared[life], uint64(pages))
	}
	c.land()
}

// Accepts reports whether the present life can be read from a cursor.
func (c *CutCell) Accepts(from cell.Cursor) bool {
	return from.IsZero() || from.Life == c.Life || from.Index <= c.shared[from.Life-1]
}

// eachDue gives each event a time in the window that must bill it: the first that has not closed without it.
func (c *CutCell) eachDue(changes []cell.CloseAtChange, visit func(eventID, event.Time)) {
	atCutoff := func(start event.Time) (cuts bool) {
		for _, change := range changes {
			if change.From <= start {
				cuts = change.Cutoff
			}
		}
		return cuts
	}
	for _, e := range c.log {
		for i := e.from; i < e.to; i++ {
			id, t := eventID{e.journal, i}, c.journals[e.journal].Events[i].Time
			start := t.Window(c.h.Window)
			for atCutoff(start) && start.Add(c.h.Window) <= e.behind {
				start = start.Add(c.h.Window)
			}
			visit(id, cmp.Or(c.billed[id], max(t, start, c.notBefore)))
		}
	}
}

// AsDue returns the history that must be billed: its events have times in the windows where they are due, and keep their places.
func (h History) AsDue(cells []*CutCell, changes []cell.CloseAtChange) History {
	h.Journals = nil
	for _, c := range cells {
		journals := slices.Clone(c.journals)
		for i := range journals {
			journals[i].Events = slices.Clone(journals[i].Events)
		}
		c.eachDue(changes, func(id eventID, due event.Time) {
			if e := &journals[id.journal].Events[id.index]; due > e.Time {
				e.Time, e.ReportedTime, e.ClockFault = due, (&naive.Event{Event: *e}).Place(), false
			}
		})
		h.Journals = append(h.Journals, journals...)
	}
	return h
}
