package intake

import (
	"fmt"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/amendment"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func credit(id string, micros int64) bills.Amendment {
	line := amendment.NewLine(nil)
	line.RunningUS = big.NewInt(-micros)
	return bills.Amendment{ID: id, Tenant: "t", Reason: "why", By: "op", Changes: []bills.Change{{For: at(-time.Minute), Windows: 1, Lines: []bills.Line{line}}}}
}

func void(id string, from, to time.Duration) bills.Amendment {
	a := credit(id, 5)
	a.Void = &bills.Void{Sandbox: "s", From: at(from), To: at(to)}
	return a
}

func undo(id, undone string) bills.Amendment {
	return bills.Amendment{ID: id, Tenant: "t", Reason: "why", Undoes: undone}
}

func (r *rig) amend(a bills.Amendment) (kept *bills.Amendment, err error) {
	err = r.ask(func(done func(error), now clock.Now) {
		r.leader.Amend(a, func(a *bills.Amendment, err error) { kept = a; done(err) }, now)
	})
	return kept, err
}

func (r *rig) refusesAmendment(a bills.Amendment, words string) {
	r.Helper()
	had := len(r.follower.applied.Amendments())
	if _, err := r.amend(a); err == nil || !strings.Contains(err.Error(), words) || len(r.follower.applied.Amendments()) != had {
		r.Errorf("%s: %v, want a refusal with %q that changes nothing", a.ID, err, words)
	}
}

func TestAnAmendmentCountsOnceAndAVoidOverlapsNoOther(t *testing.T) {
	r := newRig(t)
	r.refusesAmendment(credit("c", 5), "plimsoll cell upgrade")
	r.raise()
	began := r.now.Wall
	first := testkit.Must(r.amend(credit("c", 5)))
	r.failOver()
	if again := testkit.Must(r.amend(credit("c", 5))); again.Due != first.Due || first.Due < began || len(r.follower.applied.Amendments()) != 1 {
		t.Errorf("it was due at %v, and then at %v", first.Due, again.Due)
	}
	r.refusesAmendment(credit("c", 6), "is taken")
	open := credit("open", 5)
	open.Changes[0].Windows = 1000
	r.refusesAmendment(open, "still open")

	testkit.Must(r.amend(void("v", -50*time.Second, -40*time.Second)))
	r.refusesAmendment(void("w", -41*time.Second, -30*time.Second), `"v" already covers`)
	testkit.Must(r.amend(void("next", -40*time.Second, -39*time.Second)))
	others := void("others", -50*time.Second, -40*time.Second)
	others.Tenant = "u"
	testkit.Must(r.amend(others))

	r.refusesAmendment(undo("u", "none"), "no amendment")
	r.refusesAmendment(undo("u", "others"), `is for tenant "u"`)
	if u := testkit.Must(r.amend(undo("u", "v"))); u.Changes[0].Lines[0].RunningUS.Int64() != 5 {
		t.Errorf("the undo has %+v", u.Changes)
	}
	r.failOver()
	testkit.Must(r.amend(undo("u", "v")))
	r.refusesAmendment(undo("again", "v"), "already been undone")
	r.refusesAmendment(undo("redo", "u"), "itself an undo")
	testkit.Must(r.amend(void("w", -50*time.Second, -41*time.Second)))
}

func TestTwoVoidsInOneEntryCannotOverlap(t *testing.T) {
	r := newRig(t)
	r.raise()
	var codes []cell.Code
	for _, id := range []string{"a", "b"} {
		r.leader.Amend(void(id, -time.Minute, -time.Second), func(_ *bills.Amendment, err error) { codes = append(codes, cell.CodeOf(err)) }, r.now)
	}
	if r.settle(); fmt.Sprint(codes) != fmt.Sprint([]cell.Code{cell.Conflict, ""}) || len(r.follower.applied.Amendments()) != 1 {
		t.Errorf("the answers are %q", codes)
	}
}

func TestARecoveryTakesOnlyBilledAmendmentsUntilItIsConfirmed(t *testing.T) {
	r := newRig(t)
	r.raise()
	survivor, index := r.follower.Checkpoint(), r.index
	billed := testkit.Must(r.amend(credit("c", 5)))
	r.run(3 * time.Second)
	r.id.Life, r.id.Published, r.index = 2, r.now.Wall, index
	r.restart(survivor)
	r.refusesAmendment(credit("c", 5), "until its recovery is confirmed")
	future := *billed
	future.Due = at(time.Hour)
	r.refusesAmendment(future, "in the future")
	testkit.Must(r.amend(*billed))
	r.check(r.ask(r.leader.ConfirmRecovery))
	if again := testkit.Must(r.amend(credit("c", 5))); again.Due != billed.Due {
		t.Errorf("it was due at %v, and now is at %v", billed.Due, again.Due)
	}
}

func TestAnAmendmentIsDueAfterAllThatARecoveredCellMayHaveClosed(t *testing.T) {
	d := &draft.Draft{Head: ledger.New(), CellClock: t0, ClockSettled: true}
	published := at(time.Minute)
	testkit.Check(t, d.Head.Control(&wire.Control{Change: &wire.Control_BeginLife{BeginLife: &wire.Life{Id: 2, Published: int64(published)}}}))
	if due := dueNow(d); due != published {
		t.Errorf("it is due at %v", due)
	}
	if d.CellClock, d.ClockSettled = event.MaxTime, false; dueNow(d) != published {
		t.Errorf("a clock in doubt has it due at %v", dueNow(d))
	}
}
