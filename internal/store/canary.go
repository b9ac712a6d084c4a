package store

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A host's message waits for a handshake, the poller, the scheduler, memory, a decoder and the loop before the core hears of it. The core
// cannot see those queues, and would take a long wait in one for the host's silence. So a canary passes through them all.
const (
	canaryEvery = 200 * time.Millisecond
	// canaryLate is the time between two passes from which the replica counts as falling behind.
	canaryLate = time.Second
)

// canary holds the time at which the last pass ended.
type canary struct{ passed atomic.Pointer[time.Time] }

// crowded reports whether hosts are waiting for this replica.
func (c *canary) crowded() bool {
	passed := c.passed.Load()
	return passed == nil || time.Since(*passed) > canaryLate
}

// flyCanary runs until ctx ends.
func (s *server) flyCanary(ctx context.Context) {
	for clock.Sleep(ctx, s.Net.Beat().Until(canaryEvery)) && s.admission.pass(ctx) == nil && s.replica.CallBehindHosts(ctx, func(clock.Now) {}) == nil {
		if !s.Net.HandshakesWaiting() && s.poller.Round() < canaryEvery {
			s.canary.passed.Store(new(time.Now()))
		}
	}
}

// pass waits its turn in each of the queues, and takes nothing.
func (a *admission) pass(ctx context.Context) error {
	for _, budget := range []*semaphore.Weighted{a.medium, a.large, a.slow} {
		if err := budget.Acquire(ctx, 1); err != nil {
			return err
		}
		budget.Release(1)
	}
	for _, slots := range []chan struct{}{a.smallBatches, a.largeBatches} {
		slots <- struct{}{}
		<-slots
	}
	return nil
}
