package billing_test

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// It hibernates and wakes in every second, so its last step is never two seconds old.
func TestBug5601ARestlessSandboxKeepsOnlyItsLastFewSteps(t *testing.T) {
	var pages countedPages
	book := billing.New(billing.Options{Cells: 1, Window: time.Second, MaxBytes: 640 << 20, MaxDormant: 1 << 18, Pages: &pages}, 1)
	folder, charged, most := book.Folder(), int64(0), 0
	values := []event.Value{{Name: event.LeaseMS, Amount: 30_000}, {Name: event.MemoryMiB, Amount: 1}, {Name: event.VCPUMilli, Amount: 1}}
	for second := range 300 {
		now := billingtest.Start.Add(time.Duration(second) * time.Second)
		var b event.Builder
		for i, kind := range []event.Type{event.Wake, event.Renew, event.Hibernate} {
			b.Add(&event.Event{Type: kind, Tenant: "t", Sandbox: "s", Time: now + event.Time(i)*100_000, Values: values})
		}
		testkit.Must(folder.Fold([]billing.Batch{{Producer: event.Producer{Host: "h", Epoch: 1}, FirstSeq: event.Seq(1 + 3*second), Columns: &b.Columns}}, now))
		testkit.Check(t, book.Advance(folder.Seal(now, now.Add(time.Second))))
		charged += testkit.Must(book.Close()).Lines[0].Running.Big().Int64()
		testkit.Must(book.Store().Any(func(sb *state.Sandbox) bool {
			most = max(most, 1+len(sb.Others))
			return false
		}))
	}
	if most > 20 || charged != 300*200_000 || pages.finds > 0 {
		t.Errorf("it keeps up to %d steps, is charged %d µs, and asks the archive %d times", most, charged, pages.finds)
	}
}
