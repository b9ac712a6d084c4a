package lines

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// The lines come in rounds of very different sizes, and some rounds have only texts that are higher or lower than all before.
func TestCellsAreInOrderHoweverTheirLinesWereRanked(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		room := &Room{Pool: spread.Pool{Run: spread.Tasks, Workers: 4}}
		clerk, texts := Clerk{Ledger: room.NewLedger()}, 1<<r.IntN(20)
		for round := range 6 {
			prefix := []int{50, 50 + round, 50 - round}[r.IntN(3)]
			for range r.IntN(1 << r.IntN(15)) {
				account := Account{Window: event.Time(r.IntN(3)), Tenant: uint32(r.IntN(1<<r.IntN(20)) * Stripes)}
				clerk.AddMeter(account, sets.Dimensions(fmt.Sprint(prefix, "-", r.IntN(texts))), fmt.Sprint(r.IntN(1+texts/100)), wide.OfInt(1))
			}
			if clerk.Flush(); r.IntN(3) > 0 {
				clerk.Ledger.OrderAhead()
			}
		}
		table := &clerk.Ledger.stripes[0].table
		kinds, ranks := table.dictionary.ranked()
		want := make([]int32, len(table.cells))
		for i := range want {
			want[i] = int32(i)
		}
		slices.SortFunc(want, func(i, j int32) int {
			a, b := &table.cells[i], &table.cells[j]
			x, y := &kinds[a.kind], &kinds[b.kind]
			return cmp.Or(cmp.Compare(a.tenant, b.tenant), cmp.Compare(x.window, y.window), cmp.Compare(x.dimensions, y.dimensions), strings.Compare(x.name, y.name))
		})
		if !slices.Equal(table.inOrder(ranks), want) {
			t.Fatalf("seed %d: %d cells are out of order", seed, len(want))
		}
	}
}
