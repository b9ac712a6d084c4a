package journal

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func claimFor(sandbox string, lease time.Duration, tracked bool) event.Event {
	values := []event.Value{{Name: event.LeaseMS, Amount: lease.Milliseconds()}, {Name: event.VCPUMilli, Amount: 1000}}
	return event.Event{Type: event.Claim, Tenant: "acme", Sandbox: sandbox, Values: values, Tracked: tracked}
}

// crowd returns many claims, with long names.
func crowd(tracked bool) []event.Event {
	claims := make([]event.Event, 12_000)
	for i := range claims {
		claims[i] = claimFor(fmt.Sprint(strings.Repeat("x", 120), i), time.Minute, tracked)
	}
	return claims
}

// chargedTimes bills each sandbox of the journal. The events after one seq count as those of a second epoch,
// and a further one begins after each of r.exits.
// Any further events are another host's.
func (r *rig) chargedTimes(firstEpochEnds event.Seq, elsewhere ...event.Event) map[string]time.Duration {
	events, _ := r.shipped(0)
	histories := map[string][]naive.Event{}
	for i, e := range events {
		landed := naive.Event{Producer: event.Producer{Host: "h", Epoch: 1}, Seq: event.Seq(i + 1), Event: e}
		if landed.Seq > firstEpochEnds {
			landed.Epoch = 2
		}
		exits, _ := slices.BinarySearch(r.exits, landed.Seq)
		landed.Epoch += event.Epoch(exits)
		histories[e.Sandbox] = append(histories[e.Sandbox], landed)
	}
	for i, e := range elsewhere {
		histories[e.Sandbox] = append(histories[e.Sandbox], naive.Event{Producer: event.Producer{Host: "other", Epoch: 1}, Seq: event.Seq(i + 1), Event: e})
	}
	charged := map[string]time.Duration{}
	for name, history := range histories {
		for _, c := range naive.Rules(history).Covers {
			charged[name] += c.To.Sub(c.From)
		}
	}
	return charged
}

func TestAForcedExitStopsTheChargeOfACrowd(t *testing.T) {
	for _, tracked := range []bool{false, true} {
		r := newRig(t, 1)
		r.must(r.RaiseLevel(cell.HighestLevel))
		claims := crowd(tracked)
		r.save(claims...)
		for range 2 {
			r.pass(40 * time.Second)
			for i := range claims {
				claims[i].Type = event.Renew
			}
			r.save(claims...)
		}
		r.pass(time.Second)
		if reaped, err := r.ReapAll(r.now); reaped != len(claims) || err != nil {
			t.Fatalf("tracked=%v: %d of %d were reaped, with the error %v", tracked, reaped, len(claims), err)
		}
		charged := r.chargedTimes(r.Saved().Seq)
		for _, e := range claims {
			if got := charged[e.Sandbox]; got != 81*time.Second {
				t.Fatalf("tracked=%v: a sandbox that ran for 81 s is charged %v", tracked, got)
			}
		}
	}
}

func TestAForcedExitReapsThoughTheBudgetIsSpent(t *testing.T) {
	r := newRig(t, 1, func(o *Options) { o.MaxBytes = 4000 })
	claimed := 0
	for ; r.Full() == nil; claimed++ {
		_, _ = r.try(claimFor(fmt.Sprint(claimed), time.Minute, false))
	}
	if reaped, err := r.ReapAll(r.now); reaped != claimed-1 || reaped == 0 || err != nil {
		t.Fatalf("%d of %d were reaped, with the error %v", reaped, claimed-1, err)
	}
}

func TestAForcedReapFollowsAClaimThatIsDatedAhead(t *testing.T) {
	r := newRig(t, 1)
	r.must(r.RaiseLevel(cell.HighestLevel))
	for _, tracked := range []bool{false, true} {
		claim := claimFor(fmt.Sprint(tracked), time.Minute, tracked)
		claim.Time = r.now.Wall.Add(4 * time.Second)
		r.save(claim)
	}
	_, err := r.ReapAll(r.now)
	r.must(err)
	if charged, listed := r.chargedTimes(r.Saved().Seq), r.Covered(r.now); len(charged) > 0 || len(listed) != 1 || !listed[0].Tracked {
		t.Errorf("after the exit, %v is charged, and %+v are listed, where only the tracker's sandbox should be", charged, listed)
	}
}

func TestP9ASandboxThatOutlivesAForcedExitIsChargedThroughout(t *testing.T) {
	// Only a tracker proves time beyond the lease. Any other daemon sends the renews that it could not save.
	for tracked, away := range map[bool]time.Duration{true: time.Hour, false: 5 * time.Second} {
		r := newRig(t, 1)
		r.must(r.RaiseLevel(cell.HighestLevel))
		const change = "0123456789ab"
		e := claimFor("sb", 30*time.Second, tracked)
		if tracked {
			e.Change = change
		}
		r.save(e)
		r.pass(10 * time.Second)
		e.Type, e.Values, e.Change = event.Renew, nil, ""
		r.save(e)
		r.pass(5 * time.Second)
		_, err := r.ReapAll(r.now)
		r.must(err)
		exit := r.Saved().Seq
		if got := r.chargedTimes(exit)["sb"]; got != 15*time.Second {
			t.Errorf("tracked=%v: at the exit, 15 s are charged as %v", tracked, got)
		}
		if r.pass(away); tracked { // the next tracker is given the claim in its history
			r.save(event.Event{Type: event.Note, Note: event.Heard, Tenant: e.Tenant, Sandbox: e.Sandbox, Tracked: true, Change: change})
		}
		e.Type = event.Reap
		r.save(e)
		if got, want := r.chargedTimes(exit)["sb"], 15*time.Second+away; got != want {
			t.Errorf("tracked=%v: %v are charged as %v", tracked, want, got)
		}
	}
}

func TestP9AForcedExitProvesNothingOfASandboxThatHasMoved(t *testing.T) {
	for _, how := range []struct{ tracked, missed bool }{{false, false}, {true, true}, {true, false}} {
		r, tracked := newRig(t, 1), how.tracked
		r.must(r.RaiseLevel(cell.HighestLevel))
		e := claimFor("sb", time.Minute, tracked)
		r.save(e)
		r.pass(3 * time.Second)
		e.Type, e.Values = event.Renew, nil
		r.save(e)
		if r.pass(10 * time.Second); how.missed {
			e.Type, e.Note = event.Note, event.Missing
			r.save(e)
		}
		r.pass(10 * time.Second)
		_, err := r.ReapAll(r.now)
		r.must(err)
		adopt := event.Event{Type: event.Adopt, Tenant: e.Tenant, Sandbox: e.Sandbox, Time: start.Add(3 * time.Second)}
		reap := event.Event{Type: event.Reap, Tenant: e.Tenant, Sandbox: e.Sandbox, Time: start.Add(5 * time.Second)}
		if got := r.chargedTimes(r.Saved().Seq, adopt, reap)["sb"]; got != 5*time.Second {
			t.Errorf("%+v: 5 s are charged as %v", how, got)
		}
	}
}

func TestBug2362TheNextTrackerIsToldOfAForcedExitsSandboxes(t *testing.T) {
	r := newRig(t, 1)
	r.must(r.RaiseLevel(cell.HighestLevel))
	claims := crowd(true)
	r.save(claims...)
	_, err := r.ReapAll(r.now)
	r.must(err)
	found := slices.DeleteFunc(r.Running().Sandboxes, func(s Sandbox) bool { return !s.Tracked || s.VCPUMilli != 1000 })
	if len(found) != len(claims) {
		t.Fatalf("the next tracker finds %d of %d", len(found), len(claims))
	}
}

func TestBug2362PlainRenewsOverruleTheForcedReapsOfACrowd(t *testing.T) {
	r, events := newRig(t, 1), crowd(false)
	r.save(events...)
	then := func(kind event.Type) {
		r.pass(20 * time.Second)
		for i := range events {
			events[i].Type, events[i].Values = kind, nil
		}
		r.save(events...)
	}
	then(event.Renew)
	r.pass(time.Second)
	_, err := r.ReapAll(r.now)
	r.must(err)
	exit := r.Saved().Seq
	then(event.Renew)
	then(event.Reap)
	charged := r.chargedTimes(exit)
	for _, e := range events {
		if got := charged[e.Sandbox]; got != 61*time.Second {
			t.Fatalf("a sandbox that ran for 61 s is charged %v", got)
		}
	}
}

func TestBug2362AStopAloneAfterTheForcedReapOfASandboxWithNoLeaseIsMarked(t *testing.T) {
	r, e := newRig(t, 1), event.Event{Type: event.Claim, Tenant: "acme", Sandbox: "sb"}
	r.must(r.RaiseLevel(cell.HighestLevel))
	r.save(e)
	r.pass(time.Second)
	_, err := r.ReapAll(r.now)
	r.must(err)
	exit := r.Saved().Seq
	r.pass(time.Minute)
	e.Type = event.Reap
	r.save(e)
	got := r.chargedTimes(exit)["sb"]
	if got != time.Second { // as if it had died in the exit
		t.Errorf("it is charged %v", got)
	}
	r.wantGuessed(1)
}

// forceExitAfterASecond claims a sandbox with no tracker and no lease, and forces an exit a second later.
// It returns a renew of that sandbox, and the last seq before the agent's return.
func (r *rig) forceExitAfterASecond() (renew event.Event, exit event.Seq) {
	r.must(r.RaiseLevel(cell.HighestLevel))
	r.save(event.Event{Type: event.Claim, Tenant: "acme", Sandbox: "sb"})
	r.pass(time.Second)
	_, err := r.ReapAll(r.now)
	r.must(err)
	return event.Event{Type: event.Renew, Tenant: "acme", Sandbox: "sb"}, r.Saved().Seq
}

func TestBug2230LateMetersReviveNoSandboxThatDiedInAForcedExit(t *testing.T) {
	r := newRig(t, 1)
	e, exit := r.forceExitAfterASecond()
	e.Values = []event.Value{{Name: "egress", Amount: 1}}
	for range 2 {
		r.pass(2 * time.Second)
		r.save(e)
	}
	if got := r.chargedTimes(exit)["sb"]; got != time.Second {
		t.Errorf("1 s is charged as %v", got)
	}
}

func TestBug2231RenewsThatOnlyCarryMetersAreMarkedAfterAForcedExit(t *testing.T) {
	r := newRig(t, 1)
	e, exit := r.forceExitAfterASecond()
	e.Values = []event.Value{{Name: "egress", Amount: 1}}
	for range 6 {
		r.pass(10 * time.Second)
		r.save(e)
	}
	e.Type = event.Reap
	r.save(e)
	got := r.chargedTimes(exit)["sb"]
	if got != time.Second { // as if it had died in the exit
		t.Errorf("it is charged %v", got)
	}
	r.wantGuessed(7)
}

func TestBug2232ARenewAfterAForcedExitChargesNoTimeThatTheMachineWasOff(t *testing.T) {
	const off = time.Hour
	r := newRig(t, 1)
	e, exit := r.forceExitAfterASecond()
	r.reboot(off)
	r.save(e)
	r.pass(time.Second)
	e.Type = event.Reap
	r.save(e)
	if got := r.chargedTimes(exit)["sb"]; got != 2*time.Second {
		t.Errorf("2 s are charged as %v", got)
	}
	r.wantGuessed(1)
}

func TestBug2384AStaleRenewAfterAForcedExitTakesNoMovedSandboxBack(t *testing.T) {
	r := newRig(t, 1)
	e, exit := r.forceExitAfterASecond()
	var elsewhere []event.Event
	then := func(kind event.Type) {
		elsewhere = append(elsewhere, event.Event{Type: kind, Tenant: e.Tenant, Sandbox: e.Sandbox, Time: r.now.Wall})
		r.pass(2 * time.Second)
	}
	then(event.Adopt)
	r.reboot(time.Minute)
	r.save(e)
	r.pass(2 * time.Second)
	then(event.Renew)
	life := r.now.Wall.Sub(start)
	then(event.Reap)
	if got := r.chargedTimes(exit, elsewhere...)["sb"]; got != life {
		t.Errorf("%v are charged as %v", life, got)
	}
}

func TestBug2232AQueuedRenewOrAHeldStopChargesNoOutage(t *testing.T) {
	for _, held := range []bool{false, true} {
		r := newRig(t, 1)
		e, exit := r.forceExitAfterASecond()
		queued := r.now.Wall.Add(time.Second)
		if r.reboot(time.Minute); held {
			e.Type, e.Hold = event.Reap, r.hold(time.Minute).Token
		} else {
			r.save(dated(e, queued))
			r.save(e)
			e.Type = event.Reap
		}
		r.save(e)
		if got, want := r.chargedTimes(exit)["sb"], map[bool]time.Duration{true: time.Second, false: 2 * time.Second}[held]; got != want {
			t.Errorf("held=%v: %v are charged as %v", held, want, got)
		}
	}
}

func (r *rig) wantGuessed(want int) {
	r.t.Helper()
	events, _ := r.shipped(0)
	if guessed := slices.DeleteFunc(events, func(e event.Event) bool { return !e.Guessed }); len(guessed) != want {
		r.t.Errorf("%d events are marked as guessed, and not %d", len(guessed), want)
	}
}

func TestP9WhatFollowsAForcedExitIsChargedWithNoMarkIfTheJournalCanTell(t *testing.T) {
	for _, c := range []struct {
		steps   string
		seconds float64
		listed  int
		marks   int // a renew does not say when its sandbox was restored
	}{
		{"renew reap", 3, 0, 0},
		{"reap", 2, 0, 0},
		{"renew", 2 + 3600, 1, 0},
		{"renew+meter meter reap", 4, 0, 0},
		{"wake+meter reap", 2, 0, 0},
		{"reboot reap", 1, 0, 0},
		{"reboot reboot reap+renew", 1, 0, 0},
		{"reboot wake+renew reap", 2, 0, 0},
		{"idle reboot idle reap", 1, 0, 0},
		{"reboot renew", 1 + 3600, 1, 1},
		{"reboot renew+renew meter reap", 3, 0, 1},
		{"idle reboot idle renew reap", 2, 0, 1},
	} {
		t.Run(c.steps, func(t *testing.T) {
			r, exit := followForcedExit(t, c.steps)
			if got, listed := r.chargedTimes(exit)["sb"], r.Running().Sandboxes; got.Seconds() != c.seconds || len(listed) != c.listed {
				t.Errorf("%v s are charged as %v, and the list has %+v", c.seconds, got, listed)
			}
			r.wantGuessed(c.marks)
		})
	}
}

// followForcedExit runs a sandbox for a second, forces an exit, and takes some steps, a second apart.
// Steps with a + between them are one append.
func followForcedExit(t *testing.T, steps string) (r *rig, exit event.Seq) {
	r = newRig(t, 1)
	r.must(r.RaiseLevel(cell.HighestLevel))
	r.save(claimFor("sb", time.Hour, false))
	r.pass(time.Second)
	testkit.Must(r.ReapAll(r.now))
	exit = r.Saved().Seq
	for step := range strings.FieldsSeq(steps) {
		switch r.pass(time.Second); step {
		case "reboot":
			r.must(r.sandboxes.Save(r.history.At(r.Saved().Seq)))
			r.reboot(time.Minute)
		case "idle":
			r.pass(10 * time.Minute)
			r.sandboxes.Tidy(r.now.Wall)
		default:
			r.save(eventsOfSandbox(step)...)
		}
	}
	return r, exit
}

func eventsOfSandbox(kinds string) (events []event.Event) {
	for kind := range strings.SplitSeq(kinds, "+") {
		e := event.Event{Type: event.Renew, Tenant: "acme", Sandbox: "sb", Values: []event.Value{{Name: "egress", Amount: 1}}}
		if kind != "meter" {
			e.Type, _ = event.ParseType(kind)
			e.Values = nil
		}
		events = append(events, e)
	}
	return events
}

func TestBug2232EachSandboxOfACrowdIsChargedRightly(t *testing.T) {
	r, events := newRig(t, 1), crowd(false)
	r.must(r.RaiseLevel(cell.HighestLevel))
	r.save(events...)
	r.pass(time.Second)
	testkit.Must(r.ReapAll(r.now))
	exit := r.Saved().Seq
	r.reboot(10 * time.Second)
	for _, kind := range []event.Type{event.Renew, event.Reap} {
		for i := range events {
			events[i].Type, events[i].Values = kind, nil
		}
		r.save(events...)
		r.pass(time.Second)
	}
	for sandbox, got := range r.chargedTimes(exit) {
		if got != 2*time.Second {
			t.Fatalf("%s ran for 2 s, and is charged %v", sandbox, got)
		}
	}
	r.wantGuessed(len(events))
}

func TestBug2235AMeteredRenewWithinTheLeaseOfAForcedReapIsMarked(t *testing.T) {
	r, e := newRig(t, 1), claimFor("sb", 30*time.Second, false)
	r.must(r.RaiseLevel(cell.HighestLevel))
	r.save(e)
	r.pass(time.Second)
	_, err := r.ReapAll(r.now)
	r.must(err)
	exit := r.Saved().Seq
	r.pass(2 * time.Second)
	e.Type, e.Values = event.Renew, []event.Value{{Name: "egress", Amount: 1}}
	r.save(e)
	got := r.chargedTimes(exit)["sb"]
	if got != 33*time.Second { // as if it had run on
		t.Errorf("it is charged %v", got)
	}
	r.wantGuessed(1)
}

func TestAForcedExitReapsThoughAListedSandboxWentDownLongAgo(t *testing.T) {
	r := newRig(t, 1)
	r.must(r.RaiseLevel(cell.HighestLevel))
	r.save(claimFor("tracked", time.Minute, true), claimFor("untracked", time.Minute, false))
	r.reboot(time.Minute)
	r.pass(72 * time.Hour)
	r.save(claimFor("new", time.Minute, false))
	r.pass(time.Second)
	_, err := r.ReapAll(r.now)
	if got := r.chargedTimes(r.Saved().Seq)["new"]; got != time.Second || err != nil {
		t.Errorf("1 s is charged as %v, with the error %v", got, err)
	}
}
