package billingtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/reader"
)

// AmongTenants deals each tenant's sandboxes out to so many tenants.
func (h History) AmongTenants(n uint64) History {
	h.Journals = slices.Clone(h.Journals)
	for i := range h.Journals {
		events := slices.Clone(h.Journals[i].Events)
		for j := range events {
			events[j].Tenant += fmt.Sprint(xxh3.HashString(events[j].Sandbox) % n)
		}
		h.Journals[i].Events = events
	}
	return h
}

// AddEarly has some of a cell's pages say which tenants are final. The frontier rises at random, and
// a tenant is held exactly as far as its later pages require, so all that can close early does.
func (h History) AddEarly(pages []reader.Page, r *rand.Rand) {
	next := map[string]event.Time{} // each tenant's earliest time on a later page
	frontier, often := h.End, pick(r, 0.02, 0.2, 1)
	for i := len(pages) - 1; i >= 0; i-- {
		page := &pages[i]
		if r.IntN(len(pages)) < int(h.End.Sub(Start)/h.Window) {
			frontier = max(frontier.Add(-h.Window*time.Duration(r.IntN(2))), Start)
		}
		if frontier > page.Watermark && r.Float64() < often {
			page.Early = &cell.Early{Frontier: frontier, HeldTenants: map[string]event.Time{}}
			for tenant, t := range next {
				if t < frontier {
					page.Early.HeldTenants[tenant] = max(page.Watermark, t.Window(h.Window))
				}
			}
		}
		for _, batch := range page.Batches {
			for j, t := range batch.Times {
				tenant := batch.Shapes[batch.Refs[j]].Tenant
				if earliest, found := next[tenant]; !found || t < earliest {
					next[tenant] = t
				}
			}
		}
	}
	landed := map[event.Time]event.Tally{}
	for _, page := range pages {
		for _, batch := range page.Batches {
			for start, tally := range batch.Tallies(batch.DigestKey(), batch.FirstSeq, h.Window) {
				tally.Add(landed[start])
				landed[start] = tally
			}
		}
		for start := page.Watermark.Window(h.Window); page.Early != nil && start < page.Early.Frontier; start = start.Add(h.Window) {
			page.Early.Add(landed[start])
		}
	}
}
