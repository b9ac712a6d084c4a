package actor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// This file has what is particular to hosts with ack_landed: their retries, and how they come and go.

// errOutOfTime ends the retries of an append that has never been written, once the run is over.
var errOutOfTime = errors.New("the host was still cut off at the end of the run")

// appendUntilLanded sends the same events again after each 503 or 504, until they are confirmed or ctx ends.
func (h *host) appendUntilLanded(ctx context.Context, events []event.Event) ([]producer.Saved, error) {
	for written := false; ; {
		saved, err := h.agent.Append(context.WithoutCancel(ctx), events)
		switch code := cell.CodeOf(err); {
		case err == nil:
			for i := range saved {
				saved[i].Duplicate = saved[i].Duplicate && !written // a retry's duplicate is the first confirmation
			}
			return saved, nil
		case code == cell.NotLanded:
			written = true
		case code != cell.Unavailable && (!written || !refused(err)): // after a 504, a refusal settles nothing
			return nil, err
		case !written && h.elapsed() > h.Workload.End()+workload.Overtime:
			return nil, errOutOfTime
		}
		if err := fault.Sleep(ctx, retryEvery); err != nil {
			return nil, err
		}
	}
}

// isPresent reports whether the host is in service as its process starts, or has yet to finish retiring.
func (h *host) isPresent() bool {
	if h.Life == 0 {
		return h.JoinsAt == 0
	}
	if h.LeavesAt == 0 || h.elapsed() < h.LeavesAt {
		return h.JoinsAt <= max(h.elapsed(), 0)
	}
	_, err := os.Stat(HostDir(h.Dir, h.Name))
	return err == nil && !h.Dies
}

// serve takes the host through live load. It returns once the host has left, or all that it saved has landed.
func (h *host) serve(ctx context.Context) error {
	if h.agent == nil {
		if h.Life > 0 && h.LeavesAt > 0 && h.LeavesAt <= h.elapsed() {
			return nil // it left in an earlier life of the process
		}
		if err := h.join(ctx); err != nil {
			return err
		}
	}
	switch {
	case h.Dies:
		return h.serveUntilDeath(ctx)
	case h.LeavesAt > 0:
		return h.serveAndRetire(ctx)
	}
	if err := h.offer(ctx); err != nil {
		return err
	}
	return errors.Join(h.agent.WaitLanded(ctx), h.closeAccount())
}

func (h *host) join(ctx context.Context) error {
	if err := fault.Sleep(ctx, h.JoinsAt-h.elapsed()); err != nil {
		return err
	}
	return h.open(ctx)
}

// serveUntilDeath cuts the host off for good in the middle of whatever it is doing. No connection is closed.
func (h *host) serveUntilDeath(ctx context.Context) error {
	alive, die := context.WithCancel(ctx)
	defer die()
	time.AfterFunc(h.LeavesAt-h.elapsed(), func() {
		h.setAway(h.net, true)
		die()
	})
	if err := h.offer(alive); err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	<-alive.Done()
	return h.dispose()
}

// serveAndRetire leaves as a host that is drained does: it reaps the sandboxes that its journal lists, and then retires.
func (h *host) serveAndRetire(ctx context.Context) error {
	if err := h.offer(ctx); err != nil {
		return err
	}
	if err := fault.Sleep(ctx, h.LeavesAt-h.elapsed()); err != nil {
		return err
	}
	var reaps []event.Event
	for _, s := range h.producer.Running().Sandboxes {
		reaps = append(reaps, event.Event{ID: h.lifecycle.UUID(), Type: event.Reap, Tenant: s.Tenant, Sandbox: s.Sandbox})
	}
	if len(reaps) > 0 {
		h.note(Note{Farewell: &Farewell{h.Name, uint64(len(reaps))}})
		if _, err := h.save(ctx, reaps); err != nil {
			return fmt.Errorf("reaping its sandboxes: %w", err)
		}
	}
	if err := h.producer.Retire(ctx); err != nil {
		return err
	}
	return h.dispose()
}

// dispose destroys the disk of a host that has left, and frees its memory.
func (h *host) dispose() error {
	h.close()
	h.lifecycle, h.batch, h.held = nil, nil, nil
	return os.RemoveAll(HostDir(h.Dir, h.Name))
}
