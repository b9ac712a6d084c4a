package biller

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// cutOff is a cell that cannot be reached until a function returns.
type cutOff struct {
	*fakeCell
	until func()
}

func (c cutOff) each(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	c.until()
	return c.fakeCell.each(ctx, options, visit)
}

// Retention follows the biller that commits, and not its standby.
func TestStandbyThatRetentionHasPassedGoesOnFromItsRivalsCommit(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config := steady(), tempDB(t)
	h.Cells, h.Journals = 1, h.Journals[:1]
	billEachWindow(t, h, config, minute(60))
	c, db := cellsOf(h, 1)[0], openDB(t, config.DB)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	standby := config
	standby.OnClosed = func(_, end event.Time) {
		if end == h.End {
			cancel()
		}
	}
	err := run(ctx, standby, []source{cutOff{c, sync.OnceFunc(func() {
		if err := billUntil(ctx, config, cut(cellsOf(h, 1), minute(8*60)), minute(7*60)); err != nil {
			t.Error(err)
		}
		c.dropped = testkit.Must(db.Load(ctx)).Saved().Checkpoint.Cursors[0].Index
	})}})
	// It starts at an expired cursor, and then at its rival's. It may try the oldest event in between.
	resumed := slices.ContainsFunc(c.starts, func(from cell.Cursor) bool { return from.Index == c.dropped })
	if ctx.Err() == nil || c.starts[0].Index >= c.dropped || !resumed {
		t.Fatal(err, c.starts)
	}
	checkBills(t, config.DB, h, billingtest.Start)
}
