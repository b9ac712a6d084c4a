package biller

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/reader"
)

// followSince follows cell i from a cursor that has no event with a time of since or later before
// it, or else from its oldest event. A recovered cell refuses the latest cursors, so it tries
// earlier and earlier ones. Each producer's order is the same in the new life, and a book skips
// what it has. Visit learns whether the stream began at a stored cursor.
func (b *biller) followSince(ctx context.Context, i int, since event.Time, host string, visit func(page *reader.Page, stored bool) error) error {
	name := b.pin.Cells[i].Name
	for back := b.window; ; back *= 2 {
		var resume billdb.Resume
		if err := b.ask(ctx, func(ctx context.Context) (err error) { resume, err = b.db.ResumeBy(ctx, since); return err }); err != nil {
			return err
		}
		options, opened := reader.StreamOptions{Host: host, Bare: true, MaxDecoders: b.decoders()}, false
		if i < len(resume.Cursors) {
			options.From = resume.Cursors[i]
		}
		err := b.sources[i].follow(ctx, options, func(page *reader.Page) error { opened = true; return visit(page, !options.From.IsZero()) })
		switch code := cell.CodeOf(err); {
		case code != cell.CursorDiverged && code != cell.CursorExpired:
			return fmt.Errorf("reading cell %q: %w", name, err)
		case opened || options.From.IsZero():
			b.Log.Warn("lost the position in a cell; resuming from the last commit", "cell", name, "error", err)
			return errReread
		case code == cell.CursorExpired:
			b.Log.Warn("a cell no longer retains a stored cursor; reading from its oldest event", "cell", name)
			since = event.Unset
		default:
			b.Log.Warn("a cell was recovered; reading from an earlier cursor", "cell", name)
			since = resume.From.Add(-back)
		}
	}
}

var errRetraced = errors.New("the closed windows have been read")

// retrace reads the closed windows that a book has asked for, each cell's once, for the next pass.
func (b *biller) retrace(ctx context.Context, wanted []*billing.Retrace) error {
	for i := range b.sources {
		byHost, since, until, only := map[string]*billing.Retrace{}, event.MaxTime, event.Unset, ""
		for _, r := range wanted {
			if r.Cell == i {
				byHost[r.Name], since, until, only = r, min(since, r.Since), r.Window, r.Name
			}
		}
		if len(byHost) == 0 {
			continue
		} else if len(byHost) > 1 {
			only = ""
		}
		opened := false
		err := b.followSince(ctx, i, since, only, func(page *reader.Page, stored bool) error {
			defer page.Release()
			// Up to its first window, a database goes without what retention has dropped.
			if !opened && !stored && page.Watermark != event.Unset && !b.upToFirst(until) {
				return fmt.Errorf("window %v stays open: a sandbox's size depends on the order of events from %v on, "+
					"which the cell no longer retains; to go on without them, use a new --db with --from %[1]v", until, since)
			}
			opened = true
			for _, batch := range page.Batches {
				if r := byHost[batch.Host]; r != nil {
					r.Add(batchOf(i, batch))
				}
			}
			if page.Watermark >= until {
				return errRetraced
			}
			return nil
		})
		if !errors.Is(err, errRetraced) {
			return err
		}
	}
	b.retraces = slices.Concat(b.retraces, wanted)
	return nil
}
