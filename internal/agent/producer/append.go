package producer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// sharedCommit is a commit that appends wait for. The first of them has it written.
type sharedCommit struct {
	commit   *journal.Commit
	ended    chan struct{}
	err      error  // set before that
	panicked string // or this
}

// Append saves all of the events or none, and returns after the sync. It may put their values and
// labels in order. Refusals are *cell.Error. If ctx ends first, the events may still be saved.
func (p *Producer) Append(ctx context.Context, events []event.Event) ([]Saved, error) {
	if err := journal.Check(events); err != nil {
		return nil, err
	}
	return p.AppendAll(ctx, journal.Slice(events))
}

// AppendUngranted is Append, except that no event waits for a grant.
func (p *Producer) AppendUngranted(ctx context.Context, events []event.Event) ([]Saved, error) {
	if err := journal.Check(events); err != nil {
		return nil, err
	}
	return p.AppendCall(ctx, &journal.Call{SaveUngranted: true}, journal.Slice(events))
}

// AppendAll is Append for events that are normalized.
func (p *Producer) AppendAll(ctx context.Context, events journal.Events) ([]Saved, error) {
	return p.AppendCall(ctx, new(journal.Call), events)
}

// AppendCall is AppendAll on the call's terms.
func (p *Producer) AppendCall(ctx context.Context, call *journal.Call, events journal.Events) (saved []Saved, err error) {
	called := time.Now()
	call = cmp.Or(call, new(journal.Call))
	p.awaitFirstWelcome(ctx)
	err = p.withGrants(ctx, call, func() (err error) {
		saved, err = p.appendWhenReady(ctx, call, events)
		if lacksIDs := errors.Is(err, journal.ErrIDsLacking) || errors.Is(err, journal.ErrReadingIDs); lacksIDs && p.awaitRecall(ctx) {
			saved, err = p.appendWhenReady(ctx, call, events)
		}
		return err
	})
	if err != nil || call.Confirmation == nil {
		return saved, err
	}
	return p.confirm(ctx, call.Confirmation, saved, called)
}

// firstWelcomeWait is how long after its start a host counts as cut off, if it has had no welcome.
const firstWelcomeWait = 5 * time.Second

// awaitFirstWelcome keeps events from a new journal that may have been reading its host's ids when it was last open.
// One saved event would hold the cell's watermark for all of the next reading.
func (p *Producer) awaitFirstWelcome(ctx context.Context) {
	if !p.welcomeBy.IsZero() && time.Now().Before(p.welcomeBy) {
		p.within(ctx, time.Until(p.welcomeBy), func() bool { return !p.journal.MayReadIDsFirst() })
	}
}

// awaitRecall gives the journal as long to read its host's ids as to get a grant, and reports whether it has.
func (p *Producer) awaitRecall(ctx context.Context) bool {
	return p.within(ctx, journal.GrantWait, func() bool { return !p.journal.LacksIDs() })
}

// bulkyEvents is the size from which an append and a compaction take turns.
const bulkyEvents = 1 << 16

// replyTime is how long its caller is given to be done with the results.
const replyTime = 2 * time.Second

func (p *Producer) appendOnce(ctx context.Context, call *journal.Call, events journal.Events, mayPause bool) ([]Saved, error) {
	if events.Len() >= bulkyEvents {
		if err := p.bulky.enter(ctx); err != nil {
			return nil, err
		}
		defer func() {
			p.compactFrom = p.cfg.Clock.Now().Boot + replyTime
			p.bulky.leave()
		}()
	}
	if err := p.lockBy(ctx); err != nil {
		return nil, err
	}
	saved := make([]Saved, events.Len())
	var shared *sharedCommit
	var err error
	var first, due, overdue bool
	func() {
		defer p.mu.Unlock()
		now := p.cfg.Clock.Now()
		if mayPause && p.saysFarewells && p.journal.HasSlept(now) {
			err = errSlept
			return
		}
		if mayPause && p.shipper.PausesAppends(now) {
			err = errPaused
			return
		}
		call.CutOff = !p.shipper.CanLand()
		var commit *journal.Commit
		if commit, err = p.journal.AppendCall(call, events, saved, now); commit != nil {
			if first = p.newest == nil || p.newest.commit != commit; first {
				p.newest = &sharedCommit{commit: commit, ended: make(chan struct{})}
			}
			shared = p.newest
		}
		due, overdue = p.journal.IDPressure()
		p.wakeHolds()
		p.wakeGrants()
	}()
	if err == nil && shared != nil {
		err = p.share(ctx, shared, first)
	}
	if err != nil {
		return nil, err
	}
	if due {
		p.tendNow.raise()
	}
	if overdue {
		p.relieveIDs(ctx)
	}
	return saved, nil
}

// lockBy takes the lock, unless ctx has ended or its deadline comes first. The lock is held across a
// sync now and then, as when a segment is begun.
func (p *Producer) lockBy(ctx context.Context) error {
	if err := ctx.Err(); err != nil || p.mu.TryLock() {
		return err
	}
	if _, timed := ctx.Deadline(); !timed {
		p.mu.Lock()
		return nil
	}
	locked := make(chan struct{})
	go func() {
		p.mu.Lock()
		select {
		case locked <- struct{}{}:
		case <-ctx.Done():
			p.mu.Unlock()
		}
	}()
	select {
	case <-locked:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// relieveIDs holds a caller back until the ids in memory are within their limit again.
func (p *Producer) relieveIDs(ctx context.Context) {
	if p.tender.enter(ctx) != nil {
		return
	}
	relieved := make(chan struct{})
	go func() {
		defer close(relieved)
		defer p.tender.leave()
		_, _ = p.do(func() *journal.Job { // the chores try again, and report a failure
			if _, overdue := p.journal.IDPressure(); !overdue {
				return nil
			}
			return p.journal.NextIDJob()
		})
	}()
	select {
	case <-relieved:
	case <-ctx.Done():
	}
}

// share returns the commit's result. The commit goes on if its callers give up.
func (p *Producer) share(ctx context.Context, s *sharedCommit, first bool) error {
	if first && ctx.Done() == nil {
		p.write(s)
	} else if first {
		p.writeInBackground(s)
	}
	select {
	case <-s.ended:
	case <-ctx.Done():
		return fmt.Errorf("the events may or may not be saved: %w", ctx.Err())
	}
	if s.panicked != "" {
		panic(s.panicked)
	}
	return s.err
}

// write is the group commit: whoever gets the writer first syncs for all who queue behind.
func (p *Producer) write(s *sharedCommit) {
	defer close(s.ended)
	defer func() {
		if cause := recover(); cause != nil {
			s.panicked = fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		}
	}()
	p.writer <- struct{}{}
	defer p.writer.leave()
	var done, paced bool
	var job *journal.Job
	// The result is read under the same lock as the finish, so that the callers wait for no other holder of it.
	advance := func() {
		if job != nil {
			_ = p.finish(job) // the commit's own result says more
			paced = p.shipper.WaitsForPace()
		}
		if done, s.err = s.commit.Result(); !done {
			job = p.journal.NextCommit()
		}
	}
	p.locked(advance)
	for !done {
		if job == nil { // a commit is under way with no writer
			panic("producer: an earlier commit panicked, and its caller carried on")
		}
		job.Run()
		p.locked(advance)
		if !paced {
			p.sendNow.raise()
		}
	}
}
