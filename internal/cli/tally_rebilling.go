package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// runningFor is a little longer than a cell goes on calling a reader running after it has stopped.
const runningFor = 11 * time.Second

// checkNewDB refuses a new database that would take the place of another, and bill its windows again. That is what a mistyped
// --db looks like. A new database beside one whose biller runs replaces nothing.
func (cmd *tallyCmd) checkNewDB(ctx context.Context, network *link.Net, log *slog.Logger) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, target := range cmd.cells() {
		client := cellclient.New(network, target)
		group.Go(func() error {
			if err := checkNotDropped(ctx, client); err != nil {
				return err
			}
			return checkOtherDatabases(ctx, cmd.From, log, func() ([]cell.ReaderStatus, error) {
				var reply struct{ Readers []cell.ReaderStatus }
				err := client.Call(ctx, http.MethodGet, "/v1/readers", nil, &reply)
				return reply.Readers, err
			})
		})
	}
	return group.Wait()
}

// checkNotDropped refuses a cell whose sandboxes another database goes on charging.
func checkNotDropped(ctx context.Context, client *cellclient.Client) error {
	for {
		var status cell.Status
		err := client.Call(ctx, http.MethodGet, "/v1/status", nil, &status)
		if status.DroppedBy != "" {
			return fmt.Errorf("the database of %s has dropped cell %s, and still charges its leases. To bill a host that returns, "+
				"start that database's biller with --resume-cell %[2]s. To bill the cell apart all the same, start once with --new-db", status.DroppedBy, status.Cell)
		}
		if cell.CodeOf(err) != cell.Unavailable || !clock.Sleep(ctx, time.Second) {
			return err
		}
	}
}

// checkOtherDatabases looks at the databases that have billed a cell beyond a time. If there are any, it waits until one has shown that its biller runs.
func checkOtherDatabases(ctx context.Context, from event.Time, log *slog.Logger, listReaders func() ([]cell.ReaderStatus, error)) error {
	const pause = 250 * time.Millisecond
	first := map[string]event.Time{} // how far each had come
	for began := time.Now(); ctx.Err() == nil; clock.Sleep(ctx, pause) {
		waited := time.Since(began)
		others, err := listReaders()
		if cell.CodeOf(err) == cell.Unavailable {
			continue
		} else if err != nil {
			return fmt.Errorf("a cell does not list its readers: %w", err)
		}
		others = slices.DeleteFunc(others, func(r cell.ReaderStatus) bool { return !isDatabase(r) || r.ClosedThrough <= from })
		if len(others) == 0 {
			return nil
		}
		for _, r := range others {
			if _, seen := first[r.Name]; !seen && r.Running {
				first[r.Name] = r.ClosedThrough
				log.Warn("this database is new, and another bills the same cell; it goes on once that one's biller is seen to run", "reader", r.Name)
			}
			if r.Running && (r.ClosedThrough > first[r.Name] || waited > runningFor) {
				return nil
			}
		}
		if !slices.ContainsFunc(others, func(r cell.ReaderStatus) bool { return r.Running }) {
			last := slices.MaxFunc(others, func(a, b cell.ReaderStatus) int { return cmp.Compare(a.ClosedThrough, b.ClosedThrough) })
			return fmt.Errorf("another has billed at least through %v as the reader %s, and its biller has stopped: check --db. "+
				"To replace that database, start once with --new-db, which bills its windows again", last.ClosedThrough, last.Name)
		}
	}
	return ctx.Err()
}

func isDatabase(r cell.ReaderStatus) bool {
	return strings.HasPrefix(r.Owner, "db-") || strings.HasPrefix(r.Name, "tally-")
}
