package billdb

import (
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The second window was closed for its tenant while it was empty. After a recovery it is sealed with an
// event of that tenant, whose line is left out.
func TestAResealedWindowWithEventsAndNoRowIsNoContradiction(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		db := openNew(t, fresh())
		s := load(t, db)
		testkit.Check(t, s.CloseByTenant(t.Context()))
		first, part, whole := hour(0, billing.Line{Tenant: "t"}), hour(1), hour(1)
		part.Windows[0].Closed = &billing.Progress{Through: part.Windows[0].End}
		w := whole.Windows[0]
		w.Tallies, w.Unresolved = []event.Tally{{Events: 1}}, []billing.Unresolved{{For: w.Start, Reason: billing.Resealed}}
		for _, write := range []*Write{first, part, whole} {
			testkit.Check(t, s.Write(t.Context(), write))
		}
		testkit.Check(t, db.Check(t.Context()))
	})
}

func TestTheDatabaseSaysWhenItLastLeftSomethingUnresolved(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		const now = 99
		db := openNew(t, fresh())
		s := load(t, db)
		testkit.Check(t, s.CloseByTenant(t.Context()))
		for n, step := range []struct {
			unresolved int
			part       bool
			want       event.Time
		}{{}, {unresolved: 2, want: 11}, {want: 11}, {unresolved: 1, part: true, want: now}} {
			write := hour(n)
			write.ClosedAt, write.Windows[0].Unresolved = event.Time(10+n), make([]billing.Unresolved, step.unresolved)
			if step.part {
				write.Windows[0].Closed = &billing.Progress{Through: write.Windows[0].End}
			}
			testkit.Check(t, s.Write(t.Context(), write))
			if got := testkit.Must(db.LastUnresolved(t.Context(), now)); got != step.want {
				t.Errorf("after window %d: %d, want %d", n, got, step.want)
			}
		}
	})
}
