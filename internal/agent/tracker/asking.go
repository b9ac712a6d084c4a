package tracker

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
)

const (
	askTick = 50 * time.Millisecond // well within the journal's grace, so that renews are not moved
	// claimWait is how long a start waits for the first answer about each sandbox.
	// The daemon's function may need a lock that the caller of StartAsking holds.
	claimWait = time.Second
)

// StartAsking is Start for a Paced tracker. The tracker calls alive before each renew, also while the history waits for
// the journal, and for each listed sandbox that the history leaves out.
// With a nil alive, it renews every running sandbox and ends those others.
func (t *Tracker) StartAsking(ctx context.Context, alive func(Name) bool) error {
	toClaim, claimed := make(chan []Name, 1), make(chan struct{})
	go t.keepAsking(alive, toClaim, claimed) // Close does not wait for it, as alive may be waiting for Close's caller
	unmentioned, err := t.start(ctx, alive == nil)
	if err != nil {
		return err
	}
	toClaim <- unmentioned
	select {
	case <-claimed:
	case <-time.After(claimWait):
		t.locked((*Core).renewUnanswered)
	}
	return t.flush(ctx)
}

// keepAsking is the only caller of alive, until the tracker ends. It closes claimed once it has asked about the names from toClaim.
func (t *Tracker) keepAsking(alive func(Name) bool, toClaim <-chan []Name, claimed chan<- struct{}) {
	for {
		select {
		case <-t.life.Done():
			return
		case unmentioned := <-toClaim:
			said := answers(unmentioned, alive)
			if err := checkAlive(alive, unmentioned, said); err != nil {
				t.log.Error("this tracker has stopped for good", "error", err)
				t.end(err)
				close(claimed)
				return
			}
			t.claim(unmentioned, said)
			if slices.Contains(said, true) {
				t.askDue(alive) // so the start saves their renews, even if Close follows at once
			}
			for t.life.Err() == nil && t.claimDropped(alive) {
				t.askDue(alive)
			}
			if alive != nil && t.reliesOnJournal() && !t.warnOfLacking() {
				go t.watchForLacking()
			}
			t.askDue(alive) // the history's sandboxes wait for their first renew
			close(claimed)
		case <-time.After(askTick):
		}
		t.askDue(alive)
	}
}

// checkAlive takes the answers for the sandboxes that the history left out. A daemon that keeps a history leaves out
// the sandboxes that have died, which may be all of them. Those must not run on because alive says yes by default.
func checkAlive(alive func(Name) bool, names []Name, said []bool) error {
	i := slices.Index(said, true)
	if i < 0 || !alive(Name{Tenant: names[i].Tenant, Sandbox: rand.Text()}) {
		return nil
	}
	return cell.Errorf(cell.Invalid, "Alive says yes to a made-up name, so it cannot show that sandbox %.200q runs: "+
		"make it say no for a name that the daemon does not know", names[i].Sandbox)
}

// askDue asks about every sandbox that is due, a batch at a time, and holds no lock while it asks.
func (t *Tracker) askDue(alive func(Name) bool) {
	for t.life.Err() == nil {
		var q Question
		t.locked(func(c *Core) {
			if !t.draining {
				q = c.Due()
			}
		})
		if len(q.Names) == 0 {
			return
		}
		found := make([]Name, 0, len(q.Names))
		for _, name := range q.Names {
			if alive == nil || alive(name) {
				found = append(found, name)
			} else { // at once, since a start may stop waiting before the batch ends
				t.locked(func(c *Core) { c.answerFor(q, false, name) })
			}
		}
		t.locked(func(c *Core) { c.answerFor(q, true, found...) })
		if len(q.Names) < MaxBatch {
			return
		}
	}
}

// answers asks about each sandbox. With no function to ask, every answer is no.
func answers(names []Name, alive func(Name) bool) []bool {
	said := make([]bool, len(names))
	for i, name := range names {
		said[i] = alive != nil && alive(name)
	}
	return said
}
