package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// pair is a leader's ledger, and a follower's that is restored from its checkpoint before each entry.
type pair struct {
	t testing.TB
	*Ledger
	index uint64
}

func (p *pair) commit(e *wire.Entry) {
	p.t.Helper()
	follower := testkit.Must(Restore(p.Checkpoint()))
	p.lead(e)
	testkit.Check(p.t, follower.Apply(p.index, parse(p.t, e), window))
	if !bytes.Equal(follower.Checkpoint(), p.Checkpoint()) {
		p.t.Fatalf("the follower differs after %v", e)
	}
}

func (p *pair) lead(e *wire.Entry) {
	p.t.Helper()
	for _, c := range e.Grants {
		testkit.Check(p.t, p.ChangeGrants(c, window))
	}
	p.index++
	e.CellClock = max(e.CellClock, t0+100*second)
	finish(p.t, p.Ledger, p.index, e)
}

func (p *pair) want(watermarks map[string]event.Time) {
	p.t.Helper()
	for tenant, want := range watermarks {
		if got := p.TenantWatermark(tenant, window); got != t0+want*second {
			p.t.Errorf("the watermark of %s is %v after the start, want %d s", tenant, got.Sub(t0), want)
		}
	}
}

func change(host string, releases []string, asks ...string) []*wire.GrantChange {
	return []*wire.GrantChange{{Host: host, Epoch: 1, Releases: releases, Asks: asks}}
}

func boundOf(host string, at int64) []*wire.Landing {
	return []*wire.Landing{{Host: host, Epoch: 1, Bound: t0 + at}}
}

// withAbsentHost has a host "away" that stopped at 1.5 s with grants for x and y, and a frontier at 5 s.
func withAbsentHost(t testing.TB) *pair {
	p := &pair{t: t, Ledger: New()}
	p.life = &wire.Life{Id: 1}
	p.commit(&wire.Entry{Notices: []*wire.Notice{notice(wire.NoticeKind_NOTICE_ENROLLED, "away"), notice(wire.NoticeKind_NOTICE_ENROLLED, "here")}})
	p.commit(&wire.Entry{Grants: change("away", []string{wire.AllTenants}, "y", "x", "y"), Batches: boundOf("away", 1.5*second)})
	p.commit(&wire.Entry{Batches: boundOf("here", 5.5*second), Frontier: t0 + 5*second})
	return p
}

func TestP10AGrantHoldsItsTenantFromItsStartOrItsBound(t *testing.T) {
	p := withAbsentHost(t)
	if got := p.TenantWatermark("x", window); got != p.Watermark() || p.Frontier(window) != t0+5*second {
		t.Fatalf("a held tenant is at %v, the cell at %v and the frontier at %v", got, p.Watermark(), p.Frontier(window))
	}
	p.commit(&wire.Entry{Grants: change("away", []string{"y"}, "late", "x")})
	p.commit(&wire.Entry{Batches: boundOf("here", 8*second), Frontier: t0 + 8*second})
	p.want(map[string]event.Time{"stranger": 8, "y": 8, "late": 5})
	if held := p.HeldTenants(t0 + 5*second); !slices.Equal(held, []string{"x"}) {
		t.Errorf("the window that ends at 5 s waits for %v", held)
	}
	if got, want := p.Holdings(window), map[string]event.Time{"x": p.Watermark(), "late": t0 + 5*second}; !maps.Equal(got, want) {
		t.Errorf("the holdings are %v, want %v", got, want)
	}
	if p.Floor() != t0+8*second {
		t.Errorf("a new epoch would start at %v", p.Floor())
	}
	lost := notice(wire.NoticeKind_NOTICE_LOST, "away")
	lost.Loss = &wire.Loss{From: t0 + 1.5*second, To: t0 + 9*second}
	p.commit(&wire.Entry{Notices: []*wire.Notice{notice(wire.NoticeKind_NOTICE_FENCED, "away"), lost}})
	p.want(map[string]event.Time{"x": 8, "late": 8})
}

func TestP10AFrontierThatBreaksARuleIsRefused(t *testing.T) {
	for name, to := range map[string]int64{
		"falls": 4 * second, "is inside a window": 5.25 * second, "passes a host with all tenants": 6 * second,
	} {
		if p := withAbsentHost(t); p.Close(9, &wire.Entry{Frontier: t0 + to}, window) == nil {
			t.Errorf("a frontier that %s is taken", name)
		}
	}
	p := withAbsentHost(t)
	p.commit(&wire.Entry{Grants: change("here", []string{wire.AllTenants})})
	if p.Close(9, &wire.Entry{Frontier: t0 + 101*second}, window) == nil {
		t.Error("a frontier that passes the cell clock is taken")
	}
}

func TestP10ANewLifeTrustsNoGrant(t *testing.T) {
	p := withAbsentHost(t)
	p.commit(&wire.Entry{Controls: []*wire.Control{{Change: &wire.Control_BeginLife{BeginLife: &wire.Life{Id: 2, Published: t0 + 7*second}}}}})
	away := p.Producer(event.Producer{Host: "away", Epoch: 1})
	if !away.Grants.HasAll() || p.TenantWatermark("stranger", window) != p.Watermark() || p.GrantStart(window) != t0+7*second || p.FrontierMayRise() {
		t.Fatalf("it has %+v, a stranger is at %v, and a grant starts at %v", away.Grants, p.TenantWatermark("stranger", window), p.GrantStart(window))
	}
}

func TestTheLedgerDoesNotGrowWithGrantsThatHaveEnded(t *testing.T) {
	p := withAbsentHost(t)
	before := len(p.Checkpoint())
	for i := range int64(2000) {
		p.lead(&wire.Entry{
			Grants: change("away", []string{fmt.Sprint("t", i-1)}, fmt.Sprint("t", i)), CellClock: t0 + (100+i)*second,
			Batches: boundOf("here", (6+i)*second), Frontier: t0 + (6+i)*second,
		})
	}
	p.marks = nil // retention's, which grow with the log
	if after := len(p.Checkpoint()); after > before+32 {
		t.Fatalf("the checkpoint has grown from %d to %d bytes", before, after)
	}
}

// BenchmarkHalfAMillionGrants has 4,000 hosts with 125 grants each, of which 40 are absent.
func BenchmarkHalfAMillionGrants(b *testing.B) {
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / (1 << 20)
	}
	empty, p := heap(), &pair{t: b, Ledger: New()}
	enrol, grant := new(wire.Entry), &wire.Entry{Frontier: t0 + 50*second}
	for i := range 4000 {
		host, tenants := fmt.Sprint("host-", i), make([]string, 125)
		for k := range tenants {
			tenants[k] = fmt.Sprint("tenant-", (i*31+k*157)%20_000)
		}
		enrol.Notices = append(enrol.Notices, notice(wire.NoticeKind_NOTICE_ENROLLED, host))
		grant.Grants = append(grant.Grants, change(host, []string{wire.AllTenants}, tenants...)...)
		if i%100 != 0 {
			grant.Batches = append(grant.Batches, boundOf(host, 50*second)...)
		}
	}
	p.lead(enrol)
	p.lead(grant)
	b.Logf("%.1f MiB in memory, and a checkpoint of %.1f MiB", heap()-empty, float64(len(p.Checkpoint()))/(1<<20))
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"ask", func() { _ = p.ChangeGrants(change("host-1", []string{"new"}, "new")[0], window) }},
		{"watermark", func() { p.TenantWatermark("tenant-7", window) }},
		{"holdings", func() { p.Holdings(window) }},
		{"snapshot", func() { p.Snapshot() }},
		{"checkpoint", func() { p.Checkpoint() }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
		})
	}
}
