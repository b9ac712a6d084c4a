package feed

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/export"
)

const (
	maxBusyPages = 16 // that hold events at once; others wait their turn
	// A page whose client has taken no chunk for slowAfter, while every busy slot is taken, ends
	// where it is. It then needs only a draining slot, for the two chunks that it has made.
	maxDrainingPages = 256
	slowAfter        = 100 * time.Millisecond
	slotPatience     = 2 * time.Second
)

// slots bound the memory that pages take.
type slots struct {
	busy, draining chan struct{}
	patience       time.Duration // how long a request waits for its turn
}

func newSlots(busy int, patience time.Duration) slots {
	return slots{make(chan struct{}, busy), make(chan struct{}, maxDrainingPages), patience}
}

func (s slots) crowded() bool { return len(s.busy) == cap(s.busy) }

// turn is one page's hold on a busy slot.
type turn struct {
	slots
	yielded bool          // it holds a draining slot too
	out     *export.Relay // once yielded: the write under way
	rest    []byte        // and what follows that
}

func (s slots) take(ctx context.Context) (*turn, error) {
	select {
	case s.busy <- struct{}{}:
		return &turn{slots: s}, nil
	case <-time.After(s.patience):
	case <-ctx.Done():
	}
	return nil, cell.Errorf(cell.Unavailable, "this replica is already sending %d pages", cap(s.busy))
}

// await waits for the write under way. It returns false if the page must yield instead.
func (t *turn) await(out *export.Relay) bool {
	for !t.yielded && !out.Await(slowAfter) {
		if !t.crowded() {
			continue
		}
		select {
		case t.draining <- struct{}{}:
			t.yielded = true
		default:
		}
	}
	return !t.yielded
}

// end frees the busy slot, and then sends what a page that yielded has left.
func (t *turn) end() {
	<-t.busy
	if t.yielded {
		_ = t.out.Finish(t.rest) // if the client is gone there is nobody to tell
		<-t.draining
	}
}
