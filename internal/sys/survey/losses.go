package survey

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
)

// mostLookups limits the requests for losses. Hosts that were lost together share one.
const mostLookups = 10

// askLosses returns the latest declared losses that the cell retains, newest first. Only manifests give a
// loss's reason and times. A loss begins at its host's last bound, so the windows there are asked for.
func askLosses(ctx context.Context, client *cellclient.Client) ([]cell.Loss, error) {
	var lost cell.HostPage
	if err := client.Call(ctx, http.MethodGet, "/v1/hosts?state=lost", nil, &lost); err != nil {
		return nil, err
	}
	slices.SortFunc(lost.Hosts, func(a, b cell.Host) int { return cmp.Compare(b.Bound, a.Bound) })
	found, lookups := map[string]cell.Loss{}, 0
	for _, h := range lost.Hosts {
		if _, known := found[h.String()]; known || lookups == mostLookups {
			continue
		}
		lookups++
		var page cell.Windows
		err := client.Call(ctx, http.MethodGet, "/v1/windows?limit=3&from="+h.Bound.String(), nil, &page)
		if err != nil && cell.CodeOf(err) != cell.CursorExpired {
			return nil, err
		}
		for _, m := range page.Windows {
			for _, loss := range m.Losses {
				found[loss.String()] = loss
			}
		}
	}
	var losses []cell.Loss
	for _, h := range lost.Hosts {
		if loss, known := found[h.String()]; known {
			losses = append(losses, loss)
		}
	}
	return losses, nil
}

// AskDrops fills in the drops of up to 1,000 windows from a time on, or from the watermark if the time is Unset.
// It follows an Ask that has succeeded.
func (r *Cell) AskDrops(ctx context.Context, client *cellclient.Client, from event.Time) error {
	if r.Hosts.Dropped == 0 {
		return nil
	}
	var page cell.Windows
	if err := client.Call(ctx, http.MethodGet, "/v1/windows?limit=1000&from="+cmp.Or(from, r.Watermark.Watermark).String(), nil, &page); err != nil {
		return err
	}
	seen := map[cell.Drop]bool{}
	for _, m := range page.Windows {
		for _, drop := range m.Drops {
			if !seen[drop] {
				r.Drops, seen[drop] = append(r.Drops, drop), true
			}
		}
	}
	return nil
}
