package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/reader"
)

// audit compares an exposed host's receipts, one by one, with what landed for it.
type audit struct {
	*run
	host   workload.Host
	dir    string
	spool  check.Spool
	cursor cell.Cursor
	lease  *lease

	saved, destroyed uint64
}

func (a *audit) start(ctx context.Context) (err error) {
	if err = os.MkdirAll(a.dir, 0o700); err == nil {
		a.spool.Receipts, err = check.OpenReceipts(filepath.Join(a.dir, a.host.Name+".landed"))
	}
	if err == nil {
		a.lease = a.newLease(ctx, a.host.Cell, fmt.Sprint("audit-", a.host.Index), a.catchUp)
	}
	return err
}

// catchUp spools what has landed for the host since the last call.
func (a *audit) catchUp(ctx context.Context) (cell.Cursor, error) {
	stream := a.clients[a.host.Cell].Stream(ctx, reader.StreamOptions{From: a.cursor, Host: a.host.Name, GiveUp: basePatience})
	err := stream.Each(ctx, func(page *reader.Page) error {
		for _, b := range page.Batches {
			if err := a.spool.Batch(b.FirstSeq, b.Columns); err != nil {
				return err
			}
		}
		a.cursor = page.Cursor
		return nil
	})
	return a.cursor, err
}

func (a *audit) finish(ctx context.Context) error {
	a.lease.pause()
	defer a.spool.Close()
	if _, err := a.catchUp(ctx); err != nil {
		return fmt.Errorf("reading the events of %s: %w", a.host.Name, err)
	}
	receipts, err := check.OpenReceipts(actor.ReceiptsPath(a.dir, a.host.Name))
	if err != nil {
		return err
	}
	a.saved, a.destroyed = check.Audit(&a.violations, a.host.Name, receipts, a.spool.Receipts)
	return errors.Join(receipts.Close(), a.lease.release(ctx))
}

// fillHosts records what this machine's hosts were offered and saved.
func (r *run) fillHosts(record *report.Record) error {
	record.Trails, record.Append, record.Landed = map[string]check.Trail{}, report.NewHistogram(), report.NewHistogram()
	var hosts []workload.Host
	for _, p := range r.groups {
		hosts = append(hosts, p.spec.Hosts...)
		for _, load := range p.loads {
			record.Append.Merge(load.Append)
			record.Landed.Merge(load.Landed)
			record.Backlog += load.Backlog
			record.WorstHostLanded = max(record.WorstHostLanded, load.WorstHostLanded)
			for host, trail := range load.Saved {
				record.Trails[host], record.Saved = trail, record.Saved+trail.Events
			}
		}
	}
	for _, a := range r.audits {
		record.Trails[a.host.Name] = a.spool.Trail
		record.Saved, record.Destroyed = record.Saved+a.saved, record.Destroyed+a.destroyed
	}
	sources, err := traffic.Sources(r.Workload, hosts)
	record.Offered = record.Backlog
	for _, s := range sources {
		record.Offered += s.Skip(r.Workload.Duration)
	}
	return err
}
