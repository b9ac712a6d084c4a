package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
	"github.com/larchpoint/plimsoll/reader"
)

// This file gathers the evidence about a biller that closes at the cutoff. Package check judges it.

// sampled reports whether a tenant's rows are checked one by one.
func (r *run) sampled(tenant string) bool {
	return r.Workload.AtCutoff() && (r.sample == nil || r.sample[tenant])
}

// proveTime vouches for the clocks after their jump over a backlog. A cell passes no host by a time that is unproven.
func (o *observer) proveTime(ctx context.Context) error {
	if !o.Workload.AtCutoff() || o.Workload.Backlog.Hosts == 0 {
		return nil
	}
	if err := o.awaitElapsed(ctx, leastSettle-o.settle()); err != nil {
		return err
	}
	return o.command(ctx, o.patience(), o.cell, "cell", "accept-clocks")
}

// keepSampled keeps a batch's events of the sampled tenants.
func (e *evidence) keepSampled(b reader.Batch) {
	if !e.Workload.AtCutoff() || !slices.ContainsFunc(b.Shapes, func(s event.Shape) bool { return e.sampled(s.Tenant) }) {
		return
	}
	for i, landed := range b.All() {
		if e.sampled(landed.Tenant) {
			e.due = append(e.due, truth.Due{Landed: truth.NewLanded(e.cell, b.Producer, b.FirstSeq+event.Seq(i), landed), At: max(landed.Time, b.Cutoff)})
		}
	}
}

// dueRows is called once the observer has passed the last event.
func (o *observer) dueRows() *report.CellDues {
	w := o.Workload
	dues := &report.CellDues{Dues: o.cuts.Dues()}
	dues.RowsUntil = dues.Cutoff.Window(w.Window).Add(3 * w.Window) // the biller may close a few more
	o.evidence.mu.Lock()
	defer o.evidence.mu.Unlock()
	if w.SharesSandboxes() {
		dues.Shared = o.evidence.due
	} else {
		dues.Rows = truth.RowsByRules(o.evidence.due, w.Window, dues.RowsUntil)
	}
	return dues
}

// proofOf tells whom a window was closed without, and how far the bills are then proven.
func (b *bills) proofOf(c actor.Closed) (story string) {
	if !b.Workload.AtCutoff() {
		return ""
	}
	if c.Passed > 0 {
		story += ", without " + c.FirstPassed
	}
	if c.Passed > 1 {
		story += fmt.Sprintf(" and %d more", c.Passed-1)
	}
	if c.Adjustments > 0 {
		story += fmt.Sprintf(", with %d adjustments", c.Adjustments)
	}
	if c.CompleteThrough != event.Unset && c.CompleteThrough < c.End {
		return story + "; proven only before " + c.CompleteThrough.Std().Format(time.TimeOnly)
	}
	return story + "; proven"
}

// awaitNextWindow keeps a machine's hosts running for the window that proves the run's last, if that may have closed without some of them.
func (r *run) awaitNextWindow(ctx context.Context, final event.Time) error {
	w, now := r.Workload, r.timeline.Load().True()
	if !w.AtCutoff() || now.Sub(final) < time.Second || !w.AwaitsLastWindow() {
		return nil
	}
	return r.awaitFinal(ctx, now.Add(w.ClockSkew).Window(w.Window).Add(w.Window))
}

// awaitComplete moves BilledUntil on to the end of the first window that is complete through it.
func (b *bills) awaitComplete(ctx context.Context) error {
	until := b.BilledUntil
	if !b.Workload.AtCutoff() || until <= b.timeline.Load().Origin.Add(-b.Workload.Backlog.Span) {
		return nil
	}
	return retry(ctx, b.patience(), fmt.Sprint("a window that is complete through ", until), func(ctx context.Context) error {
		var found event.Time
		err := b.eachRow(ctx, func(w *billRow) {
			if found == event.Unset && w.CompleteThrough >= until {
				found = w.End
			}
		}, "--windows", "--from", until.Add(-b.Workload.Window).String())
		b.Unproven = found == event.Unset
		if err == nil && b.Unproven && b.Workload.AwaitsLastWindow() {
			err = errors.New("there is none yet")
		}
		b.BilledUntil = max(until, found)
		return err
	})
}

// readAdjustments sums a span's adjustments. Those that later rows make to the windows before accounted are charged too.
func (b *bills) readAdjustments(ctx context.Context, s span, accounted event.Time, charged *truth.Account, sums *report.BillerDues) error {
	flags := append(s.flags(), "--adjustments")
	if b.Workload.HasLines() {
		flags = append(flags, "--lines")
	}
	return b.eachRow(ctx, func(a *billRow) {
		if a.Start >= b.BilledUntil {
			return
		}
		if a.Start >= accounted && a.For < accounted {
			charged.ChargeLine(a.Tenant, a.line(), a.usage())
		}
		sums.Adjust(a.Start, a.For, int64(a.RunningUS))
	}, flags...)
}
