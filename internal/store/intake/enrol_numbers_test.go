package intake

import (
	"math"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/enrol"
)

func TestP8NoLossIsDeclaredForAnEpochThatWouldLeaveItsHostNoNumber(t *testing.T) {
	r := newRig(t)
	r.recovered()
	r.run(10 * time.Second)
	for _, epoch := range []event.Epoch{math.MaxUint32, math.MaxInt32} {
		if err := r.declareLost(&host{id: event.Producer{Host: "h", Epoch: epoch}}); cell.CodeOf(err) != cell.NotFound {
			t.Errorf("declaring epoch %d lost gives %v", epoch, err)
		}
	}
	forgotten := event.Epoch(at(0).Sub(enrol.EpochOrigin) / time.Second) // of a life that was itself a recovery
	r.check(r.declareLost(&host{id: event.Producer{Host: "h", Epoch: forgotten}}))
	if h := r.enrol("h"); h.id.Epoch <= forgotten || h.id.Epoch > math.MaxInt32 {
		t.Errorf("the host enrols as %v", h.id)
	}
}
