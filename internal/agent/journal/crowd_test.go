package journal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (a *away) claimMany(prefix string, n int) {
	testkit.Slow(a.t)
	a.wait(time.Second)
	claims := make([]event.Event, n)
	for i := range claims {
		claims[i] = about(event.Claim, fmt.Sprint(prefix, i))
	}
	a.save(claims...)
}

// reapUndated returns how far from a time the sandbox's bill then ends.
func (a *away) reapUndated(sandbox string, want event.Time) time.Duration {
	a.save(about(event.Reap, sandbox))
	events, _ := a.shipped(a.Saved().Seq - 1)
	return billedAt(&events[0]).Sub(want).Abs()
}

func TestP9AStopWithNoTimeIsDatedAtTheRebootOnACrowdedHost(t *testing.T) {
	for _, filed := range []bool{false, true} { // or else a start replays the events
		a := newAway(t, 1)
		a.save(about(event.Claim, "oldest"), about(event.Claim, "reused"), about(event.Claim, "moved"))
		a.claimMany("sb-", 20_000)
		a.save(about(event.Hibernate, "moved"))
		a.claimMany("more-", 5000)
		if filed {
			a.must(a.sandboxes.Save(a.history.End()))
		}
		died := a.truth
		a.reboot(0)
		a.must(a.settle())
		a.save(about(event.Claim, "reused"), about(event.Claim, "later"))
		a.claimMany("new-", 20_000)
		for sandbox, want := range map[string]event.Time{
			"oldest": died, "more-4999": died, "reused": a.truth, "later": a.truth, "moved": a.truth, "another host's": a.truth,
		} {
			if off := a.reapUndated(sandbox, want); off > a.options.MaxSkew {
				t.Errorf("filed %t: the end of %q is off by %v", filed, sandbox, off)
			}
		}
	}
}

// fill claims as many sandboxes as the table has room for.
func (r *rig) fill(lease time.Duration) {
	testkit.Slow(r.t)
	r.must(r.RaiseLevel(cell.HighestLevel))
	r.save(manyOf(event.Claim, r.sandboxes.Room(), lease)...)
}

func TestAFullTableRefusesOnlyNewTakes(t *testing.T) {
	r := newRig(t, 1, func(o *Options) { o.MaxBytes = 32 << 20 })
	r.fill(time.Hour)
	r.must(r.sandboxes.Save(r.history.End()))
	r.beDown(time.Second)
	for _, kind := range []event.Type{event.Claim, event.Wake, event.Adopt} {
		if _, err := r.try(about(event.Renew, "sb-0"), about(kind, "one more")); cell.CodeOf(err) != cell.TooLarge || !strings.Contains(err.Error(), `event 2: this host is running its limit of 100000 sandboxes, so it cannot take "one more"`) {
			t.Errorf("a %v gives %v", kind, err)
		}
	}
	r.save(about(event.Wake, "sb-0"), about(event.Renew, "sb-1"), usage("meter"), about(event.Reap, "unknown"))
	r.save(about(event.Reap, "sb-2"), about(event.Claim, "in its place"))
	r.save(about(event.Renew, "taken by an earlier journal"))
	if list := r.Running(); len(list.Sandboxes) != running.MaxSandboxes+1 || list.Incomplete {
		t.Errorf("%d are listed, and incomplete is %t", len(list.Sandboxes), list.Incomplete)
	}
}

func TestTakesThatWaitForASyncCountAgainstTheTable(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0)
	r.save(about(event.Reap, "sb-0"))
	testkit.Must(r.Append([]event.Event{about(event.Claim, "first")}, make([]dedupe.Saved, 1), r.now))
	if _, err := r.try(about(event.Claim, "second")); cell.CodeOf(err) != cell.TooLarge {
		t.Errorf("the second take gives %v", err)
	}
}

func TestLapsedSandboxesMakeRoomAndTheirLaterEventsAreMarked(t *testing.T) {
	r := newRig(t, 1)
	r.save(claimFor("lapsed", time.Second, false), claimFor("also lapsed", time.Second, false), about(event.Claim, "no lease"))
	r.fill(time.Hour)
	r.pass(time.Minute)
	r.save(claimFor("new", time.Hour, false), about(event.Renew, "no lease"))
	r.wantGuessed(0)
	r.must(r.sandboxes.Save(r.history.End()))
	r.beDown(time.Second)
	if list := r.Running(); len(list.Sandboxes) != running.MaxSandboxes-1 || !list.Incomplete {
		t.Errorf("%d are listed, and incomplete is %t", len(list.Sandboxes), list.Incomplete)
	}
	r.save(about(event.Renew, "lapsed"), about(event.Renew, "lapsed"), about(event.Reap, "also lapsed"))
	r.wantGuessed(2)
}

// Renews overfill a table as an earlier release can have.
func TestBug3302AnOverfullTableForgetsNoSandboxWhoseLeaseRanOutInARestart(t *testing.T) {
	r := newRig(t, 1)
	r.fill(time.Minute)
	r.save(about(event.Renew, "one more"))
	r.beDown(time.Hour)
	r.must(r.Trim(r.now))
	if list := r.Running(); len(list.Sandboxes) != running.MaxSandboxes+1 || list.Incomplete {
		t.Fatalf("%d are listed, and incomplete is %t", len(list.Sandboxes), list.Incomplete)
	}
	r.pass(10 * time.Minute)
	if r.must(r.Trim(r.now)); r.sandboxes.Room() <= 0 {
		t.Errorf("the table keeps %d, though none has been renewed", r.sandboxes.Len())
	}
}

// Such as late reports on sandboxes that had stopped. No stop will ever follow them.
func TestBug3303RenewsOfUnknownSandboxesDoNotFillTheTableForGood(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, 1)
	r.save(about(event.Claim, "no lease"))
	r.save(manyOf(event.Renew, running.MaxSandboxes, 0)...)
	r.refuses(cell.TooLarge, about(event.Claim, "new"))
	r.pass(2 * time.Hour)
	r.save(about(event.Claim, "new"))
	if state := r.sandboxes.State(running.Name{Tenant: "acme", Sandbox: "no lease"}); state != running.Live {
		t.Errorf("the claimed sandbox is %q", state)
	}
}

func TestStoppedSandboxesTakeBoundedRoom(t *testing.T) {
	r := newRig(t, 1)
	r.save(about(event.Claim, "running"))
	for reaps := range slices.Chunk(manyOf(event.Reap, 40_000, 0), 1000) {
		r.save(reaps...)
	}
	if entries, list := r.sandboxes.Entries(), r.Running(); entries > 16_384 || len(list.Sandboxes) != 1 || list.Incomplete {
		t.Errorf("the table has %d entries, and lists %+v", entries, list)
	}
}

func TestOnlyItsOwnTrackerSpeaksForARunningSandbox(t *testing.T) {
	by := func(tracker string, kind event.Type) event.Event {
		e := claimFor("sb", time.Minute, true)
		e.Type, e.Tracker = kind, tracker
		return e
	}
	for _, names := range [][2]string{{"k8s", ""}, {"", "k8s"}, {"k8s", "cgroup"}} {
		owner, other := names[0], names[1]
		for freed, free := range map[string]func(*rig){
			"stop":   func(r *rig) { r.save(by(owner, event.Hibernate)) },
			"lapse":  func(r *rig) { r.pass(time.Minute) },
			"reboot": func(r *rig) { r.reboot(time.Second) },
		} {
			r := newRig(t, 1)
			r.must(r.RaiseLevel(cell.HighestLevel))
			r.refuses(cell.Taken, by(owner, event.Claim), by(other, event.Claim))
			r.save(by(owner, event.Claim))
			for _, filed := range []bool{false, true} {
				if filed {
					r.must(r.sandboxes.Save(r.history.End()))
				}
				r.beDown(time.Second)
				for _, kind := range []event.Type{event.Claim, event.Wake, event.Renew, event.Reap} {
					r.refuses(cell.Taken, by(other, kind))
				}
			}
			free(r)
			if r.save(by(other, event.Wake)); r.Running().Sandboxes[0].Tracker != other {
				t.Errorf("after a %s, the list is %+v", freed, r.Running().Sandboxes)
			}
		}
	}
}

// BenchmarkTable is the cost of a crowded table: its memory, one save, one start, and a renew of each sandbox.
func BenchmarkTable(b *testing.B) {
	for _, count := range []int{16_000, 100_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			r := newRig(b, 1, func(o *Options) { o.FS, o.Dir = disk.OS{}, b.TempDir() })
			r.must(r.RaiseLevel(cell.HighestLevel))
			events := sized(count)
			for i := range events {
				events[i].Type, events[i].Sandbox = event.Claim, fmt.Sprintf("%036x", rand.New(rand.NewPCG(1, uint64(i))).Uint64())
			}
			saveAll := func() {
				for some := range slices.Chunk(events, 1000) {
					r.save(some...)
				}
			}
			empty := testkit.LiveHeap()
			saveAll()
			heap, began := testkit.LiveHeap()-empty, time.Now()
			r.must(r.sandboxes.Save(r.history.End()))
			saving, bytes := time.Since(began), r.sandboxes.DiskBytes()
			r.must(r.Close())
			began = time.Now()
			r.reopen()
			starting := time.Since(began)
			for i := range events {
				events[i].Type = event.Renew
			}
			for b.Loop() {
				saveAll()
			}
			b.ReportMetric(float64(b.N*count)/b.Elapsed().Seconds(), "renews/s")
			b.ReportMetric(float64(heap)/(1<<20), "heap-MiB")
			b.ReportMetric(float64(bytes)/(1<<20), "disk-MiB")
			b.ReportMetric(saving.Seconds()*1000, "save-ms")
			b.ReportMetric(starting.Seconds()*1000, "start-ms")
			r.must(r.Close())
		})
	}
}
