package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// One host renews many sandboxes six times, and then stops them all as of their second renew.
func TestALateStopCostsTheSameHoweverManySandboxesItsHostHas(t *testing.T) {
	testkit.Slow(t)
	const sandboxes = 100_000
	var took time.Duration
	folder := billing.New(billing.Options{Cells: 1, Window: time.Hour, MaxBytes: 1 << 30, TrailBytes: 1}, 1).Folder()
	seq := event.Seq(1)
	fold := func(kind event.Type, second, count int) {
		for first := 0; first < count; first += 1000 {
			var builder event.Builder
			for i := first; i < min(first+1000, count); i++ {
				lease := []event.Value{{Name: event.LeaseMS, Amount: 30_000}}
				builder.Add(&event.Event{Type: kind, Tenant: "t", Sandbox: fmt.Sprint(i), Time: billingtest.Start + event.Time(second)*1e6, Values: lease})
			}
			began := time.Now()
			_, err := folder.Fold([]billing.Batch{{Producer: event.Producer{Host: "a", Epoch: 1}, FirstSeq: seq, Columns: &builder.Columns}}, billingtest.Start)
			testkit.Check(t, err)
			took, seq = took+time.Since(began), seq+event.Seq(builder.Len())
		}
	}
	for second := range 6 {
		fold(event.Renew, 2+second, sandboxes)
	}
	renews := took
	fold(event.Reap, 3, sandboxes)
	if stops := took - renews; stops > 30*renews {
		t.Errorf("%d late stops take %v to fold, and six times as many renews %v", sandboxes, stops, renews)
	}
}
