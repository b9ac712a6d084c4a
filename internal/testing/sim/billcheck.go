package sim

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

// This file sums up a biller's database once the run has ended.

// span is some closed windows that follow each other.
type span struct{ from, to event.Time }

func (s span) flags() []string {
	if s.from == event.Unset {
		return []string{"--to", s.to.String()}
	}
	return []string{"--from", s.from.String(), "--to", s.to.String()}
}

// readWindows counts the closed windows, and splits them by their events into at most a span for each core.
func (b *bills) readWindows(ctx context.Context) (spans []span, err error) {
	var windows []span
	var events []uint64 // up to the end of each window
	var total uint64
	if b.Workload.AtCutoff() {
		b.Dues = report.NewBillerDues()
	}
	first := b.timeline.Load().Origin.Add(-b.Workload.Backlog.Span)
	err = b.eachRow(ctx, func(w *billRow) {
		if n := len(windows); n > 0 && w.Start < windows[n-1].to {
			b.violations.Addf("P7", "the biller's database has window %s twice", w.Start)
		}
		total += w.Events
		windows, events = append(windows, span{w.Start, w.End}), append(events, total)
		if w.Start < b.BilledUntil && (w.End > first || w.Events > 0) {
			b.Windows++
			b.Listings = append(b.Listings, check.Listing{Start: w.Start, End: w.End, Drops: w.Drops})
			if b.Dues != nil {
				b.Dues.Markers = append(b.Dues.Markers, check.Marker{Start: w.Start, End: w.End, CompleteThrough: w.CompleteThrough, Passed: w.Passed, PassedOmitted: w.PassedOmitted})
			}
		}
	}, "--windows")
	from := event.Unset // the spans leave no gap, so a row that belongs to no window is read too
	share, taken := 1+total/uint64(runtime.GOMAXPROCS(0)), uint64(0)
	for i, w := range windows {
		if events[i]-taken >= share || i == len(windows)-1 {
			spans, from, taken = append(spans, span{from, w.to}), w.to, events[i]
		}
	}
	return spans, err
}

// eachSpan visits the spans side by side, since a large run has tens of millions of rows and lines.
func eachSpan(ctx context.Context, spans []span, visit func(context.Context, span) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range spans {
		group.Go(func() error { return visit(ctx, s) })
	}
	return group.Wait()
}

// readRows adds up the events and the usage that were billed.
func (b *bills) readRows(ctx context.Context, spans []span) error {
	b.Charged = new(truth.Account)
	var timer *rowTimer
	if b.closesByTenant() {
		timer = b.newRowTimer()
	}
	return eachSpan(ctx, spans, func(ctx context.Context, s span) error { return b.readSpan(ctx, s, timer) })
}

func (b *bills) readSpan(ctx context.Context, s span, timer *rowTimer) error {
	accounted := b.Workload.AccountedUntil(b.timeline.Load().Origin)
	var charged truth.Account
	charge := func(row *billRow) {
		if row.Start < accounted {
			charged.ChargeLine(row.Tenant, row.line(), row.usage())
		}
	}
	var billed []check.Window
	var sums check.LineSums
	early, dues := report.NewEarlyRows(), report.NewBillerDues()
	err := b.eachRow(ctx, func(row *billRow) {
		if timer != nil {
			timer.add(early, row)
		}
		if b.Workload.HasLines() {
			sums.Row(row.Start, row.Tenant, row.usage())
		} else {
			charge(row)
		}
		if row.Start < b.BilledUntil {
			billed = countEvents(billed, row)
			dues.Row(row.Start, int64(row.RunningUS))
		}
		if b.sampled(row.Tenant) {
			dues.Rows.Add(row.Tenant, row.End, row.usage())
		}
	}, s.flags()...)
	if err == nil && b.Dues != nil {
		err = b.readAdjustments(ctx, s, accounted, &charged, dues)
	}
	if err == nil && b.Workload.HasLines() {
		err = b.eachRow(ctx, func(line *billRow) {
			sums.Line(line.Start, line.Tenant, line.usage())
			charge(line)
		}, append(s.flags(), "--lines")...)
	}
	if err != nil {
		return err
	}
	sums.Compare(&b.violations)

	b.mu.Lock()
	defer b.mu.Unlock()
	b.Charged.Merge(&charged)
	b.Billed = append(b.Billed, billed...)
	if b.Dues != nil {
		b.Dues.Merge(dues)
	}
	if timer != nil {
		b.Early.Merge(early)
	}
	return nil
}

// countEvents counts a row's events in the last of the windows, or in a new one.
func countEvents(windows []check.Window, row *billRow) []check.Window {
	if n := len(windows); n == 0 || windows[n-1].Start != row.Start {
		windows = append(windows, check.Window{Start: row.Start})
	}
	w := &windows[len(windows)-1]
	w.Events += row.Events
	w.Tenants += row.Events * check.TenantHash(row.Tenant)
	return windows
}
