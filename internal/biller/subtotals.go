package biller

import (
	"cmp"
	"context"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// makeSubtotals sums each day once it has closed, so that a month is quick to read. Only the leading biller does,
// on a quarter of one core, and not while a window's end is near or a backlog is being read. No bill depends on it.
func (p *pass) makeSubtotals(ctx context.Context) {
	const restPerWork, longestRest, poll = 3, time.Second, 100 * time.Millisecond
	mayWork := func() bool { return p.unhushed.Load() && !p.backlogged.Load() }
	for done := event.Unset; clock.Sleep(ctx, cmp.Or(p.subtotalsEvery, time.Minute)); {
		today, began := event.Time(p.published.Load()).Window(billdb.Day), time.Now()
		if today == done {
			continue
		}
		for !mayWork() && clock.Sleep(ctx, poll) {
		}
		worked := time.Now()
		made, err := p.db.MakeSubtotals(ctx, func() {
			for rest := min(restPerWork*time.Since(worked), longestRest); clock.Sleep(ctx, rest) && !mayWork(); rest = poll {
			}
			worked = time.Now()
		})
		switch {
		case err != nil && ctx.Err() == nil:
			p.Log.Warn("cannot store the subtotals of a day, and will try again; sums are slower meanwhile", "error", err)
		case err == nil:
			if done = today; made > 0 {
				p.Log.Info("stored the subtotals of closed days", "through", today, "count", made, "took", time.Since(began))
			}
		}
	}
}
