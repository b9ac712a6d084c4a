package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

func TestP11AHostAtWorkIsNeitherDroppedNorDeclaredLost(t *testing.T) {
	r := newDropRig(t)
	h := r.disposable("spot")
	word := h.again()
	word.Ask = true
	h.wantSparedFor(time.Minute, func() { r.dial(word) })
	err := r.ask(func(done func(error), now clock.Now) { r.leader.DeclareLost(h.id, "operator", "fire", done, now) })
	if held := r.watermark().HeldBy; cell.CodeOf(err) != cell.Conflict || len(held) != 1 || held[0].Cause != cell.CauseBacklog {
		t.Errorf("declaring it lost gives %v, and the watermark is held by %+v", err, held)
	}
	word.Epochs[0].Copy = true
	for range fenceAfter/time.Second + 1 {
		r.dial(word)
		r.run(time.Second)
	}
	if !h.dropped() {
		t.Error("a copy's word has kept its original from being dropped")
	}
}
