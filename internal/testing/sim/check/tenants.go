package check

import (
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/reader"
)

// Tenants checks P10 on one cell's pages, from the first.
type Tenants struct {
	violations *Violations
	window     time.Duration
	said       cell.Early                 // by the last page that said anything
	open       map[event.Time]event.Tally // by window
}

// NewTenants returns a checker that reports to v.
func NewTenants(v *Violations, window time.Duration) *Tenants {
	return &Tenants{violations: v, window: window, open: map[event.Time]event.Tally{}}
}

// Page checks the next page.
func (t *Tenants) Page(page *reader.Page) {
	for _, b := range page.Batches {
		t.batch(b)
	}
	maps.DeleteFunc(t.open, func(start event.Time, _ event.Tally) bool { return start.Add(t.window) <= page.Watermark })
	early := page.Early
	if early == nil {
		return
	}
	if early.Frontier < t.said.Frontier {
		t.violations.Addf("P10", "the frontier went back from %s to %s", t.said.Frontier, early.Frontier)
	}
	for _, tenant := range slices.Sorted(maps.Keys(early.HeldTenants)) {
		if was, now := t.said.Watermark(tenant), early.HeldTenants[tenant]; now < was {
			t.violations.Addf("P10", "the watermark of %s went back from %s to %s", tenant, was, now)
		}
	}
	var seen event.Tally
	for start, tally := range t.open {
		if start < early.Frontier {
			seen.Add(tally)
		}
	}
	if seen != early.Tally {
		t.violations.Addf("P10", "a page gives %+v for the open windows before %s, and a reader saw %+v", early.Tally, early.Frontier, seen)
	}
	t.said = *early
}

func (t *Tenants) batch(b reader.Batch) {
	for start, tally := range b.Tallies(b.DigestKey(), b.FirstSeq, t.window) {
		tally.Add(t.open[start])
		t.open[start] = tally
	}
	for i, at := range b.Times {
		if at >= t.said.Frontier {
			continue
		}
		tenant := b.Shapes[b.Refs[i]].Tenant
		if watermark := t.said.Watermark(tenant); at < watermark {
			t.violations.Addf("P10", "%s: an event of %s at %s came after that tenant's watermark, %s", b.Producer, tenant, at, watermark)
		}
	}
}
