package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// At most rationSlots queries use the loop at once. After a costly one, its slot rests for restFactor
	// times that cost, so all of them together take under a quarter of the loop's time.
	rationSlots, restFactor = 4, 16
	// A query that takes less than cheapQuery needs no rest. A longer rest than longestRest would mostly repay a pause of the process.
	cheapQuery, longestRest = 200 * time.Microsecond, 250 * time.Millisecond
)

// ration limits the share of the loop that goes to queries which explain a stall. Their cost grows with the number of
// hosts that are behind, and callers ask most often just then, so they could keep those hosts from catching up.
type ration chan struct{}

func newRation() ration { return make(ration, rationSlots) }

// do waits for a slot, and then calls query, which returns how long it used the loop.
func (r ration) do(ctx context.Context, query func() time.Duration) error {
	select {
	case r <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if cost := query(); cost < cheapQuery {
		<-r
	} else {
		time.AfterFunc(min(restFactor*cost, longestRest), func() { <-r })
	}
	return nil
}

// onLoopRationed is onLoop for a query that explains a stall.
func onLoopRationed[T any](ctx context.Context, s *server, f func(clock.Now) (T, error)) (result T, failure error) {
	err := s.ration.do(ctx, func() time.Duration {
		var cost atomic.Int64 // f can outlast a call that is cancelled
		result, failure = onLoop(ctx, s, func(now clock.Now) (T, error) {
			defer func(began time.Time) { cost.Store(int64(time.Since(began))) }(time.Now())
			return f(now)
		})
		return time.Duration(cost.Load())
	})
	if err != nil {
		return result, err
	}
	return result, failure
}
