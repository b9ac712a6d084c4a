package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	defaultLease = 30 * time.Second
	minLease     = 300 * time.Millisecond
	renewTick    = 50 * time.Millisecond // well within the journal's grace, so that renews are not moved
	retryPause   = 100 * time.Millisecond
	maxSend      = 1000 // events in one append
)

var errTrackerClosed = cell.Errorf(cell.Unavailable, "the tracker is closed")

// Recorder is what a Tracker needs of a journal. Package memjournal has one for tests.
type Recorder interface {
	Append(ctx context.Context, events []event.Event) ([]Saved, error)
	Running() Running
}

// TrackOptions may all be left out, on a host that has no sandboxes.
type TrackOptions struct {
	// History is what really happened, by the daemon's own record or its runtime's. It has the changes
	// of every sandbox that is running, from the Start, Adopt or Wake of its present run or earlier,
	// and of every one whose stop Record has not confirmed. Those that were saved are not saved again.
	//
	// Leave out a sandbox that stopped at an unknown time. It is charged up to its last renew, or
	// until its machine went down.
	History []Change
	// Lease is the most that a customer overpays if the host is destroyed. Zero is 30 s.
	Lease time.Duration
	// Alive, if given, is asked before each renew, so that a sandbox is not renewed between its
	// death and the daemon's report of it. It may wait for a lock that callers of Record hold.
	Alive func(Name) bool
	Log   *slog.Logger
}

// Tracker owns the events of all of a journal's sandboxes. It renews those that run, gives every
// event an id, its true time, the lease and the size, and saves them in order through any outage.
// Its methods may be called concurrently.
type Tracker struct {
	journal Recorder
	alive   func(Name) bool
	log     *slog.Logger
	stop    context.CancelFunc
	sending sync.WaitGroup
	queued  chan struct{}
	closed  <-chan struct{}

	mu      sync.Mutex
	cycles  lifecycles
	queue   []pending
	problem error // why the head of the queue is not saved
}

// pending is an event that waits to be saved.
type pending struct {
	event event.Event
	done  []chan<- error // each has room for the result
}

// Track reconciles the journal with the history, and returns once that is saved. Any sandbox that
// the journal lists and the history does not is ended, so a journal can have only one Tracker.
func Track(ctx context.Context, journal Recorder, o TrackOptions) (*Tracker, error) {
	lease := cmp.Or(o.Lease, defaultLease)
	if lease < minLease {
		return nil, fmt.Errorf("the lease must be at least %v, not %v", minLease, lease)
	}
	for i := range o.History {
		if err := o.History[i].Check(); err != nil {
			return nil, err
		}
	}
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	t := &Tracker{
		journal: journal, alive: o.Alive, log: cmp.Or(o.Log, slog.Default()), stop: stop, closed: life.Done(),
		queued: make(chan struct{}, 1), cycles: lifecycles{lease: lease, running: map[Name]*run{}},
	}
	t.cycles.reconcile(journal.Running().Sandboxes, o.History, now())
	t.enqueue()
	t.sending.Go(func() { t.send(life) })
	if err := t.flush(ctx); err != nil {
		stop()
		t.sending.Wait()
		return nil, err
	}
	go t.renew(life) // Close does not wait for it, as Alive may be waiting for Close's caller
	return t, nil
}

func now() event.Time { return event.TimeOf(time.Now()) }

// Record saves a change. Give each sandbox's changes in order, as soon as they have happened.
//
// An error with the code Invalid or TooLarge is a refusal. If ctx ends first, the change stays in
// the queue and is saved when the journal can, so there is no need to give it again.
func (t *Tracker) Record(ctx context.Context, c Change) error {
	if err := c.Check(); err != nil {
		return err
	}
	t.mu.Lock()
	if t.cycles.running[c.Name] == nil && !c.Step.takes() && !c.Step.stops() {
		t.mu.Unlock()
		return cell.Errorf(cell.Invalid, "sandbox %q is not running, so it cannot have a %s", c.Sandbox, c.Step)
	}
	t.cycles.apply(&c, now())
	t.enqueue()
	done := t.watchLast()
	t.mu.Unlock()
	return t.await(ctx, done)
}

// Close saves what is queued, unless ctx ends first, and stops renewing. Sandboxes are left
// running, for the next Track to take up. The journal stays open.
func (t *Tracker) Close(ctx context.Context) error {
	defer t.sending.Wait()
	defer t.stop()
	return t.flush(ctx)
}

// enqueue hands the new events to the sender. The lock must be held.
func (t *Tracker) enqueue() {
	for _, e := range t.cycles.take() {
		t.queue = append(t.queue, pending{event: e})
	}
	select {
	case t.queued <- struct{}{}:
	default:
	}
}

// watchLast gives the result of the last event in the queue. The lock must be held.
func (t *Tracker) watchLast() <-chan error {
	done := make(chan error, 1)
	if len(t.queue) == 0 {
		done <- nil
		return done
	}
	last := &t.queue[len(t.queue)-1]
	last.done = append(last.done, done)
	return done
}

// flush waits for the events that are queued now. Those that are refused are only logged.
func (t *Tracker) flush(ctx context.Context) error {
	t.mu.Lock()
	done := t.watchLast()
	t.mu.Unlock()
	if err := t.await(ctx, done); ctx.Err() != nil || !isRefusal(err) {
		return err
	}
	return nil
}

func (t *Tracker) await(ctx context.Context, done <-chan error) error {
	select {
	case err := <-done:
		return err
	case <-t.closed:
		return errTrackerClosed
	case <-ctx.Done():
		t.mu.Lock()
		defer t.mu.Unlock()
		return fmt.Errorf("not saved yet: %w", errors.Join(ctx.Err(), t.problem))
	}
}

// renew makes none while the journal fails, so that the queue does not grow. They follow later,
// with the times at which they were due.
func (t *Tracker) renew(ctx context.Context) {
	for clock.Sleep(ctx, renewTick) {
		asked := now() // before Alive answers, so no renew is dated after a death
		var due []Name
		t.mu.Lock()
		if t.problem == nil {
			due = t.cycles.due(asked)
		}
		t.mu.Unlock()
		due = slices.DeleteFunc(due, func(name Name) bool { return t.alive != nil && !t.alive(name) })
		t.mu.Lock()
		for _, name := range due {
			t.cycles.renew(name, asked, now())
		}
		t.enqueue()
		t.mu.Unlock()
	}
}

// isRefusal reports whether the journal will never take the event.
func isRefusal(err error) bool {
	code := cell.CodeOf(err)
	return code == cell.Invalid || code == cell.TooLarge || code == cell.IDConflict
}

// send saves the queue from its head. It halves an append that is refused, to find the event at fault.
func (t *Tracker) send(ctx context.Context) {
	for limit := maxSend; ctx.Err() == nil; {
		events := t.head(limit)
		if len(events) == 0 {
			select {
			case <-t.queued:
			case <-ctx.Done():
			}
			continue
		}
		_, err := t.journal.Append(ctx, events)
		switch {
		case err != nil && !isRefusal(err):
			t.noteProblem(ctx, err)
			clock.Sleep(ctx, retryPause)
		case err != nil && len(events) > 1:
			limit = len(events) / 2
		case err != nil && cell.CodeOf(err) != cell.IDConflict:
			t.log.Warn("the journal refused an event", "tenant", events[0].Tenant, "sandbox", events[0].Sandbox, "error", err)
			t.finish(1, err)
		default: // an id that conflicts was saved before, under another lease
			t.finish(len(events), nil)
			limit = min(2*limit, maxSend)
		}
	}
}

func (t *Tracker) head(limit int) (events []event.Event) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.queue[:min(limit, len(t.queue))] {
		events = append(events, p.event)
	}
	return events
}

func (t *Tracker) noteProblem(ctx context.Context, err error) {
	t.mu.Lock()
	first := t.problem == nil
	t.problem = err
	t.mu.Unlock()
	if first && ctx.Err() == nil {
		t.log.Warn("usage events cannot be saved, and will be retried", "error", err)
	}
}

// finish takes events off the head of the queue, and tells those who wait for them.
func (t *Tracker) finish(n int, result error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.queue[:n] {
		for _, done := range p.done {
			done <- result
		}
	}
	clear(t.queue[:n])
	t.queue, t.problem = t.queue[n:], nil
}
