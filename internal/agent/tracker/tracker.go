package tracker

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
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	retryPause = 100 * time.Millisecond
	recallWait = 2 * time.Second // for a journal that may be a copy to bring its list up to date
	warnEvery  = time.Minute     // while nothing can be saved
)

// Options may all be left out.
type Options struct {
	Lease time.Duration // zero is DefaultLease
	Name  string        // see event.CheckTracker
	Log   *slog.Logger
	// Paced makes the tracker ask about its sandboxes by itself; see KeepAsking. Otherwise it renews only through Report.
	Paced   bool
	Resumed bool        // see Config
	Clock   clock.Clock // nil is the journal's, or else the machine's
}

// Tracker runs a Core against a journal. Give it the history with AddHistory, name the running sandboxes with Vouch,
// call Start, and then Record the changes. Its methods may be called concurrently. A method that waits for the journal returns when
// its ctx ends, and what it has queued stays queued.
type Tracker struct {
	seat       seat
	log        *slog.Logger
	now        func() Now
	life       context.Context // ends when the tracker is closed or fenced
	stop       context.CancelCauseFunc
	queued     chan struct{} // wakes the sender
	senderDone chan struct{}

	mu       sync.Mutex
	core     *Core
	answered chan struct{} // is closed and replaced at each answer of the journal
	problem  error         // why nothing is being saved
	warned   time.Duration // when the log last had that, on the steady clock
	draining bool          // no more renews fall due
}

// New fences any earlier tracker of that name and journal in this process, and reads the journal's list.
func New(ctx context.Context, r Recorder, o Options) (*Tracker, error) {
	lease := cmp.Or(o.Lease, DefaultLease)
	if lease < MinLease {
		return nil, cell.Errorf(cell.Invalid, "the lease must be at least %v, not %v", MinLease, lease)
	}
	if err := event.CheckTracker(o.Name); err != nil {
		return nil, cell.Errorf(cell.Invalid, "%v", err)
	}
	if keeper, can := methodsOf[clockKeeper](r, r.Running().Source); can && o.Clock == nil {
		o.Clock = keeper.Clock()
	}
	t := &Tracker{
		seat: seat{keyOf(r), o.Name}, log: cmp.Or(o.Log, slog.Default()), now: newClock(cmp.Or[clock.Clock](o.Clock, clock.System{})),
		queued: make(chan struct{}, 1), senderDone: make(chan struct{}), answered: make(chan struct{}),
	}
	t.life, t.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	t.takeSeat()
	began := t.now()
	for deadline := time.Now().Add(recallWait); mayChange(r.Running()) && time.Now().Before(deadline) && clock.Sleep(ctx, retryPause); {
	}
	t.core = NewCore(Config{Lease: lease, Name: o.Name, Paced: o.Paced, Resumed: o.Resumed}.Connect(r), began)
	go t.send(&Sender{Journal: r})
	return t, nil
}

// mayChange reports whether the cell may be about to correct a list. An image of a disk looks like a reboot until then.
func mayChange(list journal.Running) bool {
	return list.Behind || list.Unchecked && slices.ContainsFunc(list.Sandboxes, func(s journal.Sandbox) bool { return s.Ended != event.Unset })
}

// locked calls f under the lock with the time up to date, and then lets the sender see what f has queued.
func (t *Tracker) locked(f func(*Core)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	before := t.core.Mark()
	t.core.Observe(t.now())
	f(t.core)
	if t.core.Mark() != before {
		select {
		case t.queued <- struct{}{}:
		default:
		}
	}
}

// await returns once done, which it calls under the lock, is true.
func (t *Tracker) await(ctx context.Context, done func() bool) error {
	for {
		t.mu.Lock()
		finished, answered := done(), t.answered
		t.mu.Unlock()
		if finished {
			return nil
		}
		select {
		case <-answered:
		case <-t.life.Done():
			return context.Cause(t.life)
		case <-ctx.Done():
			return fmt.Errorf("not saved yet: %w", errors.Join(ctx.Err(), t.Problem()))
		}
	}
}

// save calls f under the lock, and returns once the journal has answered for everything that was then queued.
func (t *Tracker) save(ctx context.Context, f func(*Core)) error {
	if t.life.Err() != nil {
		return context.Cause(t.life)
	}
	var mark Mark
	t.locked(func(c *Core) {
		f(c)
		mark = c.Mark()
	})
	return t.await(ctx, func() bool { return t.core.Reached(mark) })
}

// flush also waits for the notes that follow from the journal's answers to the queued changes.
func (t *Tracker) flush(ctx context.Context) error {
	if err := t.save(ctx, func(*Core) {}); err != nil {
		return err
	}
	return t.save(ctx, func(*Core) {})
}

// AddHistory saves a part of the history, whose changes have passed CheckKept. Giving a change again is harmless.
// If it refuses one, the error is Refusals. A Paced tracker only queues the part, so that it can ask about every
// sandbox while the journal fails, and its Start returns the refusal.
func (t *Tracker) AddHistory(ctx context.Context, part []Change) error {
	for before := 0; before < len(part); before += MaxBatch {
		some := part[before:min(before+MaxBatch, len(part))]
		var all []*Pending
		replay := func(c *Core) { all = c.Replay(some) }
		var err error
		if !t.core.cfg.Paced {
			if err = t.save(ctx, replay); err == nil {
				err = t.refusalAmong(all, before)
			}
		} else if t.locked(replay); len(some) == MaxBatch && some[0].Name == some[MaxBatch-1].Name {
			// A sandbox keeps all its queued changes, and each of those slows the next.
			err = t.await(ctx, func() bool { return t.problem != nil || t.core.Reached(t.core.Mark()) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// refusalAmong returns the history's flaw, with its place if that is among some changes.
func (t *Tracker) refusalAmong(all []*Pending, before int) error {
	var flaw *Pending
	if t.locked(func(c *Core) { flaw = c.Flaw() }); flaw == nil {
		return nil
	}
	if i := slices.Index(all, flaw); i >= 0 {
		return Refusals{{before + i, flaw.Err}}
	}
	return flaw.Err
}

// Vouch takes the names of sandboxes that run, after their history. It renews none.
// It fails if a sandbox is known neither to the history nor to the journal.
func (t *Tracker) Vouch(names []Name) error {
	var unknown []Name
	t.locked(func(c *Core) { unknown = slices.DeleteFunc(slices.Clone(names), c.Vouch) })
	if len(unknown) == 0 {
		return nil
	}
	return cell.Errorf(cell.Invalid, "sandbox %.200q of tenant %.200q is named as running, but it is not in the history, and the journal has no run of it "+
		"by this tracker: put its start, adopt or wake in the history (names that are unknown: %d)", unknown[0].Sandbox, unknown[0].Tenant, len(unknown))
}

// VouchAnew is Vouch for a client that resumes; see Core.VouchAnew.
func (t *Tracker) VouchAnew(names []Name) error {
	t.locked(func(c *Core) {
		for _, name := range names {
			c.VouchAnew(name)
		}
	})
	return nil
}

// Start ends the history; see Core.Start. A second call only waits for the journal.
func (t *Tracker) Start(ctx context.Context, renew bool) (err error) {
	if err := t.save(ctx, func(*Core) {}); err != nil {
		return err
	}
	var ended []Name
	if t.locked(func(c *Core) { ended, err = c.Start(renew) }); err != nil {
		return err
	}
	for _, name := range ended {
		t.log.Warn("a sandbox has no stop and is not named as running, so it is taken to have ended", "tenant", name.Tenant, "sandbox", name.Sandbox)
	}
	return t.flush(ctx)
}

// Refusal is a change that will never be saved.
type Refusal struct {
	Index int // among the changes of the call, from 0
	Err   error
}

// Refusals is the error of a call whose other changes were saved. It wraps the first refusal's error.
type Refusals []Refusal

func (r Refusals) Error() string { return r[0].Err.Error() }

func (r Refusals) Unwrap() error { return r[0].Err }

// Record returns once the journal has answered for every change. If any was refused, the error is Refusals.
func (t *Tracker) Record(ctx context.Context, changes ...Change) error {
	_, err := t.RecordAll(ctx, changes)
	return err
}

// RecordAll is Record, and also returns the indexes of the changes that were outdated; see Core.IsOutdated.
func (t *Tracker) RecordAll(ctx context.Context, changes []Change) (outdated []int, err error) {
	if t.life.Err() != nil {
		return nil, context.Cause(t.life)
	}
	var all []*Pending
	t.locked(func(c *Core) { all = c.RecordAll(changes) })
	if err := t.await(ctx, func() bool { return !slices.ContainsFunc(all, t.core.isUnconfirmed) }); err != nil {
		return nil, err
	}
	var refusals Refusals
	t.locked(func(c *Core) {
		for i, p := range all {
			if p.Err != nil {
				refusals = append(refusals, Refusal{i, p.Err})
			} else if c.IsOutdated(p) {
				outdated = append(outdated, i)
			}
		}
	})
	if refusals != nil {
		return outdated, refusals
	}
	return outdated, nil
}

// Report renews the sandboxes that were alive at a time, and doubts those that were missing. It ignores a name
// that is not running. The caller must leave out any sandbox that has changed since it was asked about.
func (t *Tracker) Report(ctx context.Context, at Moment, alive, missing []Name) error {
	return t.save(ctx, func(c *Core) {
		at = c.byOwnUptime(at)
		for _, name := range alive {
			c.Report(at, name, true)
		}
		for _, name := range missing {
			c.Report(at, name, false)
		}
	})
}

// AwaitStop waits until the journal has shown whether a sandbox's queued stop is an old one that was given again, or ctx ends.
// Until then a resize would be refused.
func (t *Tracker) AwaitStop(ctx context.Context, name Name) {
	_ = t.await(ctx, func() bool { // Record meets the same error
		s := t.core.get(name)
		return s == nil || s.runs || !s.mayRun()
	})
}

// Runs reports whether a sandbox is running, by the changes that the tracker has been given.
func (t *Tracker) Runs(name Name) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.Runs(name)
}

// Status returns the tracker's size.
func (t *Tracker) Status() Status {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.Status()
}

// MaxLate returns how old a change may be when it is recorded.
func (t *Tracker) MaxLate() time.Duration { return t.core.maxLate }

// Problem returns why the journal is saving nothing, or nil.
func (t *Tracker) Problem() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.problem
}

// Close saves what is queued, unless ctx ends first, and stops. It leaves the sandboxes running, for the next tracker.
func (t *Tracker) Close(ctx context.Context) error {
	defer t.end(errClosed)
	if t.life.Err() != nil {
		return nil
	}
	t.locked(func(*Core) { t.draining = true })
	return t.flush(ctx)
}

// send appends what the Core has queued, until the tracker ends.
func (t *Tracker) send(sender *Sender) {
	defer close(t.senderDone)
	for t.life.Err() == nil {
		var batch *Batch
		if t.locked(func(c *Core) { batch = c.Next() }); batch == nil {
			select {
			case <-t.queued:
			case <-t.life.Done():
			}
			continue
		}
		saved, err := t.awaitLanding(sender.Send(t.life, batch, func() time.Duration { return t.now().Steady }))
		var refusal error
		t.locked(func(c *Core) {
			refusal = c.Settle(batch, saved, err)
			close(t.answered)
			t.answered = make(chan struct{})
		})
		if refusal != nil {
			t.log.Warn("the journal refused an event", "tenant", batch.Events[0].Tenant, "sandbox", batch.Events[0].Sandbox, "error", refusal)
		}
		if t.noteProblem(err) {
			clock.Sleep(t.life, retryPause)
		}
	}
}

// noteProblem takes the result of an append, and reports whether it was a failure to retry.
func (t *Tracker) noteProblem(err error) bool {
	if IsRefusal(err) || t.life.Err() != nil {
		err = nil
	}
	now := t.now().Steady
	t.mu.Lock()
	warn := err != nil && (t.problem == nil || now-t.warned >= warnEvery)
	if t.problem = err; warn {
		t.warned = now
	}
	t.mu.Unlock()
	switch {
	case warn && cell.CodeOf(err) == cell.Level:
		t.log.Error("the cell's level is too low for this tracker, so changes stay queued and nothing is billed until `plimsoll cell upgrade` has run", "error", err)
	case warn:
		t.log.Warn("usage events cannot be saved, and will be retried", "error", err)
	}
	return err != nil
}
