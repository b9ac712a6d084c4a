package core_test

import (
	"fmt"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A shard's directory has 32 bits of each key, so ten million sandboxes have about 50 pairs that it cannot tell apart.
func TestP9SandboxesWithOneTagAreBilledApart(t *testing.T) {
	twins := []string{"s1641866", "s2024275"}
	if a, b := ident.KeyOf("t", twins[0]), ident.KeyOf("t", twins[1]); a[0] != b[0] || a.Tag() != b.Tag() {
		t.Fatal("the names are no twins")
	}
	for seed := range uint64(testkit.Seeds(*seeds) / 5) {
		h, numbers := billingtest.GenerateLives(seed), map[[2]string]int{}
		for _, j := range h.Journals {
			for i := range j.Events {
				e := &j.Events[i]
				name := [2]string{e.Tenant, e.Sandbox}
				if _, known := numbers[name]; !known {
					numbers[name] = len(numbers)
				}
				if numbers[name] < len(twins) {
					e.Tenant, e.Sandbox = "t", twins[numbers[name]]
				}
			}
		}
		x := newTrial(t, h, seed)
		x.finish()
		x.check(fmt.Sprint("seed ", seed))
	}
}
