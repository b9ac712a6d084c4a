package usage

import (
	"errors"
	"math/big"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// view is a tenant's open windows at one moment. Requests share it, and do not change it.
type view struct {
	closedThrough, asOf event.Time
	rows                []openRow // in order

	freshAt      time.Time // when asOf was the present
	isLarge      bool      // whether the tenant is costly to preview
	isRefreshing bool      // whether a later view has been asked for; the desk's lock covers it
}

type openRow struct {
	billing.Row
	lacksLines bool // because the view would have too many
}

// previewWithRetries is preview. That can fail when the biller drops a scratch file or merges its archive meanwhile.
func previewWithRetries(biller core.Previewer, tenants []string, readThrough event.Time, workers int) (views map[string]*view, err error) {
	const tries = 3
	for range tries {
		if views, err = preview(biller, tenants, readThrough, workers); err == nil || errors.Is(err, core.ErrUnread) {
			break
		}
	}
	return views, err
}

// preview returns a view of each of some tenants.
func preview(biller core.Previewer, tenants []string, readThrough event.Time, workers int) (map[string]*view, error) {
	// A large biller answers from its totals alone if those are this recent, which costs far less.
	const largeBillerBytes, recent = 16 << 20, 1200 * time.Millisecond
	const mostLines = 10 * bills.MaxUsageLines // of a view, in all its windows
	views, lines, window := map[string]*view{}, map[string]int{}, biller.WindowLength()
	for _, tenant := range tenants {
		views[tenant] = new(view)
	}
	began, now := time.Now(), max(biller.Shown()+1, readThrough)
	q := billing.Question{Wanted: biller.Wanted(tenants), Until: now, Windows: mostOpenWindows, Workers: workers}
	if biller.BookBytes() > largeBillerBytes {
		q.Enough = now.Add(-recent)
	}
	q.Visit = func(start event.Time, line *billing.Line) (err error) {
		v := views[line.Tenant]
		lines[line.Tenant] += line.Lines.Len()
		row := openRow{lacksLines: line.Lines.Len() > bills.MaxUsageLines || lines[line.Tenant] > mostLines}
		if row.lacksLines {
			row.Row = line.Row(start, start.Add(window))
		} else if row.Row, err = line.RowWithLines(start, start.Add(window)); row.Lines == nil {
			row.Lines = []billing.RowLine{row.Whole()}
		}
		v.rows = append(v.rows, row)
		return err
	}
	answer, err := biller.Preview(q)
	if err != nil {
		return nil, err
	}
	for tenant, v := range views {
		v.closedThrough = answer.Closed.Of(tenant)
		v.asOf = max(answer.Charged.Of(tenant), v.closedThrough)
		v.freshAt = began.Add(-min(max(now.Sub(v.asOf), 0), recent))
		slices.SortFunc(v.rows, func(a, b openRow) int { return int(a.Start - b.Start) })
		v.isLarge = slices.ContainsFunc(v.rows, func(row openRow) bool { return row.isLarge(v.asOf) })
	}
	return views, nil
}

// mostOpenWindows is how many windows a view reaches beyond the watermark.
const mostOpenWindows = 2048

// isLarge reports whether a row has so many lines, or has had so many sandboxes running, that it takes milliseconds to preview.
func (r *openRow) isLarge(asOf event.Time) bool {
	const many = 2000
	elapsed := int64(min(r.End, asOf) - r.Start)
	return r.lacksLines || len(r.Lines) > many || r.RunningUS.Cmp(big.NewInt(many*elapsed)) > 0
}
