package rates

import (
	"math/rand/v2"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
)

func TestBug5680StoppedSandboxesLeaveTheirRatesMemory(t *testing.T) {
	const running, lives = 1000, 100
	r := rand.New(rand.NewPCG(1, 0))
	var table Table
	var all [running]rules.Terms
	var first int64
	for life := range lives {
		for i := range all {
			if life > 0 {
				table.Add(Of(0, &all[i], -1))
			}
			all[i].Sets[rules.DimensionSet], all[i].Size[rules.VCPU] = sets.Number(life*running/2+r.IntN(running)), r.Int64N(8)
			table.Add(Of(0, &all[i], 1))
		}
		if life == 0 {
			first = table.Bytes()
		}
	}
	if table.Bytes() > 3*first {
		t.Errorf("the rates of %d sandboxes grew from %d bytes to %d", running, first, table.Bytes())
	}
	lacking := map[rules.Sets][2]int64{}
	for i := range all {
		sum := lacking[all[i].Sets]
		lacking[all[i].Sets] = [2]int64{sum[0] + 1, sum[1] + all[i].Size[rules.VCPU]}
	}
	for rate := range table.InStripe(0, nil) {
		if want := lacking[rate.Sets]; want != [2]int64{int64(rate.Sandboxes), rate.Size[rules.VCPU]} {
			t.Errorf("the rate is %+v, and should have %v", *rate, want)
		}
		delete(lacking, rate.Sets)
	}
	if len(lacking) > 0 {
		t.Errorf("%d rates are missing", len(lacking))
	}
}
