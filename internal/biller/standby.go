package biller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/vigil"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Of the billers of one database, the one that has made the last commit leads. Any other stands by: it reads and
// bills all that the leader does, from a checkpoint on, and writes nothing. It waits at each part until the leader
// has committed that. So it can take over with one empty commit, after which the old leader's commits fail.
//
// A standby's book is its own. The history that it had at its checkpoint stays in the database, where the leader
// spares it, and the history that it has made since waits in a scratch file until it takes over. Its first save must write all
// of that. So while each close waits for a save, as in a return at the cutoff, it adopts the leader's book from time to time.

const (
	// deference is how long a standby waits with a part, for a leader that runs and is not working. See labour.go.
	deference = 10 * time.Second
	// It waits so many times as long for one that works and has finished no bill, or whose close has come no nearer.
	deferencesForWork = 10
	// deferencePerByte, of sandboxes, adds about the time that the leader would need to load its state again and catch up.
	deferencePerByte = 16 * time.Nanosecond
	// followInterval is how often a standby reads the leader's commits, while it has no part waiting.
	followInterval = 2 * time.Second
	// longestStandby is how long a standby keeps its own book, and so keeps the leader from sweeping old history.
	longestStandby = 24 * time.Hour
)

const leaderIsSilent = "the biller that led has stopped or frozen"

// errStoodLong has a standby drop its own book for the leader's.
var errStoodLong = errors.New("the standby lets go of the history that it has gathered")

// standby is the closing stage's state while another biller leads.
type standby struct {
	began     time.Time
	inherited []int64 // the files of its checkpoint that its book may read
	firstFile int64   // the lowest that its book may write

	followedAt, heardAt time.Time // when it last read the leader's commits, and last knew it to be running
}

// firstFile returns a number above those of all files that the database has, or has lost in a failover, and above
// those that a leader will write. A leader's own numbers began at its start, and rise more slowly than microseconds.
func firstFile(saved *core.Saved) int64 {
	const gap = 1 << 10
	return max(saved.LastFile+gap, time.Now().UnixMicro())
}

func (p *pass) noteStandby(standby bool) {
	if p.OnStandby != nil {
		p.OnStandby(standby)
	}
}

// awaitSave lets a biller that will stand by skip a long transcript, since a leader that has one saves its book soon. It waits
// no longer than billing that transcript would take, or than the leader runs.
func (p *pass) awaitSave(ctx context.Context, session *billdb.Session) error {
	const perPage, worthWaiting = 15 * time.Millisecond, 30 * time.Second
	loaded := session.Last()
	if loaded == nil {
		return nil
	}
	replay := time.Duration(loaded.TranscriptPages()) * cmp.Or(p.replayPerPage, perPage)
	if replay < worthWaiting || p.vigil.View().Silent {
		return nil
	}
	p.Log.Info("waiting for the biller that leads to save its state", "at_most", replay)
	for until := time.Now().Add(replay); session.Last().File == loaded.File && !p.vigil.View().Silent && time.Now().Before(until); {
		if !clock.Sleep(ctx, vigil.Interval) {
			return ctx.Err()
		}
		if err := p.ask(ctx, func(ctx context.Context) error { return session.Follow(ctx, nil) }); err != nil {
			return err
		}
		p.vigil.Need(session.Last().Files())
	}
	return nil
}

// stretch doubles a wait for each close that this biller has lost to a takeover which then closed nothing either.
// So whatever has two billers misjudge each other, one is soon left to finish.
func (b *biller) stretch(wait time.Duration) time.Duration { return wait << min(b.lostCloses, 16) }

// leaderIsGone reports whether the leader has left, or has been silent for long enough since it was last heard.
func (p *pass) leaderIsGone(heardAt time.Time) bool {
	view := p.vigil.View()
	return view.Silent && (!view.Frozen || time.Since(heardAt) >= p.stretch(vigil.Silence)-vigil.Silence)
}

// findsLeaderGone is leaderIsGone for a standby, which asks again and again.
func (c *closing) findsLeaderGone() bool {
	if !c.vigil.View().Silent {
		c.standby.heardAt = time.Now()
	}
	return c.leaderIsGone(c.standby.heardAt)
}

// takeRole returns nil and has the writer lead, unless another biller does.
func (p *pass) takeRole(ctx context.Context, w *writer, saved *core.Saved) (*standby, error) {
	if p.leaderIsGone(time.Now()) || w.session.Leader() == w.session.Name() {
		left, err := w.inheritance(ctx)
		if err == nil && saved.Checkpoint == nil && saved.ClosedThrough == event.Unset { // or two would lead a new database until its first slice
			err = p.ask(ctx, w.session.Touch)
		}
		if err != nil {
			return nil, err
		}
		p.vigil.Need(nil)
		w.lead(left)
		p.noteStandby(false)
		return nil, nil
	}
	p.Log.Info("standing by, as another biller is closing the windows")
	p.noteStandby(true)
	s := &standby{began: time.Now(), heardAt: time.Now(), firstFile: saved.LastFile + 1}
	if last := saved.Checkpoint; last != nil {
		s.inherited = historyOf(last)
	}
	w.inherited = s.inherited
	return s, nil
}

// historyOf lists the files that a book may still read once it has been loaded from a checkpoint.
func historyOf(c *core.Checkpoint) []int64 {
	return slices.DeleteFunc(c.State.Files(), func(file int64) bool { return file == c.File || file == c.Ledger || file == c.Entries })
}

// adoptIfDue has a standby take the book that the leader has saved with a close, if its own history is more to write than that book.
func (c *closing) adoptIfDue() error {
	w, book := c.writer, c.closer.Book()
	if c.standby == nil || !c.closer.MayAdopt(c.last) {
		return nil
	}
	retired := book.Store().RetiredBytes()
	if retired+w.ownBacklog() < c.savedBytes(book.Bytes()-retired+book.Store().StowedBytes()) {
		return nil
	}
	began := time.Now()
	c.vigil.Need(slices.Concat(c.standby.inherited, c.last.Files()))
	if err := c.closer.Adopt(c.last); err != nil {
		return err
	}
	w.dropOwn()
	c.standby.inherited = historyOf(c.last)
	w.inherited = c.standby.inherited
	c.vigil.Need(w.inherited)
	c.Log.Log(w.ctx, levelOfStage(true, began), "adopted the leader's state", "as_of", c.last.AsOf, "took", time.Since(began))
	return nil
}

// watchLead returns ErrOvertaken once the database has lost the leader's commits, or has another leader.
// In a stall there is no commit to show that.
func (w *writer) watchLead(ctx context.Context) error {
	for clock.Sleep(ctx, time.Second) {
		if lead := w.lastLead.Load(); lead != nil {
			if err := w.ask(ctx, lead.Verify); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// keepWatch follows the leader now and then, and takes over if it is silent. A standby that is still catching up,
// such as the old leader after a restart, leaves the first try to any other.
func (c *closing) keepWatch() error {
	const headStart = 4 * vigil.Interval
	if c.findsLeaderGone() && (c.level.Load() || time.Since(c.standby.heardAt) > headStart) {
		return c.takeOver(leaderIsSilent)
	}
	if time.Since(c.standby.followedAt) < followInterval || c.last == nil { // a new database is first followed in commitFirst
		return nil
	}
	return c.follow()
}

// awaitLeader returns once the leader has made done true, or this biller leads.
func (c *closing) awaitLeader(ctx context.Context, done func() bool) error {
	closingAt, workedAt, work := time.Now(), time.Now(), c.vigil.View().Work
	for c.standby != nil && !done() {
		if now := c.vigil.View().Work; !now.At.IsZero() && !now.At.Equal(work.At) {
			if work, workedAt = now, time.Now(); work.Closing {
				closingAt = workedAt
			}
		}
		closed := c.closed
		deference := c.stretch(c.deference + time.Duration(c.closer.Book().Bytes())*deferencePerByte)
		var err error
		switch {
		case c.findsLeaderGone():
			err = c.takeOver(leaderIsSilent)
		case time.Since(workedAt) > deference || time.Since(closingAt) > deferencesForWork*deference:
			err = c.takeOver("the biller that led has fallen behind this one")
		default:
			err = c.follow()
		}
		if err != nil || c.standby == nil || done() {
			return err
		}
		if !closed.Includes(c.closed) {
			closingAt, workedAt = time.Now(), time.Now()
		}
		if !clock.Sleep(ctx, vigil.Interval/2) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// follow takes in the leader's commits.
func (c *closing) follow() error {
	w, session := c.writer, c.writer.session
	if err := c.ask(w.ctx, func(ctx context.Context) error { return session.Follow(ctx, c.standby.inherited) }); err != nil {
		return err
	}
	saved := session.Saved()
	if saved.LastFile >= c.standby.firstFile {
		return fmt.Errorf("%w: files with this one's numbers", core.ErrOutdated)
	}
	if err := c.closer.Follow(saved); err != nil {
		return err
	}
	if saved.Checkpoint != nil {
		c.last = saved.Checkpoint
		c.advertiseBase(session.Base())
	}
	if !c.closed.Includes(session.Closed()) {
		_ = w.update(w.ctx, nil, func() { w.unnamed = nil }) // the leader has named those before it went on
	}
	c.noteClosed(session)
	w.noteBase()
	if c.OnResumed != nil {
		c.OnResumed(c.closed.Whole, c.window)
	}
	c.standby.followedAt = time.Now()
	return nil
}

// takeOver makes this biller the leader. It does nothing if another commits meanwhile.
func (c *closing) takeOver(why string) error {
	w := c.writer
	if err := c.follow(); err != nil {
		return err
	}
	left, err := w.inheritance(w.ctx)
	if err == nil {
		err = c.ask(w.ctx, w.session.Touch) // the vigil ends a frozen commit that is in the way
	}
	if errors.Is(err, billdb.ErrOvertaken) {
		return nil
	}
	if err != nil {
		return err
	}
	c.Log.Info("took over the billing", "why", why, "closed_through", c.closed.Whole)
	c.standby = nil
	if soonest := time.Now().Add(longestHush); c.checkpointAt.Before(soonest) { // a close may be waiting
		c.checkpointAt, c.staleAt = soonest, max(c.staleAt, c.closer.Book().AsOf.Add(longestHush))
	}
	for _, losses := range c.losses {
		if err := losses.lead(w.ctx); err != nil {
			return err
		}
	}
	c.noteStandby(false)
	w.lead(left)
	return c.recallFindings(w.ctx)
}

// checkStandby returns errStoodLong if the standby's own history has grown large or old, and now is a good time to
// be without a standby: the leader has just closed a window.
func (c *closing) checkStandby() error {
	if c.standby != nil && c.level.Load() && (c.writer.own.size() > int(c.Memory/4) || time.Since(c.standby.began) > longestStandby) {
		return errStoodLong
	}
	return nil
}
