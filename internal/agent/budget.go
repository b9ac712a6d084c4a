package agent

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/decode"
)

const (
	// Bodies being handled may add up to largeBudgetBytes. Those known to be small have their own
	// share, so that a bulk load does not keep out a sandbox's next event.
	largeBudgetBytes = decode.MaxRequestBytes
	smallBudgetBytes = 1 << 20
	smallBodyBytes   = 16 << 10
	// Bodies of unknown length grow in a third share, a step at a time. One that outgrows
	// growingBodyBytes, or finds the share spent, takes the whole large one.
	growingBudgetBytes = 2 << 20
	growingBodyBytes   = 1 << 20
	growthBytes        = 64 << 10

	// budgetWait is how long a request waits for room before it is told to try again.
	budgetWait = 5 * time.Second
	// A body that takes this long over growthBytes has stalled, and gives way to one that waits.
	stallAfter = time.Second
	stallCheck = 100 * time.Millisecond
)

var (
	errBusy    = cell.Errorf(cell.Unavailable, "the agent is busy with other requests: try again")
	errStalled = cell.Errorf(cell.Unavailable, "the body stalled while other requests were waiting: send it again")
)

// budget limits the memory that requests hold, by the size of their bodies.
type budget struct {
	small, growing, large *semaphore.Weighted

	mu   sync.Mutex
	bulk map[*body]struct{} // those that hold some of large
}

func newBudget() *budget {
	return &budget{
		small: semaphore.NewWeighted(smallBudgetBytes), growing: semaphore.NewWeighted(growingBudgetBytes),
		large: semaphore.NewWeighted(largeBudgetBytes), bulk: map[*body]struct{}{},
	}
}

// portion is the room that one body holds.
type portion struct{ small, growing, large int64 }

func (s portion) bytes() int64 { return s.small + s.growing + s.large }

// admit waits for room for a body of n bytes, or for the start of one whose length is unknown.
func (b *budget) admit(in *body, n int64) error {
	switch {
	case n > in.limit:
		return in.tooLarge()
	case n > smallBodyBytes:
		return b.takeLarge(in, min(n, largeBudgetBytes))
	case n < 0:
		n = smallBodyBytes
	}
	if err := b.wait(in.r, b.small, n); err != nil {
		return err
	}
	in.room.small = n
	return nil
}

// grow makes room for what a body of unknown length has read.
func (b *budget) grow(in *body) error {
	n := max(in.read-in.room.bytes(), growthBytes)
	if in.read <= growingBodyBytes && b.growing.TryAcquire(n) {
		in.room.growing += n
		return nil
	}
	// Taking the most it could need at once means that two growing bodies cannot deadlock.
	return b.takeLarge(in, decode.MaxRequestBytes)
}

func (b *budget) takeLarge(in *body, n int64) error {
	if err := b.wait(in.r, b.large, n); err != nil {
		return err
	}
	in.room.large = n
	b.mu.Lock()
	defer b.mu.Unlock()
	b.bulk[in] = struct{}{}
	return nil
}

func (b *budget) wait(r *http.Request, from *semaphore.Weighted, n int64) error {
	if from.TryAcquire(n) {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), budgetWait)
	defer cancel()
	if from == b.large {
		go b.cutStalled(ctx)
	}
	if from.Acquire(ctx, n) != nil {
		return errBusy
	}
	return nil
}

// cutStalled ends the bodies that hold room and do not arrive, for as long as a request waits.
func (b *budget) cutStalled(waiting context.Context) {
	for tick := time.Tick(stallCheck); ; {
		b.mu.Lock()
		for in := range b.bulk {
			in.cutIfStalled()
		}
		b.mu.Unlock()
		select {
		case <-waiting.Done():
			return
		case <-tick:
		}
	}
}

func (b *budget) release(in *body) {
	if in.room.large > 0 {
		b.mu.Lock()
		delete(b.bulk, in)
		b.mu.Unlock()
	}
	b.small.Release(in.room.small)
	b.growing.Release(in.room.growing)
	b.large.Release(in.room.large)
	in.room = portion{}
}
