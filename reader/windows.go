package reader

import (
	"context"
	"iter"
	"net/url"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Windows yields, in order, the manifest of each window that has events or losses and overlaps the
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
			next, more = page.Next, page.Next != event.Unset && (to == event.Unset || page.Next < to)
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
