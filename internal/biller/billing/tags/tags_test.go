package tags

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAColumnLeadsToExactlyTheWantedTenantsRecords(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		draw := func() uint32 { return r.Uint32N(4)<<16 + r.Uint32N(30) } // so that tenants share tags
		var column Column
		tenants, asked := make([]uint32, 1+r.IntN(200)), []uint32{draw(), draw(), draw()}[:r.IntN(4)]
		for i := range tenants {
			tenants[i] = draw()
			column.Add(tenants[i])
		}
		removed, last := r.IntN(len(tenants)), len(tenants)-1
		column.Remove(removed)
		tenants[removed], tenants = tenants[last], tenants[:last]
		var want []int
		for i, tenant := range tenants {
			if slices.Contains(asked, tenant) {
				want = append(want, i)
			}
		}
		wanted := Only(asked...)
		got := slices.DeleteFunc(slices.Collect(wanted.In(column)), func(i int) bool { return !wanted.Has(tenants[i]) })
		if !slices.Equal(got, want) {
			t.Fatalf("seed %d: found %v, want %v", seed, got, want)
		}
		inShares := 0
		for share := range 7 {
			inShares += len(slices.Collect(Share(share, 7).In(column)))
		}
		if inShares != len(tenants) {
			t.Fatalf("seed %d: the shares have %d of %d records", seed, inShares, len(tenants))
		}
	}
}
