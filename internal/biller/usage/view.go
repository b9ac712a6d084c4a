package usage

import (
	"errors"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/sums"
)

// view is a tenant's open windows at one moment. Requests share it, and do not change it.
type view struct {
	closedThrough, asOf event.Time
	rows                []openRow // in order
	lines               int       // in all the rows

	freshAt      time.Time // when asOf was the present
	madeAt       time.Time
	sandboxes    int  // about how many the tenant has, which says what a preview costs
	isRefreshing bool // whether a later view has been asked for; the desk's lock covers it
}

type openRow struct {
	start event.Time
	*sums.Total
}

// batch is the tenants of one preview.
type batch struct {
	tenants         []string
	present         event.Time
	queuedSandboxes int // of the large tenants in the batch, and of those that wait behind it
}

// previewWithRetries is preview. That can fail when the biller drops a scratch file or merges its archive meanwhile.
func (b *batch) previewWithRetries(biller core.Previewer) (views map[string]*view, err error) {
	const tries = 3
	if b.present == event.Unset {
		return nil, core.ErrUnread
	}
	for range tries {
		if views, err = b.preview(biller); err == nil || errors.Is(err, core.ErrUnread) {
			break
		}
	}
	return views, err
}

// preview returns a view of each of some tenants.
func (b *batch) preview(biller core.Previewer) (map[string]*view, error) {
	const mostLines = 10 * bills.MaxUsageLines // of a view, in all its windows
	views, window := map[string]*view{}, biller.WindowLength()
	for _, tenant := range b.tenants {
		views[tenant] = new(view)
	}
	began, now := time.Now(), b.present+1
	q := billing.Question{Wanted: biller.Wanted(b.tenants), Until: now, Windows: mostOpenWindows, Workers: (runtime.GOMAXPROCS(0) + 3) / 4}
	recent := b.allowedAge(biller.BookBytes())
	if recent > 0 {
		q.Enough = now.Add(-recent)
	}
	q.Visit = func(start event.Time, line *billing.Line) error {
		v, total := views[line.Tenant], &sums.Total{MostLines: bills.MaxUsageLines}
		v.rows = append(v.rows, openRow{start, total})
		total.AddRow(line, line.Lines.Len() > 0)
		if v.lines += line.Lines.Len(); v.lines > mostLines || line.Lines.Len() > total.MostLines {
			total.OmitLines()
			return nil
		}
		return new(lines.Reader).Each(line.Lines, func(l *lines.Line) error {
			total.AddLine(l)
			return nil
		})
	}
	answer, err := biller.Preview(q)
	if err != nil {
		return nil, err
	}
	for tenant, v := range views {
		v.closedThrough = answer.Closed.Of(tenant)
		v.asOf = max(answer.Charged.Of(tenant), v.closedThrough)
		v.madeAt, v.freshAt = time.Now(), began.Add(-min(max(now.Sub(v.asOf), 0), recent))
		slices.SortFunc(v.rows, func(a, b openRow) int { return int(a.start - b.start) })
		v.sandboxes = max(v.meanRunning(window), v.lines)
	}
	return views, nil
}

// mostOpenWindows is how many windows a view reaches beyond the watermark.
const mostOpenWindows = 2048

// allowedAge returns how old the biller's totals may be to serve as they are, or 0 if they never do. That saves copying and
// billing the sandboxes. So it grows with their number: previews must not take the cores from a biller that is falling behind.
func (b *batch) allowedAge(bookBytes int64) time.Duration {
	const smallBook, usual, perSandbox = 16 << 20, 1800 * time.Millisecond, 2 * time.Microsecond
	if bookBytes < smallBook {
		return 0
	}
	return usual + time.Duration(b.queuedSandboxes)*perSandbox
}

// meanRunning returns how many sandboxes have run at once on average, in the view's busiest window.
func (v *view) meanRunning(window time.Duration) int {
	most := 0.0
	for i := range v.rows {
		row := &v.rows[i]
		micros, _ := row.Whole().RunningUS.Float64()
		most = max(most, micros/float64(max(min(row.start.Add(window), v.asOf)-row.start, 1)))
	}
	return int(min(most, math.MaxInt32))
}
