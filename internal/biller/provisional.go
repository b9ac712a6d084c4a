package biller

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Provisional bills come at most this often, take at most one part in previewShare of the biller's
// time, and are written at about previewRate bytes a second.
const previewInterval, previewShare, previewRate = time.Second, 20, 12 << 10

// drafting is the stage that previews the open windows of all tenants, for `bills --provisional`.
type drafting struct {
	*pass
	intake  *core.Intake
	book    *billing.Book // only for its size
	drafter *billdb.Drafter
}

// mayDraft reports whether a preview would now delay neither a close nor the reading of a backlog.
func (p *pass) mayDraft() bool { return p.atLeisure.Load() && !p.backlogged.Load() }

// mustDraft reports whether a preview that was due at a time has waited long enough for a biller that is never idle.
func (d *drafting) mustDraft(dueAt time.Time) bool {
	const perShare, longest = time.Second, time.Minute
	return time.Since(dueAt) > min(time.Duration(d.shares())*perShare, longest) && d.unhushed.Load() && !d.backlogged.Load()
}

// shares returns how many a preview would have now.
func (d *drafting) shares() int {
	const bytesPerShare, most = 8 << 20, 256
	return int(min((d.book.Bytes()+d.openBytes.Load())/bytesPerShare+1, most))
}

// run stores the rows itself, so that no window waits for them in the writer.
func (d *drafting) run(ctx context.Context) error {
	if d.awaitsCell() { // the stored rows have that cell's usage, which a preview would lack
		<-ctx.Done()
		return ctx.Err()
	}
	const poll = 100 * time.Millisecond
	var dueAt time.Time
	rest := previewInterval
	counts := false // whether the last rows were a large fleet's, made while the biller was level
	for wasLevel := false; clock.Sleep(ctx, poll); {
		level := d.level.Load()
		// The biller has just caught up, so the last rows' cost does not count. But a large fleet's take
		// seconds, and it catches up after every election in any cell.
		if level && !wasLevel && !counts {
			dueAt = time.Time{}
		}
		wasLevel = level
		if time.Now().Before(dueAt) {
			continue
		}
		drafts, took, err := d.draft(ctx)
		counts = level && d.level.Load() && d.book.Bytes() >= largeBook
		var written int64
		if err == nil {
			written, err = query(ctx, d.biller, func(ctx context.Context) (int64, error) { return d.drafter.Set(ctx, drafts) })
			if err != nil {
				return err
			}
			d.Log.Debug("stored provisional rows", "bytes", written)
		} else if errors.Is(err, core.ErrUnread) {
			continue
		} else if ctx.Err() == nil {
			d.Log.Warn("cannot make provisional rows, and will try again", "error", err)
		}
		rest = restAfter(took, rest)
		dueAt = time.Now().Add(max(rest, time.Duration(written)*time.Second/previewRate))
	}
	return ctx.Err()
}

// restAfter returns how long to rest after a preview. That is at most twice the last rest, since a preview which is
// suddenly slow has more likely waited than worked, as through an outage of the database or a pause of the process.
func restAfter(took, last time.Duration) time.Duration {
	return min(max(previewInterval, previewShare*took), 2*last)
}

// draft previews the tenants in shares, so that it needs little memory and can pause for a close.
func (d *drafting) draft(ctx context.Context) (drafts []billdb.Draft, took time.Duration, err error) {
	const pause = 20 * time.Millisecond
	// A large fleet has short slices, and its rows take minutes to write. So they are read from the lines as the last slice
	// left them, if that is recent enough. That copies no sandbox.
	const lagPerShare = 100 * time.Millisecond
	builders := map[event.Time]*billdb.DraftBuilder{}
	q := billing.Question{Windows: billdb.MaxDrafts, Workers: (runtime.GOMAXPROCS(0) + 3) / 4}
	q.Visit = func(window event.Time, row *billing.Line) error {
		if builders[window] == nil {
			builders[window] = new(billdb.DraftBuilder)
		}
		return builders[window].Add(row)
	}
	dueAt := time.Now()
	var first billing.Answer // of the share that reaches least far
	for share, shares := 0, 1; share < shares; share++ {
		for !d.mayDraft() && !d.mustDraft(dueAt) && clock.Sleep(ctx, pause) {
			if d.backlogged.Load() { // whose windows go first too
				dueAt = time.Now()
			}
		}
		if err := ctx.Err(); err != nil {
			return nil, took, err
		}
		if share == 0 {
			q.Until, shares = d.intake.Shown()+1, d.shares()
		}
		q.Enough = q.Until.Add(-lagPerShare * time.Duration(shares-1))
		began := time.Now()
		q.Wanted = tags.Share(share, shares)
		answer, err := d.intake.Preview(q)
		if err != nil {
			return nil, took, err
		}
		if share == 0 || answer.To < first.To {
			first = answer
		}
		took += time.Since(began)
	}
	for window := max(first.From, event.Time(d.published.Load())); window < first.To; window = window.Add(d.window) {
		drafts = append(drafts, cmp.Or(builders[window], new(billdb.DraftBuilder)).Pack(window))
	}
	return drafts, took, nil
}
