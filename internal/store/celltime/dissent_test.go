package celltime

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Its kept time agrees with its wall clock, and that with the others, but the kept time not with them.
func TestAReplicaAtTheEdgeOfTheToleranceDoesNotDissent(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Second, -3 * time.Second, -Tolerance} {
		c := proven()
		c.wrong[2] = wrong
		c.keepers[2].Restore(Kept{Offset: clock.OffsetOf(start.Add(-Tolerance-500*time.Millisecond), 0)})
		if off, v := c.run(time.Second); off != 0 || v.Doubt != clock.Proven {
			t.Errorf("with a replica %v off it is %v off, with doubt %d", wrong, off, v.Doubt)
		}
	}
}

// Hellos that were held up during a pause can show a time halfway between the paused replicas' and the
// right one. Both sides would agree with it.
func TestP5APausedReplicaDoesNotTakeATimeBetweenTwoCamps(t *testing.T) {
	reading := func(ahead time.Duration) Reading {
		offset := clock.OffsetOf(start.Add(ahead), 0)
		return Reading{offset, &Kept{Offset: offset, Proven: true}}
	}
	paused, heldUp := reading(-100*time.Millisecond), reading(4950*time.Millisecond)
	var k Keeper
	k.Restore(*paused.Kept)
	k.Judge([]Reading{paused, paused, heldUp, heldUp}, 5, clock.Now{Wall: start})
	if *k.Kept() != *paused.Kept {
		t.Errorf("it kept %+v, and has taken %+v", paused.Kept, k.Kept())
	}
}

// Every machine was paused, and the leader has yet to hear its peers again.
func TestP9ReadingsFromBeforeAPauseProveNoTime(t *testing.T) {
	offset := clock.OffsetOf(start, 0)
	peers := func() []Reading { return []Reading{{offset, &Kept{offset, true}}, {offset, &Kept{offset, true}}} }
	var k Keeper
	k.Restore(Kept{offset, true})
	k.Judge(peers(), 3, clock.Now{Wall: start})
	now := clock.Now{Wall: start.Add(7 * time.Second)}
	want := func(when string, doubt clock.Doubt) {
		t.Helper()
		if got := k.DoubtFor("h", offset, now); got != doubt {
			t.Errorf("%s, the doubt is %d", when, got)
		}
	}
	want("before it has judged", clock.Contested)
	k.Judge(peers(), 3, now)
	want("once it has judged", clock.Contested)
	now = clock.Now{Wall: now.Wall.Add(dissentLasts), Boot: dissentLasts}
	k.Judge(peers(), 3, now)
	want("once its peers have shown that only its own clock leapt", clock.Proven)
}
