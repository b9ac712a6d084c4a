package intake

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/recovery"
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
		reach := recovery.Reach{Before: at(before)}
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

// recovered begins a second life, whose watermark was one second.
func (r *rig) recovered() {
	r.run(10 * time.Second)
	r.id.Life, r.id.Published = 2, at(time.Second)
	r.restart(r.follower.Checkpoint())
}

func (r *rig) giveBills(part *wire.Bills) {
	r.Helper()
	r.check(r.ask(func(done func(error), now clock.Now) { r.leader.TakeBills(part, event.Unset, done, now) }))
}

// An entry must fit in a frame, and the bills need not.
func TestRaisingARecoverysWatermarkTakesASmallEntryWhateverTheBills(t *testing.T) {
	r := newRig(t)
	r.recovered()
	const tenants = 200
	for i := range tenants {
		r.giveBills(&wire.Bills{Held: []*wire.HeldTenant{{Tenant: fmt.Sprintf("%0100d", i), Before: int64(t0)}}})
	}
	r.giveBills(&wire.Bills{Before: int64(at(time.Second))})
	given := len(r.log)
	r.check(r.ask(func(done func(error), now clock.Now) { r.leader.RaisePublished(at(2*time.Second), done, now) }))
	for _, e := range r.log[given:] {
		if size := proto.Size(e); size > 1000 {
			t.Errorf("an entry has %d bytes", size)
		}
	}
	r.failOver()
	if l, _ := r.follower.Ledger(); len(l.Bills().Held) != tenants || l.Bills().Before != at(time.Second) || r.follower.Identity().Published != at(2*time.Second) {
		t.Fatalf("the bills have %d tenants up to %v, and the watermark is %v", len(l.Bills().Held), l.Bills().Before, r.follower.Identity().Published)
	}
}

func TestP6TheBillsShowAForgottenHostWhileAnotherIsAwayOrLost(t *testing.T) {
	r := newRig(t)
	known := r.enrol("known")
	r.recovered()
	const forgottenRun = 0xf0
	r.giveRun(&wire.BilledRun{Run: forgottenRun, Host: "forgotten", Since: int64(at(time.Second))})
	away := r.leader.CheckNoneForgotten(r.now)

	known = r.connect(known.again())
	if r.leader.CheckNoneForgotten(r.now) == nil {
		t.Fatal("the bills show nothing with every known host connected")
	}
	r.failOver()
	r.run(10 * time.Second)
	r.check(r.declareLost(known))
	for when, err := range map[string]error{"away": away, "lost": r.leader.CheckNoneForgotten(r.now)} {
		if err == nil || !strings.Contains(err.Error(), "of forgotten") {
			t.Errorf("with another host %s, the answer to a confirmation without the forgotten one is %v", when, err)
		}
	}
	r.check(r.declareLost(&host{id: event.Producer{Host: "forgotten", Epoch: 1}}))
	r.check(r.leader.CheckNoneForgotten(r.now))
}

func (r *rig) giveRun(run *wire.BilledRun) {
	r.Helper()
	r.giveBills(&wire.Bills{Runs: []*wire.BilledRun{run}})
	r.giveBills(&wire.Bills{Names: []*wire.RunRanges{{Run: 0xf0, Ends: []uint64{0, 10}}}, Before: int64(at(time.Second))})
}

func TestARunThatNoForgottenJournalNeedHaveSavedStopsNoConfirmation(t *testing.T) {
	for name, run := range map[string]*wire.BilledRun{
		"its host is away":              {Run: 0xf0, Host: "away", Since: int64(at(time.Second))},
		"an earlier recovery forgot it": {Run: 0xf0, Host: "gone", Since: int64(at(-time.Hour))},
		"release 0.2 recorded it":       {Run: 1, Host: "other"},
	} {
		r := newRig(t)
		r.enrol("away")
		r.recovered()
		r.giveRun(run)
		if err := r.leader.CheckNoneForgotten(r.now); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestBug5123TheCellSaysWhetherItLacksBilledEvents(t *testing.T) {
	for name, c := range map[string]struct {
		billed       event.Seq
		lost, landed bool
	}{"all have landed": {1, true, true}, "the rest may yet land": {2, false, true}, "the rest are lost": {2, true, false}} {
		r := newDropRig(t)
		h := r.enrol("h")
		h.send(r.now.Wall, r.now.Wall)
		r.settle()
		r.recovered()
		names := r.follower.applied.Producer(h.id).Runs.Names(runs.Between(0, c.billed))
		r.giveBills(&wire.Bills{Names: names.Wire(), Before: int64(at(time.Second)), LateThrough: int64(t0)})
		if c.lost {
			r.run(10 * time.Second)
			r.check(r.declareLost(h))
		}
		r.failOver()
		var said cell.Testimony
		r.check(r.ask(func(done func(error), now clock.Now) {
			r.leader.Witness(cell.WitnessRequest{Window: t0}, func(t cell.Testimony, err error) { said = t; done(err) }, now)
		}))
		if said.BilledLanded != c.landed || said.LateThrough != t0 || said.SurvivorCutoff != r.follower.applied.Cutoff() {
			t.Errorf("if %s, it says %+v", name, said)
		}
	}
}

// The second recovery's bills say that it has lost no cut.
func TestBug5941ACellRemembersTheCutsThatAnEarlierRecoveryLost(t *testing.T) {
	for _, first := range []struct{ billed, confirmed bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		r := newRig(t)
		r.check(r.ask(func(done func(error), now clock.Now) { r.leader.Upgrade(cell.FourthLevel, done, now) }))
		lostCuts := func() (lost []cell.LostCuts) {
			r.check(r.ask(func(done func(error), now clock.Now) {
				r.leader.Witness(cell.WitnessRequest{}, func(t cell.Testimony, err error) { lost = t.LostCuts(); done(err) }, now)
			}))
			return lost
		}
		r.recovered()
		if first.billed {
			r.giveBills(&wire.Bills{Before: int64(at(time.Second)), LateThrough: int64(at(time.Second))})
		}
		want := lostCuts()
		if first.confirmed {
			r.check(r.ask(r.leader.ConfirmRecovery))
		} else if !first.billed {
			want = nil
		}

		r.id.Life = 3
		r.restart(r.follower.Checkpoint())
		r.giveBills(&wire.Bills{Before: int64(at(time.Second)), LateThrough: int64(t0)})
		r.check(r.ask(func(done func(error), now clock.Now) { r.leader.RaisePublished(at(2*time.Second), done, now) }))
		r.failOver()
		want = append(want, cell.LostCuts{From: r.follower.applied.Cutoff(), To: t0})
		if got := lostCuts(); !slices.Equal(got, want) {
			t.Errorf("after a recovery that was %+v, the lost cuts are %v, want %v", first, got, want)
		}
	}
}
