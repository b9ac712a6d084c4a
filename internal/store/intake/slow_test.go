package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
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
