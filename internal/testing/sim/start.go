package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
)

// A run that is given no start begins once all of its machines are ready. Machine 0 sets the timeline,
// and the others ask for it twice: before they start any process, and when they are ready.

// preparePhases is how many waits a machine can have before it is ready: for its cell, its database and its hosts.
const preparePhases = 3

// startRequest asks for the timeline. If Ready is true, the reply waits until the timeline has a start.
type startRequest struct {
	Machine int
	Ready   bool
}

// shareFirstTimeline gives every machine the timeline of machine 0.
func (r *run) shareFirstTimeline(ctx context.Context) error {
	if r.Index > 0 {
		return r.fetchTimeline(ctx, "reaching machine 0", startRequest{Machine: r.Index})
	}
	r.ready, r.started = make([]atomic.Bool, len(r.Machines)), make(chan struct{})
	if len(r.Machines) == 1 {
		return nil
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /timeline", link.Require(r.sendTimeline, link.Operator))
	return r.listen(ctx, "starter", r.layout.starter, mux)
}

func (r *run) fetchTimeline(ctx context.Context, what string, request startRequest) error {
	return retry(ctx, preparePhases*r.patience(), what, func(ctx context.Context) error {
		t := new(fault.Timeline)
		if err := r.net.Call(ctx, r.layout.starter, http.MethodPost, "/timeline", request, t); err != nil {
			return err
		}
		r.timeline.Store(t)
		return nil
	})
}

func (r *run) sendTimeline(w http.ResponseWriter, req *http.Request) {
	var request startRequest
	if json.NewDecoder(req.Body).Decode(&request) != nil || request.Machine < 0 || request.Machine >= len(r.ready) {
		http.Error(w, "the request names no machine of this run", http.StatusBadRequest)
		return
	}
	if request.Ready {
		r.ready[request.Machine].Store(true)
		select {
		case <-r.started:
		case <-req.Context().Done():
			http.Error(w, "the run has not started", http.StatusServiceUnavailable)
			return
		}
	}
	_ = json.NewEncoder(w).Encode(r.timeline.Load()) // a caller that misses it asks again
}

// agreeOnStart is called when this machine is ready. It returns once the timeline has a start.
func (r *run) agreeOnStart(ctx context.Context) error {
	if r.Index > 0 {
		return r.fetchTimeline(ctx, "the other machines getting ready", startRequest{Machine: r.Index, Ready: true})
	}
	err := retry(ctx, preparePhases*r.patience(), "the other machines getting ready", func(context.Context) error {
		for machine := 1; machine < len(r.ready); machine++ {
			if !r.ready[machine].Load() {
				return fmt.Errorf("machine %d is not ready", machine)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	notice := 500 * time.Millisecond // for the processes to get the timeline
	if len(r.Machines) > 1 {
		notice = leastSettle
	}
	t := *r.timeline.Load()
	if t.JumpAt = fault.Real().Add(notice); r.Workload.Backlog.Hosts > 0 {
		t.Start = t.JumpAt.Add(r.settle())
	} else {
		t.Start = r.Workload.FirstStart(t.JumpAt)
		t.Origin = t.Start
	}
	r.timeline.Store(&t)
	close(r.started)
	return nil
}
