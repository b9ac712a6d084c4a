package tracker

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const askTick = 50 * time.Millisecond // well within the journal's grace, so that renews are not moved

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
		found := make([]Name, 0, len(q.Names))
		for _, name := range q.Names {
			if alive(name) {
				found = append(found, name)
			} else { // at once, since a no is dated by its answer
				t.locked(func(c *Core) { c.answerFor(q, false, name) })
			}
		}
		if len(found) > 0 {
			t.locked(func(c *Core) { c.answerFor(q, true, found...) })
		}
		if len(q.Names) < MaxBatch {
			return
		}
	}
}
