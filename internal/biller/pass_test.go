package biller

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// cutOff is a cell that cannot be reached until a function returns.
type cutOff struct {
	*fakeCell
	until func()
}

func (c cutOff) follow(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	c.until()
	return c.fakeCell.follow(ctx, options, visit)
}

// Retention follows the biller that commits, and not its standby.
func TestStandbyThatRetentionHasPassedGoesOnFromItsRivalsCommit(t *testing.T) {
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
		c.dropped = testkit.Must(db.Load(ctx)).Cursors[0].Index
	})}})
	if ctx.Err() == nil || len(c.starts) < 3 {
		t.Fatal(err, c.starts)
	}
	checkBills(t, config.DB, h, billingtest.Start)
}

// The book has let go of what a commit archives, so it may not recall until that is done.
func TestRecallWaitsForTheCommitInProgress(t *testing.T) {
	config := tempDB(t)
	db, err := billdb.Open(t.Context(), config.DB)
	testkit.Check(t, err)
	defer func() { _ = db.Close() }()
	config.Memory, config.patience, config.Log = 1, time.Minute, slog.New(slog.DiscardHandler)
	c, err := (&pass{biller: &biller{Config: config, db: db, window: time.Hour, sources: make([]source, 1)}}).load(t.Context())
	testkit.Check(t, err)
	failed := errors.New("the commit failed")
	c.start(func() error { return failed })
	if err := c.book.Recall([]billing.Key{{}}, nil); !errors.Is(err, failed) {
		t.Errorf("recalled without waiting: %v", err)
	}
}
