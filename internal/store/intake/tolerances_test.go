package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

func TestP8ANewHostIsHealthyThroughItsGrace(t *testing.T) {
	r, hello := newRig(t), newHello("h", "journal")
	hello.GraceMs = 10_000
	h := r.connect(hello)
	standStill := func(seconds int) cell.Holder {
		for range seconds {
			h.send(event.Time(h.welcome.EnrolFloor))
			r.run(time.Second)
		}
		return r.watermark().HeldBy[0]
	}
	if got := standStill(9); got.Reason != cell.Healthy {
		t.Errorf("within its grace: %+v", got)
	}
	if got := standStill(6); got.Cause != cell.CauseNotArriving {
		t.Errorf("after its grace: %+v", got)
	}
}

func TestP6ALossReachesAsFarAheadAsItsHostCouldDate(t *testing.T) {
	for _, skews := range [][]uint32{{60_000}, {5_000, 60_000}, {60_000, 5_000}} {
		r, hello := newRig(t), newHello("h", "journal")
		var h *host
		for _, skew := range skews {
			hello.MaxSkewMs = skew
			h = r.connect(hello)
			hello = h.again()
		}
		r.failOver()
		r.run(time.Minute)
		declared := r.now.Wall
		r.check(r.declareLost(h))
		var to event.Time
		for _, e := range r.log {
			for _, n := range e.Notices {
				to = max(to, event.Time(n.Loss.GetTo()))
			}
		}
		if lead := to.Sub(declared); (lead - 2*time.Minute).Abs() > time.Second {
			t.Errorf("with skews of %v ms, the loss ends %v after its declaration", skews, lead)
		}
	}
}
