package biller

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// registry is a cell that keeps what it was last told is closed.
type registry struct {
	source
	closed, calls atomic.Int64
}

func (r *registry) RegisterClosed(_ context.Context, _ string, _ cell.Cursor, closedThrough event.Time) error {
	r.closed.Store(int64(closedThrough))
	r.calls.Add(1)
	return nil
}

func TestACellIsToldOfEachCloseAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := new(registry)
		b, positions := &biller{sources: []source{r}}, make(chan cell.Cursor, 1)
		positions <- cell.Cursor{}
		go b.register(t.Context(), 0, positions)
		for closed := int64(1); closed <= 5; closed++ {
			time.Sleep(2 * time.Second)
			b.published.Store(closed)
			if time.Sleep(100 * time.Millisecond); r.closed.Load() != closed {
				t.Fatalf("the cell knows of close %d, after close %d", r.closed.Load(), closed)
			}
		}
		if time.Sleep(12 * time.Second); r.calls.Load() != 8 {
			t.Errorf("it registered %d times, for a start, five closes and two repeats", r.calls.Load())
		}
	})
}
