package biller

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/reader"
)

// errPastCuts is as for core.IsPastCuts.
var errPastCuts = errors.New("the cursor is past a cut")

// readSince reads cell i from a cursor that has no event with a time of since or later before it,
// or else from its oldest event. A recovered cell refuses the latest cursors, so it tries earlier
// and earlier ones. Each producer's order is the same in the new life, and the core skips what it has.
func (b *biller) readSince(ctx context.Context, i int, since event.Time, options reader.StreamOptions, visit func(*reader.Page) error) error {
	name, open := b.pin.Cells[i].Name, since
	options.Bare, options.MaxDecoders = true, b.decoders()
	options.Biller = cell.OwnedName(b.Name, b.owner)
	for back := b.window; ; back *= 2 {
		resume, err := query(ctx, b, func(ctx context.Context) (billdb.Resume, error) { return b.db.ResumeBy(ctx, since) })
		if err != nil {
			return err
		}
		options.From = cell.Cursor{}
		if i < len(resume.Cursors) {
			options.From = resume.Cursors[i]
		}
		if options.From.IsZero() {
			options.Since = event.Unset // it takes what is retained, where a range would be refused
		}
		opened := false
		err = b.sources[i].each(ctx, options, func(page *reader.Page) error {
			if !opened && options.Follow && !options.From.IsZero() && core.IsPastCuts(page, open, b.pin.CloseAt, b.window) {
				page.Release()
				return errPastCuts
			}
			opened = true
			return visit(page)
		})
		switch code := cell.CodeOf(err); {
		case errors.Is(err, errPastCuts):
			since = resume.From.Add(-back)
		case code != cell.CursorDiverged && code != cell.CursorExpired:
			return fmt.Errorf("reading cell %q: %w", name, err)
		case opened || options.From.IsZero():
			return fmt.Errorf("%w: %s: %w", errReread, name, err)
		case code == cell.CursorExpired:
			b.Log.Warn("a cell no longer retains a stored cursor; reading from its oldest event", "cell", name)
			since = event.Unset
		default:
			b.Log.Warn("a cell was recovered; reading from an earlier cursor", "cell", name)
			since = resume.From.Add(-back)
		}
	}
}

// reread is billing.Options.Reread.
func (b *biller) reread(ctx context.Context, i int, since event.Time, filter billing.Filter, visit func(billing.Batch) bool) error {
	if filter.Before != event.Unset {
		b.Log.Info("reading a cell again, for what release 0.1 did not keep; the next window waits", "cell", b.pin.Cells[i].Name, "before", filter.Before)
	} else {
		b.Log.Info("reading some renews again, for an event that came late", "cell", b.pin.Cells[i].Name, "since", since, "host", filter.Host)
	}
	options := reader.StreamOptions{Host: filter.Host, Tenant: filter.Tenant, Sandbox: filter.Sandbox}
	if filter != (billing.Filter{Before: filter.Before}) {
		options.Since = since // it would keep a whole read from being joined
	}
	err := b.readSince(ctx, i, since, options, func(page *reader.Page) error {
		defer page.Release()
		for _, batch := range page.Batches {
			if !visit(core.BatchOf(i, page, batch)) {
				return io.EOF
			}
		}
		if filter.Before != event.Unset && page.Watermark >= filter.Before {
			return io.EOF
		}
		return nil
	})
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
