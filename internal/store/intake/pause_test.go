package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

func TestALeadersOwnPauseMakesNoHostLost(t *testing.T) {
	for _, hungUp := range []bool{false, true} { // a host gives up on a silent leader, and dials again
		r := newRig(t)
		h := r.enrol("h")
		r.run(3 * flow.SilentAfter)
		h.send(r.now.Wall)
		r.settle()
		const pause = flow.SilentAfter + time.Second
		r.now = clock.Now{Wall: r.now.Wall.Add(pause), Boot: r.now.Boot + pause}
		r.woke = r.now.Boot
		if hungUp {
			r.leader.Close(h.session)
		}
		if err := r.declareLost(h); cell.CodeOf(err) != cell.Unavailable {
			t.Fatalf("after the pause, declaring the host lost gives %v", err)
		}
		r.run(3 * flow.SilentAfter)
		r.check(r.declareLost(h))
	}
}
