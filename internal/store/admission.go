package store

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// A message over smallFrame waits, unread, for room in the budget of
// its size, which it holds until the loop has it. So connections cannot add up to more, and slow
// blocks of backlog keep no live batch waiting.
const (
	smallFrame, mediumFrame, largeFrame = link.ParkedBytes, 256 << 10, block.MaxBytes + 8<<10
	// A hello outlives its share of the budget, so it is kept smaller.
	helloFrame                = 2 << 20
	mediumBudget, largeBudget = 32 << 20, 96 << 20
	// A batch with this many events is checked on half the cores at most, so that the loop and
	// live batches always find one free.
	largeBatch = 4096

	arrivingEvery = 500 * time.Millisecond
)

// admission limits the memory that hosts' messages take on their way to the loop.
type admission struct {
	medium, large *semaphore.Weighted
	// A slot for each block being decoded, since even a short one can unfold to block.MaxBytes.
	smallBatches, largeBatches chan struct{}
}

func newAdmission() *admission {
	return &admission{
		medium: semaphore.NewWeighted(mediumBudget), large: semaphore.NewWeighted(largeBudget),
		smallBatches: make(chan struct{}, min(cores, 8)), largeBatches: make(chan struct{}, max(1, cores/2)),
	}
}

// receive reads a message of at most limit bytes. Unless it fails, the caller must call release.
// timeout limits each pause, and not the whole. While a message is slow to arrive, arriving is
// called every arrivingEvery.
func (a *admission) receive(ctx context.Context, conn *link.Conn, limit int, timeout time.Duration, arriving func()) (up *wire.Up, release func(), err error) {
	if err := conn.ReadWithin(timeout); err != nil {
		return nil, nil, err
	}
	size, err := conn.NextSize()
	if err != nil {
		return nil, nil, err
	} else if size > limit {
		return nil, nil, fmt.Errorf("a message of %d bytes is over the limit of %d", size, limit)
	}
	if release = func() {}; size > smallFrame {
		budget := a.medium
		if size > mediumFrame {
			budget = a.large
		}
		if err := budget.Acquire(ctx, int64(size)); err != nil {
			return nil, nil, err
		}
		release = func() { budget.Release(int64(size)) }
	}
	up = new(wire.Up)
	noted := time.Now()
	err = conn.RecvSteadily(up, timeout, func() {
		if time.Since(noted) >= arrivingEvery {
			noted = time.Now()
			arriving()
		}
	})
	if err != nil {
		release()
	}
	return up, release, err
}

func (a *admission) check(checker intake.Checker, up *wire.Up) intake.Message {
	if count := up.Batch.GetCount(); count > 0 {
		slots := a.smallBatches
		if count >= largeBatch {
			slots = a.largeBatches
		}
		slots <- struct{}{}
		defer func() { <-slots }()
	}
	return checker.Check(up)
}
