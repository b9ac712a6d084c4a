package usage

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// A large tenant's view is made again once it is refreshAfter old, and is given out until it is reuseFor old.
	refreshAfter, reuseFor = time.Second, 1800 * time.Millisecond
	// constantly is how soon after a view is made its tenant must be asked about again, for the view to be used while it is older.
	constantly = 250 * time.Millisecond
	// largeTenant is the number of sandboxes that take milliseconds to preview. A request waits in the large lane only from hugeTenant on.
	largeTenant, hugeTenant = 2000, 25_000
	// forgetAfter is how long a tenant that nobody asks about is known to be large.
	forgetAfter = 10 * time.Minute
	// longestPause is the most that requests wait for others to join them.
	longestPause = 35 * time.Millisecond
)

// desk turns requests into previews. Finding a tenant's sandboxes takes one pass over the tags of all sandboxes, so
// one preview serves all the requests that wait. Billing them takes time in proportion to their number, so
// the tenants that have proved large have a lane of their own, and their views are reused.
type desk struct {
	leftOut    atomic.Pointer[event.Time]    // as billdb.DB.LeftOutBefore, once that can no longer change
	lastClosed atomic.Pointer[billdb.Window] // see cutoff.go
	biller     core.Previewer
	stopped    <-chan struct{}
	present    present

	mu           sync.Mutex
	small, large lane
	kept         map[string]*view // the last view of each large tenant
}

// lane is a queue of requests with a goroutine that serves it.
type lane struct {
	waiting map[string]*request // by tenant
	queue   []string            // the same tenants, in the order that they came
	wake    chan struct{}
	rest    func(took time.Duration) time.Duration // after a preview
}

// request is shared by all who ask about a tenant at once.
type request struct {
	done chan struct{}
	view *view
	err  error
}

func newDesk(biller core.Previewer, stopped <-chan struct{}) *desk {
	return &desk{
		biller: biller, stopped: stopped, kept: map[string]*view{},
		small: newLane(func(took time.Duration) time.Duration { return min(8*took, longestPause) }),
		large: newLane(func(took time.Duration) time.Duration { return max(took, longestPause) }),
	}
}

func newLane(rest func(took time.Duration) time.Duration) lane {
	return lane{waiting: map[string]*request{}, wake: make(chan struct{}, 1), rest: rest}
}

func (d *desk) run(ctx context.Context) {
	var lanes sync.WaitGroup
	lanes.Go(func() { d.serve(ctx, &d.large) })
	d.serve(ctx, &d.small)
	lanes.Wait()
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
	if last == nil || !last.isUsable() && last.sandboxes < hugeTenant {
		return nil, d.small.join(tenant)
	}
	if !last.isUsable() {
		return nil, d.large.join(tenant)
	}
	if time.Since(last.freshAt) >= refreshAfter && !last.isRefreshing {
		last.isRefreshing = true
		d.large.join(tenant)
	}
	return last, nil
}

// isUsable reports whether a large tenant's view may be given out. A tenant that is asked about constantly gets its
// last view while the next is being made, however long that takes.
func (v *view) isUsable() bool {
	return v.isRefreshing || time.Since(v.freshAt) < reuseFor || time.Since(v.madeAt) < constantly
}

func (l *lane) join(tenant string) *request {
	if l.waiting[tenant] == nil {
		l.waiting[tenant] = &request{done: make(chan struct{})}
		l.queue = append(l.queue, tenant)
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
	return l.waiting[tenant]
}

// serve answers a lane's requests, and rests between previews so that the biller's own work goes on.
func (d *desk) serve(ctx context.Context, l *lane) {
	for ctx.Err() == nil {
		requests, b := d.take(l)
		if len(requests) == 0 {
			select {
			case <-ctx.Done():
			case <-l.wake:
			}
			continue
		}
		began := time.Now()
		views, err := b.previewWithRetries(d.biller)
		d.keep(b.tenants, views)
		for tenant, r := range requests {
			r.view, r.err = views[tenant], err
			close(r.done)
		}
		clock.Sleep(ctx, max(l.rest(time.Since(began)), d.pauseForClose(b.queuedSandboxes)))
	}
}

// pauseForClose returns how long to leave the cores to a close that is near, if previews of so many sandboxes would delay it.
func (d *desk) pauseForClose(sandboxes int) time.Duration {
	const many, before, after = 1_000_000, 4 * time.Second, time.Second
	now, window := d.present.time(d.biller.Positions()), d.biller.WindowLength()
	if left := now.Window(window).Add(window).Sub(now); sandboxes > many && left < before {
		return left + after
	}
	return 0
}

// take removes the next requests from a lane. A preview holds the biller up while it copies
// sandboxes, so a batch has a limited number of them, unless one tenant has more.
func (d *desk) take(l *lane) (requests map[string]*request, b batch) {
	const mostSandboxes = 100_000
	d.mu.Lock()
	defer d.mu.Unlock()
	requests, b.present = map[string]*request{}, d.present.time(d.biller.Positions())
	for _, tenant := range l.queue {
		if last := d.kept[tenant]; last != nil {
			b.queuedSandboxes += last.sandboxes
		}
		if len(requests) == 0 || b.queuedSandboxes <= mostSandboxes {
			requests[tenant], b.tenants = l.waiting[tenant], append(b.tenants, tenant)
			delete(l.waiting, tenant)
		}
	}
	l.queue = l.queue[len(requests):]
	return requests, b
}

// keep notes which of some tenants are large. views is nil if their preview has failed.
func (d *desk) keep(tenants []string, views map[string]*view) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for tenant, v := range d.kept {
		if age := time.Since(v.freshAt); age > forgetAfter {
			delete(d.kept, tenant)
		} else if v.rows != nil && !v.isUsable() {
			d.kept[tenant] = &view{freshAt: v.freshAt, sandboxes: v.sandboxes}
		}
	}
	for _, tenant := range tenants {
		delete(d.kept, tenant)
		if v := views[tenant]; v != nil && v.sandboxes > largeTenant {
			d.kept[tenant] = v
		}
	}
}
