package journal

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/inventory"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const overflowing = 20_000 // sandboxes

func manyOf(kind event.Type, count int, lease time.Duration) []event.Event {
	events := make([]event.Event, count)
	for i := range events {
		if events[i] = about(kind, fmt.Sprint("sb-", i)); lease > 0 {
			events[i].Values = []event.Value{{Name: event.LeaseMS, Amount: lease.Milliseconds()}}
		}
	}
	return events
}

// attended lets time pass with no pause.
func (r *rig) attended(d time.Duration) {
	for range d / time.Second {
		r.pass(time.Second)
	}
}

func TestP9AHostIsBusyWhileTheQuietestOfACrowdMayRun(t *testing.T) {
	testkit.Slow(t)
	for _, c := range []struct {
		lease          time.Duration
		restart, stops bool
	}{{30 * time.Second, false, false}, {30 * time.Second, true, false}, {time.Hour, false, true}, {0, true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			r := newRig(t, 1)
			r.attended(time.Minute)
			oldest := manyOf(event.Claim, 1, c.lease)[0]
			oldest.Sandbox = "oldest"
			r.save(oldest)
			r.pass(time.Second)
			r.save(manyOf(event.Claim, overflowing, time.Second)...)
			if c.restart {
				r.must(r.sandboxes.Save(r.history.End()))
				r.disk.Kill()
				r.reopen()
			}
			if r.attended(25 * time.Second); cell.CodeOf(r.Busy(r.now)) != cell.Conflict {
				t.Fatalf("with a sandbox running, Busy gives %v", r.Busy(r.now))
			}
			if c.stops {
				r.save(about(event.Reap, "oldest"))
			}
			r.attended(10 * time.Second)
			r.must(r.Busy(r.now))
		})
	}
}

func TestP10ATenantKeepsItsGrantForTheQuietestOfACrowd(t *testing.T) {
	testkit.Slow(t)
	r := newGrantRig(t, "quiet", "acme")
	claim := manyOf(event.Claim, 1, 5*time.Minute)[0]
	claim.Tenant = "quiet"
	r.save(claim)
	r.pass(time.Second)
	r.save(manyOf(event.Claim, overflowing, 5*time.Minute)...)
	r.land()
	for range 4 * 60 {
		r.tend(time.Second)
	}
	r.wantGrants("acme", "quiet")
	r.attended(3 * time.Minute)
	r.tend(time.Second)
	r.wantGrants()
}

func TestP8ASandboxOfACrowdThatRenewsWithNoValuesKeepsItsLease(t *testing.T) {
	testkit.Slow(t)
	for _, dies := range []int{0, overflowing - 1} {
		r := newGrantRig(t, "acme")
		for _, kind := range []event.Type{event.Claim, event.Renew, event.Renew, event.Reap} {
			events := manyOf(kind, overflowing, map[event.Type]time.Duration{event.Claim: 30 * time.Second}[kind])
			if kind == event.Reap {
				events = slices.Delete(events, dies, dies+1)
			}
			for some := range slices.Chunk(events, 5000) {
				r.save(some...)
				r.pass(time.Second)
			}
			r.must(r.sandboxes.Save(r.history.End()))
			r.powerCut()
		}
		r.welcome()
		r.land()
		if r.attended(10 * time.Second); cell.CodeOf(r.Busy(r.now)) != cell.Conflict {
			t.Fatalf("with a lease running, Busy gives %v", r.Busy(r.now))
		}
		r.attended(2 * time.Minute)
		r.must(r.Busy(r.now))
		r.tend(time.Second)
		r.wantGrants()
	}
}

func TestP9AHostIsBusyThoughItsListWasLost(t *testing.T) {
	r := newRig(t, 1)
	r.save(manyOf(event.Claim, 1, time.Hour)...)
	r.land()
	r.dropLanded(wal.SegmentBytes)
	r.must(r.disk.Remove(filepath.Join(r.options.Dir, inventory.File)))
	r.disk.Kill()
	r.reopen()
	if r.attended(time.Minute); r.Busy(r.now) == nil {
		t.Error("it is idle, with an hour's lease running")
	}
}

func TestP9AHostIsBusyThoughItsListHadNoRoomOrLostBothFiles(t *testing.T) {
	for _, full := range []bool{false, true} {
		for _, lease := range []time.Duration{2 * time.Minute, 0} {
			for _, stops := range []bool{false, true} {
				t.Run(fmt.Sprintf("full %t, lease %v, stops %t", full, lease, stops), func(t *testing.T) {
					r := newRig(t, 1)
					r.save(manyOf(event.Claim, 3, lease)...)
					r.land()
					if full {
						r.dropWithNoRoomFor("running.tmp", "running")
					} else {
						r.dropLanded(wal.SegmentBytes)
						r.must(errors.Join(r.disk.Remove("/j/"+inventory.File), r.disk.Remove("/j/"+inventory.CopyFile)))
					}
					r.pass(2 * time.Second)
					for range 2 {
						r.disk.Kill()
						r.reopen()
						r.must(r.Trim(r.now))
					}
					sleeps := manyOf(event.Hibernate, 3, 0)
					r.save(sleeps[0], manyOf(event.Renew, 2, 0)[1])
					r.save(manyOf(event.Reap, 2, 0)[1], about(event.Reap, "one that slept"))
					if r.attended(time.Minute); cell.CodeOf(r.Busy(r.now)) != cell.Conflict {
						t.Fatalf("with one still running, Busy gives %v", r.Busy(r.now))
					}
					if stops {
						r.save(sleeps[2])
					} else {
						r.attended(2 * time.Minute)
					}
					if err := r.Busy(r.now); (err == nil) != (stops || lease != 0) {
						t.Errorf("in the end Busy gives %v", err)
					}
				})
			}
		}
	}
}
