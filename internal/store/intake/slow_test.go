package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestP8SlowCommitsAreNotCalledHealthy(t *testing.T) {
	r := newRig(t)
	h := r.enrol("h")
	r.commitDelay = time.Minute
	for i := 1; i <= 6; i++ {
		h.send(at(time.Duration(i)*time.Hour), at(time.Duration(i)*time.Hour))
		r.run(500 * time.Millisecond)
	}
	w, err := r.leader.Watermark(r.now)
	if err != nil || w.HeldBy[0].Reason != cell.Backlog || w.HeldBy[0].Cause != cell.CauseStoreSlow || w.HeldBy[0].Remedy == "" {
		t.Fatalf("%+v, %v", w.HeldBy, err)
	}
}

func TestP10TheFrontierWaitsForABacklogThatASlowStoreHasCaused(t *testing.T) {
	r := newRig(t)
	prompt, behind := r.enrolByTenant("prompt"), r.enrolByTenant("behind", "own")
	r.keepUp(3*time.Second, prompt, behind)
	r.commitDelay = 2500 * time.Millisecond
	r.keepUp(3*time.Second, prompt, behind)
	bound := r.now.Wall
	for range 100 {
		behind.up(&wire.Up{Report: &wire.Report{SavedSeq: 9, BacklogBytes: 900}})
		r.keepUp(100*time.Millisecond, prompt)
	}
	w, err := r.leader.TenantWatermark("stranger", r.now)
	if err != nil || w.Watermark > bound || w.HeldBy[0].Host != "behind" || w.HeldBy[0].Cause != cell.CauseStoreSlow {
		t.Fatalf("with a host at %v, a stranger has %+v, %v", bound, w, err)
	}
}
