package intake

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// enrolByTenant returns a host that has only the given tenants' grants.
func (r *rig) enrolByTenant(name string, tenants ...string) *host {
	h := r.enrol(name)
	h.up(&wire.Up{Grants: &wire.GrantChange{Asks: tenants, Releases: []string{wire.AllTenants}}})
	r.run(requestsEvery + r.commitDelay)
	return h
}

// keepUp lets time pass while the hosts send their bounds.
func (r *rig) keepUp(d time.Duration, hosts ...*host) {
	for ; d > 0; d -= 100 * time.Millisecond {
		for _, h := range hosts {
			h.send(r.now.Wall)
		}
		r.run(100 * time.Millisecond)
	}
}

func (r *rig) watermarkOf(tenant string) event.Time {
	return testkit.Must(r.leader.TenantWatermark(tenant, r.now)).Watermark
}

func TestNoEntryHasAFrontierUnlessAHostHasChosenGrants(t *testing.T) {
	r := newRig(t)
	here, away := r.enrol("here"), r.enrol("away")
	r.leader.Close(away.session)
	r.keepUp(5*time.Second, here)
	for _, e := range r.log {
		if e.Frontier != 0 || len(e.Grants) > 0 {
			t.Fatalf("an entry is %v", e)
		}
	}
	if got := r.watermarkOf("t"); got != r.watermark().Watermark {
		t.Fatalf("a tenant's watermark is %v, and the cell's %v", got, r.watermark().Watermark)
	}
}

func TestAnAskTakesOneCommitEvenBehindABacklog(t *testing.T) {
	r := newRig(t)
	r.commitDelay = 40 * time.Millisecond
	h := r.enrolByTenant("h")
	h.up(&wire.Up{Report: &wire.Report{SavedSeq: 1 << 30, BacklogBytes: 1 << 30}})
	for i, tenant := range []string{"a", "b"} { // the second does not wait for the first
		h.up(&wire.Up{Grants: &wire.GrantChange{Asks: []string{tenant}}})
		r.run(time.Duration(1-i) * 10 * time.Millisecond)
	}
	if r.run(r.commitDelay + requestsEvery); h.last.Grants.GetChanges() != 3 {
		t.Fatalf("the answer is %v", h.last.Grants)
	}
}

func TestP10TheFrontierWaitsForAHostThatIsThere(t *testing.T) {
	for name, test := range map[string]struct {
		report *wire.Report
		passed bool
	}{
		"a hold":    {&wire.Report{Trouble: wire.Trouble_TROUBLE_HOLD}, false},
		"its clock": {&wire.Report{Trouble: wire.Trouble_TROUBLE_CLOCK}, false},
		"a backlog": {&wire.Report{SavedSeq: 9, BacklogBytes: 900}, true},
		"damage":    {&wire.Report{Trouble: wire.Trouble_TROUBLE_DAMAGED}, true},
	} {
		r := newRig(t)
		here, late := r.enrol("here"), r.enrolByTenant("late", "own")
		for range 40 {
			late.up(&wire.Up{Report: test.report})
			r.keepUp(100*time.Millisecond, here)
		}
		held := testkit.Must(r.leader.TenantWatermark("stranger", r.now))
		named := len(held.HeldBy) > 0 && held.HeldBy[0].Host == "late"
		if passed := held.Watermark > at(2*time.Second); passed != test.passed || named == passed || r.watermarkOf("own") > t0 {
			t.Errorf("with a host that is late for %s, a stranger has %+v, and its own tenant %v", name, held, r.watermarkOf("own"))
		}
	}
}

func TestANewLeadersFrontierWaitsOnlyForHostsThatHadKeptUp(t *testing.T) {
	r := newRig(t)
	here, away := r.enrolByTenant("here"), r.enrolByTenant("away")
	r.leader.Close(away.session)
	r.keepUp(3500*time.Millisecond, here)
	r.failOver()
	before := r.watermarkOf("stranger")
	if r.run(connectWithin - 100*time.Millisecond); r.watermarkOf("stranger") != before {
		t.Fatal("the frontier has passed a host that has had no time to connect")
	}
	r.failOver()
	if r.keepUp(300*time.Millisecond, r.connect(here.again())); r.watermarkOf("stranger") <= before {
		t.Fatal("the frontier waits for a host that it had already passed")
	}
}

func TestP10AnEventBehindTheFrontierNeedsItsGrant(t *testing.T) {
	for name, test := range map[string]struct {
		tenant  string // that is granted; the event's is t
		byGrant bool
		lands   bool
	}{"granted": {"t", true, true}, "another's grant": {"u", true, false}, "unchecked": {"t", false, false}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, away := r.enrol("here"), r.enrolByTenant("away", test.tenant)
			r.leader.Close(away.session)
			r.keepUp(4*time.Second, here)
			away = r.connect(away.again())
			away.up(&wire.Up{Grants: &wire.GrantChange{Asks: []string{"t"}}}) // too late to cover it
			b := away.batch(at(time.Second), at(time.Second))
			b.ByGrant = test.byGrant
			if away.up(&wire.Up{Batch: b}); test.lands {
				r.settle()
				away.wantLanded(1)
			} else {
				away.wantRefusal(wire.RefusalKind_REFUSAL_RESYNC)
				away.wantLanded(0)
			}
		})
	}
}

func TestP10AChangeFromAnEarlierConnectionDoesNotUndoAWelcome(t *testing.T) {
	for _, late := range []*wire.GrantChange{{Releases: []string{"t"}}, {Asks: []string{"u"}}} {
		r := newRig(t)
		old := r.enrolByTenant("h", "t")
		fresh := r.connect(old.again())
		old.up(&wire.Up{Grants: late})
		old.wantRefusal(wire.RefusalKind_REFUSAL_RESYNC)
		if has := slices.Collect(r.follower.applied.Producer(old.id).Grants.Tenants()); len(has) != 1 || len(fresh.welcome.Grants.Grants) != 1 {
			t.Errorf("the welcome listed %v, and after %v the ledger has %v", fresh.welcome.Grants, late, has)
		}
	}
}

func TestAStallLogsOneFrontierForEachWindow(t *testing.T) {
	r := newRig(t)
	here, away := r.enrol("here"), r.enrolByTenant("away", "own")
	r.leader.Close(away.session)
	r.keepUp(20*time.Second, here)
	raised := 0
	for _, e := range r.log {
		if e.Frontier != 0 {
			raised++
		}
	}
	if raised < 17 || raised > 20 {
		t.Fatalf("%d entries have raised the frontier in 20 windows", raised)
	}
}
