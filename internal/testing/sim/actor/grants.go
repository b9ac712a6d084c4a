package actor

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
)

// A simulated scheduler places sandboxes with no regard to grants. One that its host refuses with
// no_grant never starts, and its slot is tried again at its next event. A host with a backlog was
// granted some tenants before it left, and starts only those while it writes that. In live load it
// saves a take whether or not it has the grant, since an ask would wait behind the backlog.

func (h *host) waitsForGrants() bool { return h.Workload.HasGrants(h.Host) && !h.Backlogged }

func (h *host) append(ctx context.Context, events []event.Event) ([]producer.Saved, error) {
	if h.AckLanded {
		return h.appendUntilLanded(ctx, events)
	}
	ctx = context.WithoutCancel(ctx) // an append that can be given up needs a goroutine for its commit
	if h.Workload.Grants && h.Backlogged {
		return h.producer.AppendUngranted(ctx, events)
	}
	return h.agent.Append(ctx, events)
}

// grantBacklog gets the grants that a host's backlog will need.
func (h *host) grantBacklog(ctx context.Context) error {
	if !h.Workload.Grants {
		return nil
	}
	var asks errgroup.Group
	for _, tenant := range h.lifecycle.Confine() {
		asks.Go(func() error {
			_, err := h.producer.Grant(ctx, tenant)
			for cell.CodeOf(err) == cell.NoGrant && ctx.Err() == nil { // the cell is busy enrolling
				_, err = h.producer.Grant(ctx, tenant)
			}
			return err
		})
	}
	return asks.Wait()
}

func isTake(e *event.Event) bool {
	return e.Type == event.Claim || e.Type == event.Wake || e.Type == event.Adopt
}

// awaitPromise returns once a new host has given up its grant for all tenants.
func (h *host) awaitPromise(ctx context.Context) (err error) {
	for err == nil && h.Workload.HasGrants(h.Host) && h.producer.Grants().All {
		err = fault.Sleep(ctx, pollEvery)
	}
	return err
}

// needsGrant reports whether the batch has a take that must wait for one.
func (h *host) needsGrant() bool {
	if !h.waitsForGrants() {
		return false
	}
	return slices.ContainsFunc(h.batch, func(e event.Event) bool {
		return isTake(&e) && !h.producer.HasGrant(e.Tenant)
	})
}

// saveGranted saves the batch, less the sandboxes that are refused a grant. It times the wait for one.
func (h *host) saveGranted(ctx context.Context) ([]producer.Saved, error) {
	began, waits := h.elapsed(), h.needsGrant()
	saved, err := h.save(ctx, h.batch)
	if waits && !h.underFault(began) {
		h.granted.Record(h.elapsed()-began, 1)
	}
	for cell.CodeOf(err) == cell.NoGrant && !h.Workload.SharesSandboxes() {
		refusal, _ := errors.AsType[*cell.Error](err)
		for _, position := range slices.Backward(refusal.Events) {
			h.abandon(h.batch[position-1].Sandbox, position-1)
		}
		if len(h.batch) == 0 {
			return nil, nil
		}
		saved, err = h.save(ctx, h.batch)
	}
	return saved, err
}

// abandon drops a sandbox's events from a place in the batch on, and those that are held, and has no more made.
func (h *host) abandon(sandbox string, from int) {
	h.lifecycle.Forget(sandbox)
	for i := len(h.batch) - 1; i >= from; i-- {
		if h.batch[i].Sandbox != sandbox {
			continue
		}
		if token := h.batch[i].Hold; token != "" {
			h.agent.Release(token)
		}
		h.batch, h.dues = slices.Delete(h.batch, i, i+1), slices.Delete(h.dues, i, i+1)
	}
	h.held = slices.DeleteFunc(h.held, func(e heldEvent) bool {
		if e.Sandbox == sandbox {
			h.agent.Release(e.Hold)
		}
		return e.Sandbox == sandbox
	})
}
