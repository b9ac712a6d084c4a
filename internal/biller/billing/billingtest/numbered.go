package billingtest

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/reader"
)

// Numbered returns pages whose batches are numbered blocks, as reader.StreamOptions.Deferred leaves them. A generation
// has up to so many batches. Those with events that no host would number stay as they are.
func Numbered(pages []reader.Page, perGeneration int) []reader.Page {
	type host struct {
		generation.Encoder
		table   *generation.Table
		batches int
	}
	hosts := map[event.Producer]*host{}
	pages = slices.Clone(pages)
	for p := range pages {
		pages[p].Batches = slices.Clone(pages[p].Batches)
		for i := range pages[p].Batches {
			b := &pages[p].Batches[i]
			if hosts[b.Producer] == nil {
				hosts[b.Producer] = new(host)
			}
			h := hosts[b.Producer]
			if h.batches++; h.batches%perGeneration == 0 {
				h.Begin()
			}
			if data, err := h.Append(nil, b.FirstSeq, b.Columns); err == nil {
				h.table, _ = h.table.After(data) // the encoder has read it back
				b.Encoded, b.Columns = reader.Encoded{Block: data, Events: b.Len(), Table: h.table}, nil
			}
		}
	}
	return pages
}
