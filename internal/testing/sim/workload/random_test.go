package workload

import (
	"reflect"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAnUnattendedHourHasEveryFaultAndNoOperator(t *testing.T) {
	load := func(seed uint64) *Workload {
		w, err := Load("../../../../workloads/unattended.yaml", func(w *Workload) { w.Seed, w.Duration = seed, time.Hour })
		testkit.Check(t, err)
		return w
	}
	for seed := range uint64(20) {
		w := load(seed)
		if !reflect.DeepEqual(w.Faults, load(seed).Faults) || reflect.DeepEqual(w.Faults, load(seed+1).Faults) {
			t.Fatalf("seed %d does not decide the faults", seed)
		}
		drawn := map[Fault]bool{}
		for _, f := range w.Faults {
			drawn[Fault{Do: f.Do, Target: f.Target}] = true
			if f.Do == Retire || f.Target == OnHost && (f.Do == Wipe || f.Do == Rollback) {
				t.Errorf("%v ends with an operator's command", f)
			}
		}
		if want := len(w.RandomFaults.Of) + 1; len(drawn) != want { // with the joins
			t.Errorf("seed %d draws %d kinds of fault, not %d", seed, len(drawn), want)
		}
	}
}
