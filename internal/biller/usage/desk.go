package usage

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

const (
	// A large tenant's view is made again once it is refreshAfter old, and is given out until it is reuseFor old.
	refreshAfter, reuseFor = time.Second, 1800 * time.Millisecond
	// forgetAfter is how long a tenant that nobody asks about is known to be large.
	forgetAfter = 10 * time.Minute
	// longestPause is the most that requests wait for others to join them.
	longestPause = 25 * time.Millisecond
)

// desk turns requests into previews. Finding a tenant's sandboxes takes one pass over the tags of all sandboxes, so
// one preview serves all the requests that wait. Billing them takes time in proportion to their number, so
// the tenants that have proved large have a lane of their own, and their views are reused.
type desk struct {
	biller  core.Previewer
	stopped <-chan struct{}

	mu           sync.Mutex
	small, large lane
	kept         map[string]*view // the last view of each large tenant
	readThrough  event.Time       // every cell had landed nothing by this time that the biller lacks
}

// lane is a queue of requests with a goroutine that serves it.
type lane struct {
	waiting map[string]*request // by tenant
	wake    chan struct{}
}

// request is shared by all who ask about a tenant at once.
type request struct {
	done chan struct{}
	view *view
	err  error
}

func newDesk(biller core.Previewer, stopped <-chan struct{}) *desk {
	newLane := func() lane { return lane{waiting: map[string]*request{}, wake: make(chan struct{}, 1)} }
	return &desk{biller: biller, stopped: stopped, small: newLane(), large: newLane(), kept: map[string]*view{}}
}

func (d *desk) run(ctx context.Context) {
	var lanes sync.WaitGroup
	lanes.Go(func() { d.serve(ctx, &d.large) })
	d.serve(ctx, &d.small)
	lanes.Wait()
}

// noteClocks lets running sandboxes be charged up to the cells' clocks, if the biller has read all that the cells had
// by then. Otherwise usage would stand still whenever the watermark is stalled and no host has an event.
func (d *desk) noteClocks(fleet *survey.Fleet) {
	through := event.MaxTime
	for i := range fleet.Cells {
		c := &fleet.Cells[i]
		if !c.Serves() || !d.biller.HasRead(c.Cursor) {
			return
		}
		through = min(through, c.CellClock)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(fleet.Cells) > 0 {
		d.readThrough = max(d.readThrough, through)
	}
}

// viewOf returns a tenant's open windows.
func (d *desk) viewOf(ctx context.Context, tenant string) (*view, error) {
	recent, r := d.ask(tenant)
	if recent != nil {
		return recent, nil
	}
	select {
	case <-r.done:
		return r.view, r.err
	case <-d.stopped:
		return nil, errLoading
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ask returns a view that is recent enough, or else a request to wait for.
func (d *desk) ask(tenant string) (*view, *request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	last := d.kept[tenant]
	if last == nil {
		return nil, d.small.join(tenant)
	}
	age := time.Since(last.freshAt)
	if age >= reuseFor {
		return nil, d.large.join(tenant)
	}
	if age >= refreshAfter && !last.isRefreshing {
		last.isRefreshing = true
		d.large.join(tenant)
	}
	return last, nil
}

func (l *lane) join(tenant string) *request {
	if l.waiting[tenant] == nil {
		l.waiting[tenant] = &request{done: make(chan struct{})}
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
	return l.waiting[tenant]
}

// serve answers a lane's requests, and rests between previews so that the biller's own work goes on.
func (d *desk) serve(ctx context.Context, l *lane) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		}
		d.mu.Lock()
		requests, readThrough := l.waiting, d.readThrough
		l.waiting = map[string]*request{}
		d.mu.Unlock()
		if len(requests) == 0 {
			continue
		}
		began := time.Now()
		views, err := previewWithRetries(d.biller, slices.Collect(maps.Keys(requests)), readThrough, (runtime.GOMAXPROCS(0)+3)/4)
		d.keep(views)
		for tenant, r := range requests {
			r.view, r.err = views[tenant], err
			close(r.done)
		}
		clock.Sleep(ctx, min(4*time.Since(began), longestPause))
	}
}

// keep notes which tenants are large.
func (d *desk) keep(views map[string]*view) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for tenant, v := range d.kept {
		if age := time.Since(v.freshAt); age > forgetAfter {
			delete(d.kept, tenant)
		} else if age > reuseFor && v.rows != nil {
			d.kept[tenant] = &view{freshAt: v.freshAt}
		}
	}
	for tenant, v := range views {
		if delete(d.kept, tenant); v.isLarge {
			d.kept[tenant] = v
		}
	}
}
