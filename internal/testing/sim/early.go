package sim

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/proc"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

// This file follows a biller that closes by tenant, as it does in a workload with grants.

func (b *bills) closesByTenant() bool { return b.Workload.Grants && !b.biller.isTally() }

// takePart notes a commit of some tenants' rows. The caller holds b.mu.
func (b *bills) takePart(part actor.Part) {
	var before event.Time
	if n := len(b.parts); n > 0 {
		before = b.parts[n-1].Through
	}
	b.parts = append(b.parts, part)
	end := part.Through.Sub(b.timeline.Load().Origin)
	if b.NarrateWindows && part.Through > before && end > 0 && end <= b.Workload.Duration {
		start := part.Through.Add(-b.Workload.Window).Std().Format(time.TimeOnly)
		b.narrate("billed the window %s, %.1f s after its end, for all tenants%s", start, part.At.Sub(part.Through).Seconds(), allBut(part.Held))
	}
}

// restOf says whom a whole window's commit was for, if it had parts.
func (b *bills) restOf(end event.Time) string {
	if n := len(b.parts); n > 0 && b.parts[n-1].Through >= end {
		return ", for the tenants that had waited"
	}
	return ""
}

func allBut(tenants map[string]event.Time) string {
	const most = 2
	names := slices.Sorted(maps.Keys(tenants))
	if len(names) > most {
		return fmt.Sprintf(" but %s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	if len(names) == 0 {
		return ""
	}
	return " but " + strings.Join(names, ", ")
}

// rowTimer finds when each row was committed, from what the biller said as it ran.
type rowTimer struct {
	*bills
	origin event.Time
	whole  map[time.Duration]time.Duration // by the window's end
}

func (b *bills) newRowTimer() *rowTimer {
	b.Early = report.NewEarlyRows()
	t := &rowTimer{bills: b, origin: b.timeline.Load().Origin, whole: map[time.Duration]time.Duration{}}
	for _, c := range b.Closes {
		t.whole[c.End] = c.At
	}
	return t
}

// add counts a row of a window that ends during live load. Its tenant is free unless the first part
// of that window left it out.
func (t *rowTimer) add(rows *report.EarlyRows, row *billRow) {
	end := row.End.Sub(t.origin)
	if end <= 0 || end > t.Workload.Duration {
		return
	}
	at, closed := t.whole[end]
	if !closed { // the biller was killed between the commit and its note
		at = t.elapsed()
	}
	free := true
	for _, part := range t.parts {
		if part.Through < row.End || part.At.Sub(t.origin) > at {
			continue
		}
		if part.Of(row.Tenant) >= row.End {
			at = part.At.Sub(t.origin)
			break
		}
		free = false
	}
	rows.Add(at-end, max(int64(row.RunningUS), 0), free)
	if t.Workload.RebootsHostsAt(end) {
		rows.AddInReboot(at-end, free)
	}
}

// compareWithWholeWindows has a second biller, which closes only whole windows, bill the run again.
func (b *bills) compareWithWholeWindows(ctx context.Context, spans []span) error {
	db := filepath.Join(b.biller.spec.SafeDir, "whole-windows.db")
	if err := b.billAgain(ctx, db); err != nil {
		return err
	}
	return eachSpan(ctx, spans, func(ctx context.Context, s span) error {
		if s.from >= b.BilledUntil {
			return nil
		}
		return b.compareRows(ctx, db, span{s.from, min(s.to, b.BilledUntil)})
	})
}

// compareRows checks the biller's rows in a span against those in db.
func (b *bills) compareRows(ctx context.Context, db string, s span) error {
	const first = 3 // differences to report
	type amounts struct {
		End    event.Time
		Events uint64
		Names  int // of values and sizes, which counts also those that are zero
		Usage  truth.Usage
	}
	amountsOf := func(row *billRow) amounts {
		return amounts{row.End, row.Events, len(row.Values) + len(row.SizesUS), row.usage()}
	}
	type key struct {
		start  event.Time
		tenant string
	}
	whole, differences := map[key]amounts{}, 0
	differ := func(k key, byTenant, want any) {
		if differences++; differences <= first {
			b.violations.Addf("P10", "window %s of %s was closed by tenant with %+v, and the whole window gives %+v", k.start, k.tenant, byTenant, want)
		}
	}
	err := b.eachRowOf(ctx, db, func(row *billRow) { whole[key{row.Start, row.Tenant}] = amountsOf(row) }, s.flags()...)
	if err != nil {
		return err
	}
	err = b.eachRow(ctx, func(row *billRow) {
		k := key{row.Start, row.Tenant}
		got := amountsOf(row)
		if want, found := whole[k]; !found {
			differ(k, got, "no such row, or only one")
		} else if got != want {
			differ(k, got, want)
		}
		delete(whole, k)
	}, s.flags()...)
	if err != nil {
		return err
	}
	for k, want := range whole {
		differ(k, "no row", want)
	}
	return nil
}

// billAgain runs a plain `tally` on a new database until that has closed all that the biller has.
func (b *bills) billAgain(ctx context.Context, db string) error {
	running, stop := context.WithCancel(ctx)
	defer stop()
	args := []string{"tally", "--db", db, "--second-db", "--allow-volatile", "--memory", fmt.Sprint(b.Workload.BillerGiB, "GiB"), b.securityFlag(operator)}
	for _, cell := range b.Workload.CellsOf(b.biller.spec.Biller) {
		args = append(args, "--store", actor.Target(b.layout.cells, cell).String())
	}
	cmd := proc.Command(running, b.Binary, args...)
	if err := cmd.Start(); err != nil {
		return err
	}
	err := retry(ctx, b.rereadPatience(), "billing the whole windows again", func(ctx context.Context) error {
		return b.eachRowOf(ctx, db, func(*billRow) {}, "--windows", "--to", b.BilledUntil.String())
	})
	stop()
	_ = cmd.Wait() // it was killed
	return err
}
