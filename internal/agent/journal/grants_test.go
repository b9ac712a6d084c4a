package journal

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grantfile"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const grantsPath = "/j/" + grantfile.Name

// grantRig is a journal that goes by grants, and a store that gives them from its frontier.
type grantRig struct {
	*rig
	stored   grants.Stored
	changes  uint64
	frontier event.Time
}

func newGrantRig(t testing.TB, tenants ...string) *grantRig {
	r := &grantRig{rig: newRig(t, 1, func(o *Options) { o.Grants, o.GrantIdle = true, time.Minute }), stored: grants.Stored{grants.All: 0}}
	r.frontier = start.Add(-time.Second)
	r.welcome()
	r.tend(0)
	r.get(tenants...)
	return r
}

func (r *grantRig) welcome() {
	r.changes = 0
	r.GrantTable().Welcome(r.stored, event.Unset, r.Assigned())
}

// exchange syncs, sends and answers until there is nothing to do.
func (r *grantRig) exchange() {
	for r.GrantsUnsynced() || r.GrantTable().HasChange() {
		r.do(r.NextGrantSync())
		if c := r.GrantTable().NextChange(); c != nil {
			for _, tenant := range c.Releases {
				delete(r.stored, tenant)
			}
			for _, tenant := range c.Asks {
				r.stored[tenant] = r.frontier
			}
			r.changes++
			r.GrantTable().Answer(&wire.GrantAnswer{Changes: r.changes, Start: int64(r.frontier)})
		}
	}
}

func (r *grantRig) tend(d time.Duration) {
	r.pass(d)
	r.TendGrants(r.now.Wall, r.now)
	r.exchange()
}

func (r *grantRig) get(tenants ...string) {
	for _, tenant := range tenants {
		_, _ = r.Grant(nil, tenant, r.now) // it is refused until the exchange
	}
	r.exchange()
}

func (r *grantRig) wantGrants(want ...string) {
	r.t.Helper()
	var got []string
	if r.Grants().All {
		got = append(got, "*")
	}
	for _, g := range r.Grants().Grants {
		got = append(got, g.Tenant)
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("the grants are %q, want %q", got, want)
	}
}

func (r *grantRig) powerCut() {
	r.disk.Crash()
	r.reopen()
}

func of(tenant string, kind event.Type) event.Event {
	return event.Event{ID: tenant + kind.String(), Type: kind, Tenant: tenant, Sandbox: "s"}
}

func TestATakeWithNoGrantSavesNothingAndSpendsNoID(t *testing.T) {
	r := newGrantRig(t, "a")
	r.save(of("gone", event.Reap))
	testkit.Must(r.AppendCall(&Call{SaveUngranted: true}, Slice{of("known", event.Claim)}, make([]dedupe.Saved, 1), r.now))
	r.Flush()
	events := []event.Event{of("a", event.Claim), of("b", event.Wake), of("known", event.Claim), of("c", event.Renew), of("b", event.Adopt)}
	_, err := r.try(events...)
	refusal, _ := errors.AsType[*cell.Error](err)
	if cell.CodeOf(err) != cell.NoGrant || !slices.Equal(refusal.Events, []int{2, 5}) || !slices.Equal(refusal.Tenants, []string{"b"}) || r.Assigned() != 2 {
		t.Fatalf("got %+v, with %d events numbered", refusal, r.Assigned())
	}
	r.exchange()
	for i, saved := range r.save(events...) {
		if saved.Duplicate != (i == 2) {
			t.Errorf("event %d got %+v", i+1, saved)
		}
	}
}

func TestP10AClaimThatWaitsKeepsItsTimeAndCostsOneSync(t *testing.T) {
	r := newGrantRig(t)
	dated := of("a", event.Wake)
	dated.Time = r.now.Wall.Add(-100 * time.Millisecond)
	call, events, saved, began := new(Call), Slice{of("a", event.Claim), dated}, make([]dedupe.Saved, 2), r.now.Wall
	if _, err := r.AppendCall(call, events, saved, r.now); cell.CodeOf(err) != cell.NoGrant {
		t.Fatal(err)
	}
	r.pass(time.Second)
	r.pass(900 * time.Millisecond)
	syncs := 0
	r.disk.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpSync || op == memdisk.OpSyncDir {
			syncs++
		}
		return nil
	})
	if r.exchange(); !r.Granted(call) || syncs != 1 {
		t.Fatalf("granted: %t, after %d syncs", r.Granted(call), syncs)
	}
	testkit.Must(r.AppendCall(call, events, saved, r.now))
	if saved[0].Time != began || saved[1].Time != dated.Time || saved[0].Moved || saved[1].Moved {
		t.Fatalf("they were called at %v, and are saved as %+v", began, saved)
	}
}

func TestP10AnEventWithNoGrantIsMovedOnTheDiskBeforeItShips(t *testing.T) {
	r := newGrantRig(t, "a")
	r.GrantTable().Disconnected()
	r.save(of("a", event.Renew), of("b", event.Reap), of("a", event.Reap))
	r.frontier = start.Add(time.Minute)
	r.welcome()
	first := testkit.Must(r.Shippable(Position{}, 3, start, r.now))
	if blocked := testkit.Must(r.Shippable(first.End, 3, start, r.now)); first.End.Seq != 1 || blocked.End != first.End {
		t.Fatalf("before the grant, it ships up to %d and then %d", first.End.Seq, blocked.End.Seq)
	}
	r.exchange()
	var c event.Columns
	r.must(block.Decode(testkit.Must(r.Shippable(first.End, 3, start, r.now)).Block, &c))
	r.powerCut()
	kept, _ := r.shipped(0)
	if !slices.Equal(c.Times, []event.Time{r.frontier, start}) || kept[1].Time != r.frontier || kept[1].ReportedTime != start || kept[0].Moved() || kept[2].Moved() {
		t.Fatalf("it ships the times %v, and keeps %+v", c.Times, kept)
	}
}

func TestP10AGrantOutlastsItsEventsAndItsHolds(t *testing.T) {
	r := newGrantRig(t, "idle", "held", "unlanded")
	r.save(of("unlanded", event.Reap))
	testkit.Must(r.HoldFor(nil, "held", MaxHoldTTL, r.now))
	r.tend(59 * time.Second)
	r.wantGrants("held", "idle", "unlanded")
	r.tend(20 * time.Second)
	r.wantGrants("held", "unlanded")
	r.powerCut()
	r.welcome()
	r.land()
	r.tend(2 * time.Minute) // the hold no longer says whose it is
	r.wantGrants("held", "unlanded")
	r.tend(2 * time.Minute)
	r.wantGrants()
	if len(r.stored) > 0 {
		t.Fatalf("the store is left with %v", r.stored)
	}
}

func TestAGrantWhoseReleaseWasLostDoesNotWaitToBeIdleAgain(t *testing.T) {
	r := newGrantRig(t, "released", "running")
	r.save(of("running", event.Claim))
	r.land()
	r.pass(2 * time.Minute)
	r.TendGrants(r.now.Wall, r.now)
	r.do(r.NextGrantSync()) // and it is never sent
	r.wantGrants("running")
	r.powerCut()
	r.welcome()
	r.exchange()
	r.land()
	r.tend(time.Second)
	if r.wantGrants("running"); len(r.stored) != 1 {
		t.Fatalf("the store is left with %v", r.stored)
	}
}

func TestP10ALostOrDamagedFileGrantsNothingUntilTheWelcome(t *testing.T) {
	for _, spoil := range []func(*memdisk.FS){
		func(fs *memdisk.FS) { testkit.OK(fs.Remove(grantsPath)) },
		func(fs *memdisk.FS) { fs.FlipBitAt(grantsPath, frames.HeadBytes) },
		func(fs *memdisk.FS) { fs.FlipBitAt(grantsPath, 2*frames.HeadBytes+4) },
	} {
		r := newGrantRig(t, "a")
		r.get("b")
		r.must(r.Close())
		spoil(r.disk)
		r.reopen()
		r.wantGrants()
		r.welcome()
		r.exchange()
		r.powerCut()
		r.wantGrants("a", "b")
	}
}

func TestGrantsTakeNoMoreRoomAsTimePasses(t *testing.T) {
	testkit.Slow(t)
	r := newGrantRig(t)
	for i := range 3000 {
		r.get(fmt.Sprint("tenant-", i))
		r.tend(30 * time.Second)
	}
	if size := len(testkit.Must(disk.ReadFile(r.disk, grantsPath))); size > grantfile.LeastZeros+1024 || r.GrantTable().Len() > 2 || len(r.stored) > 2 {
		t.Fatalf("the file has %d bytes, the table %d grants and the store %d", size, r.GrantTable().Len(), len(r.stored))
	}
	r.GrantTable().Disconnected()
	before := r.GrantTable().Len()
	for i := range 100 {
		call := new(Call)
		_, _ = r.Grant(call, fmt.Sprint("refused-", i), r.now) // it is cut off
		r.EndCall(call)
	}
	if r.GrantTable().Len() != before {
		t.Fatalf("refusals have left %d grants wanted", r.GrantTable().Len()-before)
	}
}

func TestACallThatWaitsGetsItsGrantThoughAnotherHasGivenUp(t *testing.T) {
	r := newGrantRig(t)
	r.GrantTable().Disconnected()
	first, second := new(Call), new(Call)
	for _, call := range []*Call{first, second} {
		if _, err := r.Grant(call, "acme", r.now); cell.CodeOf(err) != cell.NoGrant {
			t.Fatalf("while it is cut off, it gets %v", err)
		}
	}
	r.EndCall(first)
	r.welcome()
	if r.exchange(); !r.Granted(second) {
		t.Error("the grant was not asked for")
	}
}

func TestAHostWithTooManyTenantsTakesThemAllForAWhile(t *testing.T) {
	tenants := make([]string, 20_000)
	for i := range tenants {
		tenants[i] = fmt.Sprint("tenant-", i)
	}
	r := newGrantRig(t, tenants...)
	r.tend(30 * time.Second)
	if !r.Grants().All || r.GrantTable().Len() > 17_500 {
		t.Fatalf("it has %d grants, and all tenants: %t", r.GrantTable().Len(), r.Grants().All)
	}
	r.tend(time.Minute)
	r.wantGrants()
}

func TestAHostThatHasNotChosenGrantsWritesNoFile(t *testing.T) {
	r := newRig(t, 1)
	r.GrantTable().Welcome(grants.StoredOf(nil), start, 0)
	r.save(of("a", event.Claim))
	testkit.Must(r.Grant(nil, "b", r.now))
	r.TendGrants(start, r.now)
	if r.GrantsUnsynced() || r.GrantTable().HasChange() || slices.Contains(r.disk.Paths(), grantsPath) {
		t.Fatalf("it has %+v", r.GrantTable())
	}
}

// Like frozenDir, this never changes.
const frozenGrants = "testdata/grants-v1"

func TestGrantsOfVersion1OpenWhole(t *testing.T) {
	r := newGrantRig(t, "released")
	r.tend(2 * time.Minute)
	r.get("pÿ")
	if _, err := os.Stat(frozenGrants); *freeze && err != nil {
		data := testkit.Must(disk.ReadFile(r.disk, grantsPath))
		_, used, _ := grantfile.Parse(data)
		r.must(os.WriteFile(frozenGrants, data[:used+16], 0o600))
	}
	r.must(r.Close())
	r.must(disk.CreateSynced(r.disk, grantsPath, testkit.Must(os.ReadFile(frozenGrants))))
	r.reopen()
	if got := r.Grants(); got.All || !slices.Equal(got.Grants, []Grant{{Tenant: "pÿ", Start: start.Add(-time.Second)}}) {
		t.Fatalf("got %+v", got)
	}
}

func TestCallsThatWaitForGrantsInTurnDoNotHoldTheBoundForEver(t *testing.T) {
	asks := map[string]func(r *grantRig, call *Call, tenant string) error{
		"appends": func(r *grantRig, call *Call, tenant string) error {
			_, err := r.AppendCall(call, Slice{of(tenant, event.Claim)}, make([]dedupe.Saved, 1), r.now)
			return err
		},
		"requests for grants": func(r *grantRig, call *Call, tenant string) error {
			_, err := r.Grant(call, tenant, r.now)
			return err
		},
	}
	for name, ask := range asks {
		r, earlier := newGrantRig(t), new(Call)
		for i := range 100 {
			call := new(Call)
			if err := ask(r, call, fmt.Sprint("tenant-", i)); cell.CodeOf(err) != cell.NoGrant {
				t.Fatal(err)
			}
			r.EndCall(earlier)
			earlier = call
			r.pass(100 * time.Millisecond)
		}
		if behind := r.now.Wall.Sub(testkit.Must(r.Bound(r.Assigned()))); behind > time.Second {
			t.Errorf("after %s that each waited 100 ms, the bound is %v behind", name, behind)
		}
	}
}
