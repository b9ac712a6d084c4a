// Package vigil keeps a biller's entry in its database's roster, and watches the entries of the other billers.
package vigil

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// Interval is how often an entry is renewed.
	Interval = 250 * time.Millisecond
	// Silence is how long a biller may leave its entry alone before a standby takes it for dead or frozen.
	Silence = 6 * Interval
	// forgotten is how long it may before the entry is removed, and the files that it names may be swept.
	forgotten = 5 * time.Minute
	// patience is how long the database has to answer. A connection that has died without closing never does.
	patience = 5 * time.Second
)

// View is what one look at the database showed.
type View struct {
	Leader string // the session that has made the last commit
	// Silent says that the leader has left the roster, or has neither renewed its entry nor written, although it could have.
	Silent bool
	// Frozen says that some biller has stopped renewing its entry and has not left, so it may hold a lock.
	Frozen bool
	Work   Work    // the leader's
	Others int     // billers that are running
	Needed []int64 // the files that the billers need kept
}

// Vigil is one biller's. Its methods are safe for concurrent use, except that Look and Run must not overlap.
type Vigil struct {
	db      *billdb.DB
	name    string
	log     *slog.Logger
	files   atomic.Pointer[[]int64]
	view    atomic.Pointer[View]
	working atomic.Pointer[Working]

	quiet    quiet
	warnedAt time.Time // of a frozen commit that could not be ended
}

// New returns the Vigil of the session with a name, which needs some files kept.
func New(db *billdb.DB, name string, files []int64, log *slog.Logger) *Vigil {
	v := &Vigil{db: db, name: name, log: log}
	v.Need(files)
	return v
}

// Need replaces the files that this biller needs kept.
func (v *Vigil) Need(files []int64) { v.files.Store(&files) }

// View returns what the last Look showed. One must have succeeded.
func (v *Vigil) View() *View { return v.view.Load() }

// Look renews the biller's entry, and reads the others.
func (v *Vigil) Look(ctx context.Context) (err error) {
	roster, view := v.db.Roster(), &View{Silent: true}
	if err := roster.Renew(ctx, v.name, *v.files.Load()); err != nil {
		return err
	}
	// The head is read first, since a biller makes its entry before its first commit.
	var work int64
	if view.Leader, work, err = v.db.Activity(ctx); err != nil {
		return err
	}
	entries, err := roster.List(ctx)
	if err != nil {
		return err
	}
	present, works := splitWork(entries)
	view.Work = works[view.Leader]
	v.quiet.note(time.Now(), present)
	v.quiet.noteWork(view.Leader, work)
	for _, p := range present {
		silent := v.quiet.isSilent(p)
		if p.Name != v.name && p.Age.Abs() <= Silence {
			view.Others++
		}
		if p.Name == view.Leader {
			view.Silent = silent
		}
		view.Frozen = view.Frozen || silent
		if silent && p.Age > forgotten && p.Name != view.Leader { // the leader may hold a lock until someone has taken over
			v.remove(ctx, p.Name)
		} else {
			view.Needed = append(view.Needed, p.Files...)
		}
	}
	v.view.Store(view)
	return nil
}

// Run looks until ctx ends. It then removes the biller's entry, so that a standby takes over at once.
func (v *Vigil) Run(ctx context.Context) {
	var beside sync.WaitGroup
	beside.Go(func() { repeat(ctx, v.endFrozenCommit) })
	beside.Go(func() { repeat(ctx, v.renewWork) })
	beside.Go(func() { repeat(ctx, v.renew) })                 // on a full link, one connection can stall for seconds
	repeat(ctx, func(ctx context.Context) { _ = v.Look(ctx) }) // the biller's other requests tell of a database that fails
	beside.Wait()
	leaving, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*Interval)
	defer cancel()
	v.remove(leaving, v.name)
}

func (v *Vigil) renew(ctx context.Context) { _ = v.db.Roster().Renew(ctx, v.name, *v.files.Load()) }

// repeat makes a request after each Interval, until ctx ends.
func repeat(ctx context.Context, request func(context.Context)) {
	for clock.Sleep(ctx, Interval) {
		asking, cancel := context.WithTimeout(ctx, patience)
		request(asking)
		cancel()
	}
}

// endFrozenCommit frees the database of a biller that has stopped in the middle of a commit. It is tried again
// and again, since the commit may have begun only just before the biller was found to be silent.
func (v *Vigil) endFrozenCommit(ctx context.Context) {
	if !v.View().Frozen {
		return
	}
	err := v.db.EndFrozenCommit(ctx, Silence-2*Interval)
	if err != nil && ctx.Err() == nil && time.Since(v.warnedAt) > time.Minute {
		v.warnedAt = time.Now()
		v.log.Warn("cannot end a commit that the silent biller may have left open; if the server is up, give both billers one role", "error", err)
	}
}
