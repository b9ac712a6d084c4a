package biller

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/sqlitefile"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// patience is how long a request to the database may go without progress, at first. It doubles when that is too short.
const patience = time.Minute

// ask makes a request of the database until it gets an answer, or ctx ends.
func (b *biller) ask(ctx context.Context, request func(context.Context) error) error {
	return b.askWhile(ctx, request, func(err error) bool {
		return !errors.Is(err, billing.ErrBadState) && !errors.Is(err, sqlitefile.ErrReplaced) && !errors.Is(err, billdb.ErrOvertaken) &&
			!errors.Is(err, lines.ErrScratch)
	})
}

// askWhile makes a request again for as long as its error may pass. Each try has a limit: a connection
// that has died without closing would otherwise hold up billing until the kernel gave up on it, or for
// ever behind a proxy.
func (b *biller) askWhile(ctx context.Context, request func(context.Context) error, mayPass func(error) bool) error {
	const firstPause, longestPause = 20 * time.Millisecond, time.Second
	for pause, limit := firstPause, b.patience; ; pause = min(2*pause, longestPause) {
		late, err := tryWithin(ctx, limit, request)
		if err == nil || ctx.Err() != nil || !late && !mayPass(err) {
			return err
		}
		if b.failedAt.Store(time.Now().UnixNano()); late {
			limit *= 2 // with no end, as an upgrade is one request
		}
		if late || pause == firstPause || pause == longestPause {
			b.Log.Warn("the billing database has failed; trying again", "error", err)
		}
		clock.Sleep(ctx, pause)
	}
}

// tryWithin makes a request, and ends it once it has made no progress for some time.
func tryWithin(ctx context.Context, limit time.Duration, request func(context.Context) error) (late bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	t := tryTimer{time.AfterFunc(limit, func() { cancel(context.DeadlineExceeded) }), limit}
	defer t.Stop()
	err = request(context.WithValue(ctx, tryTimer{}, t))
	if late = ctx.Err() != nil; late && errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	return late, err
}

// tryTimer ends a try. Its zero value is its key in the try's context.
type tryTimer struct {
	*time.Timer
	limit time.Duration
}

// timerOf takes the context that ask gives to a request.
func timerOf(try context.Context) tryTimer { return try.Value(tryTimer{}).(tryTimer) }

// restart notes progress.
func (t tryTimer) restart() { t.Reset(t.limit) }

// untimed stops a try's timer for a wait on other requests, which have their own. It passes nil on.
func untimed(wait func(try context.Context) error) func(context.Context) error {
	if wait == nil {
		return nil
	}
	return func(try context.Context) error {
		timerOf(try).Stop()
		defer timerOf(try).restart()
		return wait(try)
	}
}

// query is ask for a request with a result.
func query[T any](ctx context.Context, b *biller, request func(context.Context) (T, error)) (result T, err error) {
	err = b.ask(ctx, func(ctx context.Context) (err error) {
		result, err = request(ctx)
		return err
	})
	return result, err
}

// open opens the database. What may be a mistake in its settings is not tried again.
func (b *biller) open(ctx context.Context) error {
	return b.askWhile(ctx, func(ctx context.Context) (err error) {
		if b.db, err = billdb.Open(ctx, b.DB); err != nil {
			return err
		}
		if place, created := b.db.Created(); created {
			b.Log.Info("made a new billing database, which bills from the start of each cell's log", "database", place)
		}
		return nil
	}, dbconn.Interrupted)
}

// watermarks returns those of the cells that answer soon.
func (b *biller) watermarks(ctx context.Context) (all []cell.Watermark) {
	const soon = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, soon)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for slot, s := range b.sources {
		if b.pin.Cells[slot].Dropped() {
			continue
		}
		asking.Go(func() {
			if w, err := s.Watermark(ctx); err == nil {
				mu.Lock()
				defer mu.Unlock()
				all = append(all, w)
			}
		})
	}
	asking.Wait()
	return all
}
