package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// An image of a destroyed disk reaches the recovered cell, and raises the bound, before the operator repeats the loss.
func TestP6ALossInARecoveryStartsAtTheBoundThatTheSurvivorKnew(t *testing.T) {
	for _, confirmed := range []bool{false, true} {
		r := newRig(t)
		r.enrol("slow")
		h := r.enrol("h")
		r.run(2 * time.Second)
		known := r.now.Wall
		h.send(known)
		r.run(5 * time.Second)
		r.id.Life, r.id.Published = 2, r.now.Wall
		r.failOver()

		h = r.connect(h.again())
		raised := r.now.Wall
		h.send(raised)
		r.settle()
		r.check(r.ask(func(done func(error), now clock.Now) { r.leader.RaisePublished(raised, done, now) }))
		want := known
		if confirmed {
			r.check(r.ask(r.leader.ConfirmRecovery))
			want = raised
		}
		r.failOver()
		r.run(10 * time.Second)
		r.check(r.declareLost(h))
		if _, losses := r.follower.applied.Open(known, event.MaxTime); len(losses) != 1 || event.Time(losses[0].From) != want {
			t.Errorf("confirmed %t: the losses are %v, want one from %d", confirmed, losses, want)
		}
	}
}
