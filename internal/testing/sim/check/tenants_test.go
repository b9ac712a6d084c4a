package check

import (
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/reader"
)

func TestP10BreachesAreFound(t *testing.T) {
	const second, start = event.Time(1e6), event.Time(1_800_000_000e6)
	renew := func(tenant string) []reader.Batch {
		var b event.Builder
		b.Add(&event.Event{Type: event.Renew, Tenant: tenant, Sandbox: "s", Time: start + second})
		return []reader.Batch{{Producer: event.Producer{Host: "h", Epoch: 1}, FirstSeq: 1, Columns: &b.Columns}}
	}
	frontier := start + 2*second
	for want, page := range map[string]reader.Page{
		"":                    {Batches: renew("held")},
		"an event of free":    {Batches: renew("free")},
		"the frontier went":   {Early: &cell.Early{Frontier: start + second}},
		"watermark of free":   {Early: &cell.Early{Frontier: frontier, HeldTenants: map[string]event.Time{"free": start}}},
		"and a reader saw {E": {Batches: renew("held"), Early: &cell.Early{Frontier: frontier}},
	} {
		var v Violations
		tenants := NewTenants(&v, time.Second)
		tenants.Page(&reader.Page{Early: &cell.Early{Frontier: frontier, HeldTenants: map[string]event.Time{"held": start}}})
		tenants.Page(&page)
		if found := v.List(); len(found) != min(len(want), 1) || want != "" && !strings.Contains(found[0].Detail, want) {
			t.Errorf("want %q, got %v", want, found)
		}
	}
}
