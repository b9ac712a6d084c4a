package billingtest

import (
	"math/rand/v2"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/reader"
)

// Pages lands a cell's journals in an order that depends on its id and life, a batch to a page. The
// cursor after a page has that page's number, from 1, as its Index.
func (h History) Pages(slot int, id, life uint64) (pages []reader.Page) {
	tallies, sealed := map[event.Time]event.Tally{}, Start.Window(h.Window)
	for _, e := range h.Log(slot, rand.New(rand.NewPCG(life, id))) {
		page := reader.Page{
			Batches: []reader.Batch{{Producer: e.Producer, FirstSeq: e.FirstSeq, Columns: e.Columns}},
			Cursor:  cell.Cursor{Cell: id, Life: life, Index: uint64(len(pages) + 1)}, Watermark: e.Watermark,
		}
		if e.Level > cell.FirstLevel {
			page.Level = e.Level
		}
		for start, tally := range e.Tallies(e.DigestKey(), e.FirstSeq, h.Window) {
			tally.Add(tallies[start])
			tallies[start] = tally
		}
		for ; sealed.Add(h.Window) <= e.Watermark; sealed = sealed.Add(h.Window) {
			if tally, ok := tallies[sealed]; ok {
				page.Sealed = append(page.Sealed, cell.Manifest{Start: sealed, End: sealed.Add(h.Window), Sealed: true, Tally: tally})
			}
		}
		pages = append(pages, page)
	}
	return pages
}
