package store

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// A message over smallFrame waits, unread, for room in a budget, which it holds until the loop has it. So connections
// cannot add up to more. A message on a thin link holds its room for long, and must keep no healthy host waiting. So hosts
// with a backlog have the slow budget to themselves, and any other message moves there if it is slow to arrive.
const (
	smallFrame, mediumFrame, largeFrame = link.ParkedBytes, 256 << 10, block.MaxBytes + 8<<10
	// A hello outlives its share of the budget, so it is kept smaller.
	helloFrame                            = 2 << 20
	mediumBudget, largeBudget, slowBudget = 32 << 20, 96 << 20, 96 << 20
	// A batch with this many events is checked on half the cores at most, so that the loop and
	// live batches always find one free.
	largeBatch = 4096

	arrivingEvery = 500 * time.Millisecond
)

// admission limits the memory that hosts' messages take on their way to the loop.
type admission struct {
	medium, large, slow *semaphore.Weighted
	// A slot for each block being decoded, since even a short one can unfold to block.MaxBytes.
	smallBatches, largeBatches chan struct{}
}

func newAdmission() *admission {
	return &admission{
		medium: semaphore.NewWeighted(mediumBudget), large: semaphore.NewWeighted(largeBudget), slow: semaphore.NewWeighted(slowBudget),
		smallBatches: make(chan struct{}, min(cores, 8)), largeBatches: make(chan struct{}, max(1, cores/2)),
	}
}

// messages is the receiving half of a link.Conn.
type messages interface {
	ReadWithin(time.Duration) error
	NextSize() (int, error)
	RecvSteadily(m proto.Message, idle time.Duration, arrived func()) error
}

// receive reads a message of at most limit bytes. Unless it fails, the caller must call release.
// timeout limits each pause, and not the whole. While a message is slow to arrive, arriving is
// called every arrivingEvery. backlog says that the sender has reported one.
func (a *admission) receive(ctx context.Context, conn messages, limit int, timeout time.Duration, backlog bool, arriving func()) (up *wire.Up, release func(), err error) {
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
		if release, err = a.reserve(ctx, int64(size), backlog); err != nil {
			return nil, nil, err
		}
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

// reserve waits for room for a message.
func (a *admission) reserve(ctx context.Context, size int64, backlog bool) (release func(), err error) {
	if backlog {
		return func() { a.slow.Release(size) }, a.slow.Acquire(ctx, size)
	}
	budget := a.medium
	if size > mediumFrame {
		budget = a.large
	}
	if err := budget.Acquire(ctx, size); err != nil {
		return nil, err
	}
	settled := make(chan struct{})
	move := time.AfterFunc(arrivingEvery, func() {
		if a.slow.TryAcquire(size) {
			budget.Release(size)
			budget = a.slow
		}
		close(settled)
	})
	return func() {
		if !move.Stop() {
			<-settled
		}
		budget.Release(size)
	}, nil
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
