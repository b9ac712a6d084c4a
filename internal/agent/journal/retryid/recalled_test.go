package retryid

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// shared is a key that every reading stores anew.
const shared = 7

// reading stores one id at a time, and does the jobs that are then due. It reports whether the id is durable.
func (r *rig) reading(seq event.Seq, at event.Time) bool {
	for _, e := range []Entry{entryOf(seq), {Key: shared, Position: Position{1, seq}}} {
		e.Time = at
		r.must(r.Recall(&e, at))
	}
	if r.SaveRecalled() != nil {
		return false
	}
	for job := r.NextJob(1 << 30); job != nil && job.Finish(job.Run()) == nil; {
		job = r.NextJob(1 << 30)
	}
	return true
}

func (r *rig) wantRecalled(from, through event.Seq) {
	r.t.Helper()
	for seq := from; seq <= through; seq++ {
		if got, known, err := r.FindRecalled(entryOf(seq).Key); err != nil || !known || got.Seq != seq {
			r.t.Fatalf("id %d of %d: got %+v, %t and %v", seq, through, got, known, err)
		}
	}
	if got, _, err := r.FindRecalled(shared); err != nil || got.Seq < through {
		r.t.Fatalf("the last of %d is %+v, with %v", through, got, err)
	}
}

// Two journals of a host that take turns read each other's ids every minute, and each file takes a descriptor.
func TestP8DaysOfReadingsKeepFewFilesAndEveryRecentID(t *testing.T) {
	testkit.Slow(t)
	const day = 24 * 60
	r := newRig(t, 1)
	now := start
	for seq := event.Seq(1); seq <= 2*day; seq++ {
		now = now.Add(time.Minute)
		r.reading(seq, now)
		if r.must(r.Expire(now)); len(r.disk.Paths()) > 32 {
			t.Fatalf("%d readings leave %d files", seq, len(r.disk.Paths()))
		}
	}
	r.must(r.open())
	r.wantRecalled(day, 2*day)
	if _, known, _ := r.FindRecalled(entryOf(day / 2).Key); known || r.Horizon(now) != 24*time.Hour {
		t.Fatalf("the horizon is %v, and an id from long before it is known: %t", r.Horizon(now), known)
	}
}

func TestP1APowerCutInAMergeLosesNoRecalledID(t *testing.T) {
	testkit.Slow(t)
	for n, died := 0, true; died; n++ {
		r := newRig(t, uint64(n))
		r.disk.DieAfter(n)
		stored := event.Seq(0)
		for stored < 5 && r.reading(stored+1, start) {
			stored++
		}
		died = r.disk.Dead()
		for range 2 {
			r.disk.CrashKeeping(0.5)
			r.must(r.open())
			r.wantRecalled(1, stored)
			for range 16 {
				stored++
				r.reading(stored, start)
			}
		}
		if r.wantRecalled(1, stored); r.Horizon(start) != 24*time.Hour {
			t.Fatalf("the horizon is %v", r.Horizon(start))
		}
	}
}
