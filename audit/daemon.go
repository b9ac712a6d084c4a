package main

// A sandbox daemon's side of docs/integrating/hosts.md: it gives every event an id, and retries it with its true time until it is saved.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// aliveLag is how far last_alive, which is right "to about a second", may be before the agent's death.
const aliveLag = 2 * second

// daemon reports for the sandboxes of one host. It keeps what it has yet to report on a disk of its own.
type daemon struct {
	host  *host
	agent *client

	journal  sync.RWMutex // held for reading during a try
	replaced int          // how often the journal has lost saved events, and their ids

	boots atomic.Int64 // a boot may follow a seal, which ends holds

	mu      sync.Mutex
	crashed bool
	uptime  *uptime
}

// uptime is the time between two of a machine's failures.
type uptime struct {
	ended     chan struct{} // closed once endedAt is set
	endedAt   micros
	reviewed  chan struct{} // closed once the daemon is back, and lastAlive is set
	lastAlive micros        // 0 if the agent did not say
}

func newUptime() *uptime { return &uptime{ended: make(chan struct{}), reviewed: make(chan struct{})} }

func newDaemon(h *host) *daemon {
	agent, _ := newClient("", h.socket(), appendTimeout) // only certificates can fail
	return &daemon{host: h, agent: agent, uptime: newUptime()}
}

// state gives the machine's present uptime, and whether the daemon can act.
func (d *daemon) state() (_ *uptime, up bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.uptime, !d.crashed
}

func (d *daemon) setCrashed(crashed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.crashed = crashed
}

// awaitUp waits until the daemon can act, or ctx ends.
func (d *daemon) awaitUp(ctx context.Context) {
	for _, up := d.state(); !up && rest(ctx, 20*time.Millisecond); {
		_, up = d.state()
	}
}

// crash stops the daemon alone. Its sandboxes run on, or exit, with nobody to say so.
func (d *daemon) crash(seconds float64) {
	d.setCrashed(true)
	d.host.lab.sleep(seconds)
	d.setCrashed(false)
}

// listedSandboxes is the reply of GET /v1/sandboxes.
type listedSandboxes struct {
	Sandboxes []struct{ Tenant, Sandbox string }
	LastAlive micros `json:"last_alive"`
}

// sandboxes gives nothing if the agent is too old to list them.
func (d *daemon) sandboxes() (listed listedSandboxes) {
	d.host.lab.await(d.host.host+" to list its sandboxes", func() bool {
		status := statusOf(d.agent.call(d.host.lab.ctx, "localhost", "/v1/sandboxes", nil, &listed))
		return status == http.StatusOK || status == http.StatusNotFound
	})
	return listed
}

// fail ends the agent, the daemon and every sandbox at once. After outage has started the agent again, the daemon asks it when that was.
func (d *daemon) fail(outage func()) {
	past, _ := d.state()
	d.setCrashed(true)
	d.sandboxes() // on a busy machine, an agent that has not answered may not be running
	answered := now()
	d.host.kill()
	past.endedAt = now()
	close(past.ended)
	outage()
	past.lastAlive = d.sandboxes().LastAlive
	if past.lastAlive != 0 && (past.lastAlive < answered-aliveLag || past.lastAlive > past.endedAt) {
		d.host.lab.broken("the agent of %s died at %v, and its last_alive is %v", d.host.host, past.endedAt, past.lastAlive)
	}
	close(past.reviewed)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.uptime, d.crashed = newUptime(), false
}

// forget tells the daemon that its journal is being replaced, so that a retry would no longer be known by its id.
func (d *daemon) forget() {
	d.journal.Lock()
	defer d.journal.Unlock()
	d.replaced++
}

// report is an event on its way to a journal.
type report struct {
	appendCall
	trueTime  micros      // what a retry gives as `time`, unless it has a hold
	stillHeld func() bool // whether its hold must be live
	doubtful  bool        // a try may have saved it
	journal   int         // the daemon's count of replaced journals at that try
}

// hold dates the report by a hold, if the agent gives one.
func (d *daemon) hold(r *report) {
	boots := d.boots.Load()
	live := d.host.writer().hold(d.agent, &r.appendCall)
	r.stillHeld = func() bool { return live() && d.boots.Load() == boots }
}

// deliver tries until the event is saved or ctx ends. Each event backs off by itself, so retries overtake each other.
// It gives the last moment at which the journal can have stamped the event.
func (d *daemon) deliver(ctx context.Context, r *report) (stampedBy micros) {
	for first := true; ; first = false {
		done := d.try(r)
		if first && !r.doubtful {
			stampedBy = now()
		}
		if done || !rest(ctx, time.Duration(100+rand.IntN(900))*time.Millisecond) {
			break
		}
		if retry := r.Events[0]; retry.Hold == "" {
			retry.Time = r.trueTime
			r.Events = []usage{retry}
		}
		d.awaitUp(ctx)
	}
	if stampedBy == 0 {
		return now()
	}
	return stampedBy
}

// try reports whether there is no more to do.
func (d *daemon) try(r *report) (done bool) {
	d.journal.RLock()
	defer d.journal.RUnlock()
	if r.doubtful && r.journal != d.replaced {
		return true
	}
	call := r.appendCall
	entry := line{Client: fmt.Sprint(d.host.host, " daemon ", d.replaced), Cell: d.host.cell.name, Sent: now(), Append: &call}
	path := "/v1/events"
	if r.Ungranted {
		path += "?ungranted=save"
	}
	err := d.agent.call(context.Background(), "localhost", path, call.Events, &struct{ Saved *[]receipt }{&call.Saved})
	if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ENOENT) {
		return false // nothing was sent
	}
	call.Status, call.NoGrant, call.HoldLive = statusOf(err), lacksGrant(err), r.stillHeld()
	d.host.lab.rec.add(entry)
	if call.Status == 0 || call.Status == http.StatusInternalServerError {
		r.doubtful, r.journal = true, d.replaced
	}
	if call.NoGrant { // the sandbox is already running
		r.Ungranted = true
		return false
	}
	// A sealed journal may rejoin. Any other refusal below 500 is for good.
	return call.Status != 0 && call.Status < 500 && call.Status != http.StatusGone
}
