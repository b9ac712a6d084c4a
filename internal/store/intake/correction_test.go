package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

func TestP7ARecoveryTakesCorrectionsUntilItIsConfirmed(t *testing.T) {
	r := newRig(t)
	a := r.enrol("a")
	r.run(10 * time.Second)
	r.id.Life, r.id.Published = 2, at(time.Second)
	r.restart(r.follower.Checkpoint())
	give := func(before time.Duration, held ...*wire.HeldTenant) error {
		bills := &wire.Bills{Before: int64(at(before)), Held: held}
		reach := Reach{Before: at(before)}
		for _, h := range held {
			reach.Hold(event.Time(h.Before))
		}
		if err := r.ask(func(done func(error), now clock.Now) { r.leader.ExpectBills(reach, done, now) }); err != nil {
			return err
		}
		return r.ask(func(done func(error), now clock.Now) { r.leader.TakeBills(bills, event.Unset, done, now) })
	}
	raise := func(to time.Duration) error {
		return r.ask(func(done func(error), now clock.Now) { r.leader.RaisePublished(at(to), done, now) })
	}
	want := func(published, billed time.Duration, held int) {
		t.Helper()
		a = r.connect(a.again())
		if f := a.welcome.Findings; f.Published != int64(at(published)) || f.BilledBefore != int64(at(billed)) || len(f.Held) != held {
			t.Fatalf("the host is told %v", f)
		}
	}
	refused := func(err error, code cell.Code) {
		t.Helper()
		if cell.CodeOf(err) != code {
			t.Fatalf("got %v, want %s", err, code)
		}
	}
	held := &wire.HeldTenant{Tenant: "t", Before: int64(at(time.Second))}

	r.check(give(2*time.Second, held))
	want(2*time.Second, 2*time.Second, 1)
	r.check(give(2 * time.Second))
	a.wantRefusal(wire.RefusalKind_REFUSAL_RESYNC)
	want(2*time.Second, 2*time.Second, 0)
	refused(give(2*time.Second, held), cell.Conflict)
	r.check(give(4 * time.Second))
	refused(give(3*time.Second), cell.Conflict)
	r.check(raise(6 * time.Second))
	r.check(raise(5 * time.Second))
	refused(raise(time.Hour), cell.Invalid)
	r.restart(r.follower.Checkpoint())
	want(6*time.Second, 4*time.Second, 0)

	r.check(r.ask(r.leader.ConfirmRecovery))
	r.check(give(4 * time.Second))
	refused(give(5*time.Second), cell.Conflict)
	refused(raise(7*time.Second), cell.Conflict)
}
