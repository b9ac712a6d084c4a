package reader

import (
	"context"
	"iter"
	"net/url"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Windows yields, in order, the manifest of each window that has events, losses or drops and overlaps the
// times from from up to to. Those that are not Sealed come last. A Resealed one is yielded like any other.
//
// If from is event.Unset, it begins with the oldest window whose seal is retained; if retention has
// dropped the seal of from's window, it fails with cell.CursorExpired. An Unset to is no limit.
func (c *Client) Windows(ctx context.Context, from, to event.Time) iter.Seq2[cell.Manifest, error] {
	return func(yield func(cell.Manifest, error) bool) {
		for next, more := from, true; more; {
			page, err := c.WindowsPage(ctx, next, to)
			if err != nil {
				yield(cell.Manifest{}, err)
				return
			}
			for _, m := range page.Windows {
				if !yield(m, nil) {
					return
				}
			}
			next, more = page.Next, page.More(to)
		}
	}
}

// WindowsPage is one request of Windows, for a caller that wants the watermark or a time limit on each.
func (c *Client) WindowsPage(ctx context.Context, from, to event.Time) (cell.Windows, error) {
	query := url.Values{"limit": {"10000"}}
	if from != event.Unset {
		query.Set("from", from.String())
	}
	if to != event.Unset {
		query.Set("to", to.String())
	}
	return get[cell.Windows](ctx, c, "/v1/windows?"+query.Encode())
}

// FirstCursor returns a cursor that has no event with a time from from up to to before it. It is
// zero if their windows are all empty so far. It fails as Windows does and, if giveUp is set, when
// no replica has answered for so long.
func (c *Client) FirstCursor(ctx context.Context, from, to event.Time, giveUp time.Duration) (first cell.Cursor, err error) {
	for {
		asking, cancel := ctx, func() {}
		if giveUp > 0 {
			asking, cancel = context.WithTimeout(ctx, giveUp)
		}
		page, err := c.WindowsPage(asking, from, to)
		if cancel(); err != nil {
			return cell.Cursor{}, err
		}
		first = page.FirstCursor(first)
		if from = page.Next; !page.More(to) {
			return first, nil
		}
	}
}
