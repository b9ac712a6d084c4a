package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestGrantsChangeAsAMapWould(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	some := func() (tenants []string) {
		for range r.IntN(6) {
			tenants = append(tenants, fmt.Sprint(r.IntN(120) - 1)[r.IntN(2):]) // some are repeated, and some empty
		}
		return tenants
	}
	grants, want := Grants{}, map[string]event.Time{wire.AllTenants: event.Unset}
	for start := event.Time(1); start < 2000; start++ {
		change := &wire.GrantChange{Releases: some(), Asks: some()}
		grants = grantsOf(grants.with(change, start).Wire())
		for _, tenant := range change.Releases {
			delete(want, tenant)
		}
		for _, tenant := range change.Asks {
			if _, held := want[tenant]; !held {
				want[tenant] = start
			}
		}
		var listed []Grant
		for _, tenant := range slices.Sorted(maps.Keys(want)) {
			listed = append(listed, Grant{tenant, want[tenant]})
		}
		got := slices.Collect(grants.Tenants())
		if grants.HasAll() {
			got = slices.Insert(got, 0, Grant{wire.AllTenants, grants.AllFrom()})
		}
		if !slices.Equal(got, listed) {
			t.Fatalf("after %v the grants are %v, want %v", change, got, listed)
		}
	}
}
