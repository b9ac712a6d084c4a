package store

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBug1141PollersOfAStalledCellLeaveMostOfTheLoopFree(t *testing.T) {
	const pollers, span = 35, 10 * time.Second
	shareOfLoop := func(cost time.Duration) (share float64) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), span)
			defer cancel()
			r, loop := newRation(), make(chan struct{}, 1)
			var used atomic.Int64
			query := func() time.Duration {
				loop <- struct{}{}
				time.Sleep(cost)
				<-loop
				used.Add(int64(cost))
				return cost
			}
			var polling sync.WaitGroup
			for range pollers {
				polling.Go(func() {
					for ctx.Err() == nil {
						_ = r.do(ctx, query) // fails only once ctx has ended
					}
				})
			}
			polling.Wait()
			share = float64(used.Load()) / float64(span)
		})
		return share
	}
	if share := shareOfLoop(5 * time.Millisecond); share < 0.1 || share > 0.25 {
		t.Errorf("costly queries took %.0f%% of the loop", 100*share)
	}
	if share := shareOfLoop(cheapQuery / 2); share < 0.99 {
		t.Errorf("cheap queries were held to %.0f%% of the loop", 100*share)
	}
}
