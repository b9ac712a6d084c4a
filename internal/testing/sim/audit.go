package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// audit compares an exposed host's receipts, one by one, with what landed for it. That comes from
// the cell's observer, so the log is read once however many hosts are exposed.
type audit struct {
	*run
	host workload.Host
	dir  string

	saved, destroyed, landed uint64
}

func (r *run) auditAll(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, a := range r.audits {
		group.Go(func() error { return a.finish(ctx) })
	}
	return group.Wait()
}

func (a *audit) finish(ctx context.Context) error {
	if a.layout.checkers[a.host.Cell] != a.Index {
		if err := retry(ctx, drainPhases*a.rereadPatience(), "fetching what landed for "+a.host.Name, a.fetch); err != nil {
			return err
		}
	}
	landed, err := check.OpenReceipts(a.spoolPath(a.host.Name))
	if err != nil {
		return err
	}
	defer landed.Close()
	receipts, err := check.OpenReceipts(actor.ReceiptsPath(a.dir, a.host.Name))
	if err != nil {
		return err
	}
	a.saved, a.destroyed = check.Audit(&a.violations, a.host.Name, receipts, landed)
	a.landed = landed.Len()
	return receipts.Close()
}

// fetch copies the host's spool from the machine of its cell's observer.
func (a *audit) fetch(ctx context.Context) error {
	addr, path := a.layout.evidence[a.host.Cell], "/landed/"+a.host.Name
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.net.URL(addr, path), nil)
	if err != nil {
		return err
	}
	response, err := a.net.Client().Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		_ = fault.Sleep(ctx, time.Duration(len(a.Machines))*time.Millisecond) // every machine is asking
		return fmt.Errorf("the checker at %s answers %s", addr, response.Status)
	}
	file, err := os.Create(a.spoolPath(a.host.Name))
	if err != nil {
		return err
	}
	_, err = io.Copy(file, response.Body)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	// The checker may leave before its last reply arrives. If it never hears this, it says so.
	_ = a.net.Call(ctx, addr, http.MethodDelete, path, nil, nil)
	return nil
}
