package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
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
	recallWait   = 2 * time.Second // for a journal that may be a copy to bring its list up to date
	maxSend      = 1000            // events in one append
)

var errTrackerClosed = cell.Errorf(cell.Unavailable, "the tracker is closed")

// Recorder is what a Tracker needs of a journal. Package memjournal has one for tests.
// One that wraps a Journal should pass on its list, and each append's context and ids. One that makes its own list
// should have Lookup and Backfill, without which a late change can be billed wrongly. With Options.Grants, it must have AppendUngranted.
type Recorder interface {
	Append(ctx context.Context, events []event.Event) ([]Saved, error)
	Running() Running
}

// TrackOptions may all be left out, on a host that has no sandboxes.
type TrackOptions struct {
	// History is what really happened, by the daemon's own record or its runtime's. It has the changes
	// of every sandbox that is running, from the Start, Adopt or Wake of its present run or earlier,
	// and of every one whose stop Record has not confirmed, each sandbox's in the order in which they
	// happened. Those that were saved are not saved again.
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
	journal  Recorder
	recovery recoverer // or nil
	alive    func(Name) bool
	log      *slog.Logger
	now      func() reading
	stop     context.CancelFunc
	sending  sync.WaitGroup
	queued   chan struct{}
	closed   <-chan struct{}

	mu       sync.Mutex
	cycles   *lifecycles
	flushes  []chan<- error // wait until nothing is left to save; each has room for the result
	problem  error          // why nothing is being saved
	draining bool           // no more renews fall due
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
		journal: journal, recovery: recovererOf(journal), alive: o.Alive, log: cmp.Or(o.Log, slog.Default()), now: newClock(), stop: stop, closed: life.Done(),
		queued: make(chan struct{}, 1),
	}
	t.cycles = newLifecycles(lease, t.now())
	for deadline := time.Now().Add(recallWait); mayChange(journal.Running()) && time.Now().Before(deadline) && clock.Sleep(ctx, retryPause); {
	}
	t.cycles.queueHistory(o.History)
	for warned := false; ; warned = true {
		err := t.cycles.survey(ctx, journal, t.recovery, t.now)
		if err == nil {
			break
		} else if !warned && ctx.Err() == nil {
			t.log.Warn("the history cannot be compared with the journal, and will be retried", "error", err)
		}
		if !clock.Sleep(ctx, retryPause) {
			stop()
			return nil, fmt.Errorf("not saved yet: %w", errors.Join(ctx.Err(), err))
		}
	}
	t.sending.Go(func() { t.send(life) })
	if err := t.flush(ctx); err != nil {
		stop()
		t.sending.Wait()
		return nil, err
	}
	go t.renew(life) // Close does not wait for it, as Alive may be waiting for Close's caller
	return t, nil
}

// locked calls f under the lock, with the time up to date.
func (t *Tracker) locked(f func(*lifecycles)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cycles.clock.observe(t.now())
	f(t.cycles)
}

func (t *Tracker) wakeSender() {
	select {
	case t.queued <- struct{}{}:
	default:
	}
}

// Record saves a change. Give each sandbox's changes in order, as soon as they have happened.
//
// An error with the code Invalid, TooLarge or IDConflict is a refusal, and changes nothing. If ctx ends
// first, the change stays in the queue and is saved when the journal can, so there is no need to give it again.
// One that grows too old for the journal in the queue still takes effect, and is an error only if it has meters, which are lost.
func (t *Tracker) Record(ctx context.Context, c Change) (err error) {
	if err := c.Check(); err != nil {
		return err
	}
	c.Meters, c.Labels = maps.Clone(c.Meters), maps.Clone(c.Labels) // it may outlast the call
	var queued *task
	done := make(chan error, 1)
	t.locked(func(l *lifecycles) { queued, err = l.record(c, func(err error) { done <- err }) })
	if err != nil {
		return err
	}
	t.wakeSender()
	if err = t.await(ctx, done); err != nil {
		t.locked(func(*lifecycles) { queued.unheeded = true })
	}
	return err
}

// lookUp asks about the changes that happened before the tracker began. They wait while it fails.
func (t *Tracker) lookUp(ctx context.Context) {
	var questions []event.Event
	var asked event.Time
	if t.locked(func(l *lifecycles) { questions, asked = l.lateQuestions(maxSend), l.clock.now }); len(questions) == 0 {
		return
	}
	found, err := t.recovery.Lookup(ctx, questions)
	if err != nil && !isRefusal(err) {
		t.noteProblem(ctx, nil, err)
		clock.Sleep(ctx, retryPause)
		return
	}
	t.locked(func(l *lifecycles) { l.told(len(questions), found, asked) })
}

// Close saves what is queued, unless ctx ends first, and stops renewing. Sandboxes are left
// running, for the next Track to take up. The journal stays open.
func (t *Tracker) Close(ctx context.Context) error {
	defer t.sending.Wait()
	defer t.stop()
	t.locked(func(*lifecycles) { t.draining = true })
	return t.flush(ctx)
}

// flush waits until nothing is left to save. What is refused is only logged.
func (t *Tracker) flush(ctx context.Context) error {
	select {
	case <-t.closed:
		return nil
	default:
	}
	done := make(chan error, 1)
	idle := false
	t.locked(func(l *lifecycles) {
		if idle = len(l.unsure) == 0 && len(l.asking) == 0 && len(l.ready) == 0; !idle {
			t.flushes = append(t.flushes, done)
		}
	})
	if idle {
		return nil
	}
	t.wakeSender()
	return t.await(ctx, done)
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

// renew only notes which sandboxes are alive, so nothing grows while the journal fails. The renews
// follow when it is back, with the times at which they were due.
func (t *Tracker) renew(ctx context.Context) {
	for clock.Sleep(ctx, renewTick) {
		var asked event.Time // before Alive answers, so no renew is dated after a death
		var due []Name
		t.locked(func(l *lifecycles) {
			if asked = l.clock.now; !t.draining {
				due = l.due()
			}
		})
		if len(due) == 0 {
			continue
		}
		alive := make([]bool, len(due))
		for i, name := range due {
			alive[i] = t.alive == nil || t.alive(name)
		}
		t.locked(func(l *lifecycles) {
			for i, name := range due {
				l.heard(name, asked, alive[i])
			}
		})
		t.wakeSender()
	}
}

// isRefusal reports whether the journal will never take the event.
func isRefusal(err error) bool {
	code := cell.CodeOf(err)
	return code == cell.Invalid || code == cell.TooLarge || code == cell.IDConflict
}

// send saves what the sandboxes have to save. It halves an append that is refused, to find the event at fault.
func (t *Tracker) send(ctx context.Context) {
	out := saver{journal: t.journal, recovery: t.recovery, now: t.now}
	for limit := maxSend; ctx.Err() == nil; {
		t.lookUp(ctx)
		steps := t.plan(limit)
		if len(steps) == 0 {
			select {
			case <-t.queued:
			case <-ctx.Done():
			}
			continue
		}
		saved, err := out.save(ctx, steps)
		switch {
		case err != nil && !isRefusal(err):
			if cell.CodeOf(err) == cell.JournalFull { // so many may never fit
				limit = max(len(steps)/2, 1)
			}
			t.noteProblem(ctx, steps, err)
			clock.Sleep(ctx, retryPause)
		case err != nil && len(steps) > 1:
			limit = len(steps) / 2
		default:
			if err != nil && cell.CodeOf(err) != cell.IDConflict {
				t.log.Warn("the journal refused an event", "tenant", steps[0].event.Tenant, "sandbox", steps[0].event.Sandbox, "error", err)
			} else {
				limit = min(2*limit, maxSend)
			}
			t.locked(func(*lifecycles) {
				t.problem = nil
				answer(steps, saved, err)
			})
		}
	}
}

// plan returns the next events to save. If there are none, it tells those who wait for that.
func (t *Tracker) plan(limit int) (steps []step) {
	var asked event.Time
	t.locked(func(l *lifecycles) {
		if len(l.unsure) > 0 {
			asked = l.clock.now
		}
	})
	var list Running
	if asked != 0 {
		list = t.journal.Running()
	}
	t.locked(func(l *lifecycles) {
		if asked != 0 {
			l.relist(list, asked)
		}
		if steps = l.plan(limit); len(l.asking) > 0 {
			t.wakeSender()
		} else if len(steps) == 0 {
			for _, done := range t.flushes {
				done <- nil
			}
			t.flushes = nil
		}
	})
	return steps
}

func (t *Tracker) noteProblem(ctx context.Context, steps []step, err error) {
	t.mu.Lock()
	first := t.problem == nil
	t.problem = err
	failed(steps)
	t.mu.Unlock()
	if first && ctx.Err() == nil {
		t.log.Warn("usage events cannot be saved, and will be retried", "error", err)
	}
}
