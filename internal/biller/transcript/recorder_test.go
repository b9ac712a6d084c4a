package transcript

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
)

func TestBug5640OnlyALegWithTooManyLateEventsIsGivenUp(t *testing.T) {
	const window, limit = 10 * time.Second, 1000
	start := func(n int) event.Time { return event.Time(0).Add(time.Duration(100+n) * window) }
	r := NewRecorder(1, fold.NewGrid(window, 0, 0), start(0), 100*limit, PageBytes)
	r.Lead(nil)
	r.LimitLate(limit)
	for i, step := range []struct {
		window, bytes, late, from int
	}{{0, 2 * limit, 0, 0}, {0, limit, 1, 0}, {1, limit, 1, 0}, {1, 1, 1, 2}, {2, limit, 1, 2}} {
		r.Add([]billing.Batch{{Highest: start(step.window), Abridged: make([]byte, step.bytes), Delays: make([]fold.Delay, step.late)}})
		if got := r.From(); got != start(step.from) {
			t.Errorf("after batch %d it abridges from %v", i, got)
		}
	}
}
