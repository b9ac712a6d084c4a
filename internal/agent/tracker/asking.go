package tracker

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	askTick = 50 * time.Millisecond // well within the journal's grace, so that renews are not moved
	// claimWait is how long a start waits for the answers about the sandboxes that the history left out.
	// The daemon's function may need a lock that the caller of StartAsking holds.
	claimWait = time.Second
)

// StartAsking is Start for a Paced tracker. From then on the tracker calls alive before each renew, and for each
// listed sandbox that the history leaves out. With a nil alive, it renews every running sandbox and ends those others.
func (t *Tracker) StartAsking(ctx context.Context, alive func(Name) bool) error {
	unmentioned, err := t.start(ctx, true)
	if err != nil {
		return err
	}
	claimed := make(chan struct{})
	go func() { // Close does not wait for it, as alive may be waiting for Close's caller
		t.claim(unmentioned, answers(unmentioned, alive, false))
		close(claimed)
		for t.askDue(alive); clock.Sleep(t.life, askTick); {
			t.askDue(alive)
		}
	}()
	select {
	case <-claimed:
	case <-time.After(claimWait):
	}
	return t.flush(ctx)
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
		said := answers(q.Names, alive, true)
		t.locked(func(c *Core) { c.Answer(q, said) })
		if len(q.Names) < MaxBatch {
			return
		}
	}
}

// answers asks about each sandbox. With no function to ask, every answer is the given one.
func answers(names []Name, alive func(Name) bool, otherwise bool) []bool {
	said := make([]bool, len(names))
	for i, name := range names {
		said[i] = otherwise
		if alive != nil {
			said[i] = alive(name)
		}
	}
	return said
}
