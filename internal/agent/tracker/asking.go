package tracker

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	askTick = 50 * time.Millisecond
	// answersWait is how long answers wait for the rest of their sweep. It is well within the journal's grace, so that renews are not moved.
	answersWait = 100 * time.Millisecond
)

// KeepAsking is for a Paced tracker. Until the tracker ends, it calls alive before each renew, also while the history waits
// for the journal. With a nil alive, it renews each sandbox that was named at the start or has been taken since.
// Close does not wait for it, as alive may be waiting for Close's caller.
func (t *Tracker) KeepAsking(alive func(Name) bool) {
	if alive == nil {
		alive = func(name Name) (yes bool) {
			t.locked(func(c *Core) { yes = c.presumedAlive(name) })
			return yes
		}
	}
	for clock.Sleep(t.life, askTick) {
		t.askDue(alive)
	}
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
		more := len(q.Names) >= MaxBatch
		for len(q.Names) > 0 && t.life.Err() == nil {
			q = t.askSome(q, alive)
		}
		if !more {
			return
		}
	}
}

// askSome asks about a question's sandboxes for up to answersWait, and returns a fresh question with the rest.
func (t *Tracker) askSome(q Question, alive func(Name) bool) (rest Question) {
	found, asked := make([]Name, 0, len(q.Names)), 0
	for began := time.Now(); asked < len(q.Names) && (asked == 0 || time.Since(began) < answersWait); asked++ {
		if name := q.Names[asked]; alive(name) {
			found = append(found, name)
		} else { // at once, since a no is dated by its answer
			t.locked(func(c *Core) { c.answerFor(q, false, name) })
		}
	}
	t.locked(func(c *Core) {
		c.answerFor(q, true, found...)
		rest = c.question(q.Names[asked:])
	})
	return rest
}
