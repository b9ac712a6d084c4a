package sim

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
	"github.com/larchpoint/plimsoll/reader"
)

// evidence is what a cell's observer keeps, from its one reading of the log, about hosts that
// cannot say for themselves what landed: each one's events for its audit, and what it ran.
type evidence struct {
	*run
	cell   int
	spools map[string]*check.Spool // of the exposed hosts
	owed   truth.Account
	// selfAccounted is true for the hosts with ack_landed that keep their own accounts, until a drop moves their events.
	selfAccounted map[string]bool

	mu        sync.Mutex
	complete  bool                      // every event of the run has been taken
	ledgers   map[string]*truth.Ledger  // of the hosts that are Watched; nil until they have an event
	histories map[string][]truth.Landed // in place of those, for the hosts that only the rules can judge
	shared    []truth.Landed            // every event, if sandboxes move between hosts
	due       []truth.Due               // the events of the sampled tenants
	awaited   map[string]bool           // hosts whose audits are on other machines, and have not ended
}

func newEvidence(r *run, cell int) *evidence {
	return &evidence{
		run: r, cell: cell, histories: map[string][]truth.Landed{},
		spools: map[string]*check.Spool{}, ledgers: map[string]*truth.Ledger{}, awaited: map[string]bool{},
		selfAccounted: map[string]bool{},
	}
}

// spoolPath is where a machine keeps what landed for a host.
func (r *run) spoolPath(host string) string { return filepath.Join(r.HostDir, "landed", host) }

// expect is told of each of the cell's hosts before the run.
func (e *evidence) expect(h workload.Host) {
	switch w := e.Workload; {
	case !w.Watched(h):
		e.selfAccounted[h.Name] = h.AckLanded && !w.Tracked()
	case w.Tracked() && slices.ContainsFunc(h.Faults, func(i int) bool { return w.Faults[i].Do != workload.Destroy }):
		e.histories[h.Name] = nil // a Ledger knows nothing of a tracker's restart
	default:
		e.ledgers[h.Name] = nil
	}
	if !e.Workload.Exposed(h) {
		return
	}
	e.spools[h.Name] = &check.Spool{Path: e.spoolPath(h.Name)}
	if e.layout.machineOf(h) != e.Index {
		e.awaited[h.Name] = true
	}
}

func (e *evidence) take(page *reader.Page) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, b := range page.Batches {
		e.keepSampled(b)
		if spool := e.spools[b.Host]; spool != nil {
			if err := spool.Batch(b.FirstSeq, b.Columns); err != nil {
				return err
			}
		}
		if e.Workload.SharesSandboxes() {
			e.shared = e.appendLanded(e.shared, b)
		} else if history, kept := e.histories[b.Host]; kept {
			e.histories[b.Host] = e.appendLanded(history, b)
		} else if _, watched := e.ledgers[b.Host]; watched {
			e.account(b, page.Watermark)
		}
	}
	return nil
}

func (e *evidence) appendLanded(all []truth.Landed, b reader.Batch) []truth.Landed {
	for i, landed := range b.All() {
		all = append(all, truth.NewLanded(e.cell, b.Producer, b.FirstSeq+event.Seq(i), landed))
	}
	return all
}

func (e *evidence) account(b reader.Batch, watermark event.Time) {
	ledger := e.ledgers[b.Host]
	if ledger == nil {
		ledger = truth.NewLedger(&e.owed, e.Workload.AccountedUntil(e.timeline.Load().Origin), true)
		e.ledgers[b.Host] = ledger
	}
	for _, landed := range b.All() {
		ledger.Add(b.Epoch, landed)
	}
	// Later batches of this page may still lie before the page's watermark.
	ledger.Advance(min(watermark, b.Times[0]).Add(-e.Workload.Lateness()))
}

// accountForMoved reads the log again for the hosts that gave up their accounts. Only an unplanned drop causes that.
func (e *evidence) accountForMoved(ctx context.Context, hosts map[string]check.Landed) error {
	moved := map[string]bool{}
	for name, landed := range hosts {
		if landed.Moved > 0 && e.selfAccounted[name] {
			moved[name] = true
		}
	}
	if len(moved) == 0 {
		return nil
	}
	stream := e.clients[e.cell].Stream(ctx, reader.StreamOptions{GiveUp: basePatience})
	return stream.Each(ctx, func(page *reader.Page) error {
		e.mu.Lock()
		defer e.mu.Unlock()
		for _, b := range page.Batches {
			if moved[b.Host] {
				e.account(b, page.Watermark)
			}
		}
		return nil
	})
}

// close is called once the observer has passed the last event.
func (e *evidence) close() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	var errs []error
	for _, spool := range e.spools {
		errs = append(errs, spool.Flush())
	}
	for _, ledger := range e.ledgers {
		if ledger != nil {
			errs = append(errs, ledger.Close())
		}
	}
	for _, history := range e.histories {
		e.owed.ChargeAllByRules(history, e.Workload.AccountedUntil(e.timeline.Load().Origin))
	}
	e.complete = true
	return errors.Join(errs...)
}

// serve lets the audits on other machines fetch their hosts' spools, and say when they are done.
func (e *evidence) serve(ctx context.Context) error {
	if len(e.awaited) == 0 {
		return nil
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /landed/{host}", link.Require(e.sendSpool, link.Operator))
	mux.HandleFunc("DELETE /landed/{host}", link.Require(e.noteAudited, link.Operator))
	return e.listen(ctx, fmt.Sprint("checker-", e.cell), e.layout.evidence[e.cell], mux)
}

func (e *evidence) sendSpool(w http.ResponseWriter, r *http.Request) {
	e.mu.Lock()
	complete := e.complete
	e.mu.Unlock()
	switch spool := e.spools[r.PathValue("host")]; {
	case spool == nil:
		http.NotFound(w, r)
	case !complete:
		http.Error(w, "the checker is still reading", http.StatusServiceUnavailable)
	default:
		http.ServeFile(w, r, spool.Path)
	}
}

func (e *evidence) noteAudited(w http.ResponseWriter, r *http.Request) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.awaited, r.PathValue("host"))
	w.WriteHeader(http.StatusNoContent)
}

// outlastAudits returns once no other machine needs a spool.
func (e *evidence) outlastAudits(ctx context.Context) error {
	return retry(ctx, drainPhases*e.rereadPatience(), "the other machines' audits", func(context.Context) error {
		e.mu.Lock()
		defer e.mu.Unlock()
		if len(e.awaited) > 0 {
			return fmt.Errorf("%d hosts of cell %d are left", len(e.awaited), e.cell)
		}
		return nil
	})
}
