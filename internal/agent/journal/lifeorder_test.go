package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// The events are deleted, so only the file of sandboxes can tell the next agent of the claim.
func TestP9AStopJustAheadOfASlowClockFollowsARenewedClaimAfterARestart(t *testing.T) {
	misbilled := func(renewed, restarted bool) error {
		a := newAway(t, 1)
		a.keepUp(time.Hour)
		a.save(about(event.Claim, "sb"))
		a.wait(10 * time.Second)
		if renewed {
			a.save(about(event.Renew, "sb"))
		}
		a.land()
		a.dropLanded(segmentBytes)
		a.now.Wall = a.truth.Add(-10 * time.Minute)
		if restarted {
			a.disk.Kill()
			a.reopen()
		}
		a.must(a.settle())
		a.wait(3 * time.Second)
		a.save(dated(about(event.Reap, "sb"), a.now.Wall.Add(8*time.Second)))
		a.must(a.settle())
		return a.lastMisbilled(a.truth)
	}
	if err := misbilled(true, false); err != nil {
		t.Errorf("with no restart, %v", err)
	}
	if err := misbilled(false, true); err != nil {
		t.Errorf("with no renew, %v", err)
	}
	if err := misbilled(true, true); err != nil {
		t.Error(err)
	}
}

func TestP9ATakeJustAheadOfASlowClockFollowsItsStopAfterARestart(t *testing.T) {
	a := newAway(t, 1)
	a.save(about(event.Claim, "sb"))
	a.keepUp(time.Hour)
	a.save(about(event.Hibernate, "sb"))
	a.land()
	a.dropLanded(segmentBytes)
	a.now.Wall = a.truth.Add(-10 * time.Minute)
	a.disk.Kill()
	a.reopen()
	a.must(a.settle())
	a.wait(3 * time.Second)
	a.save(dated(about(event.Wake, "sb"), a.now.Wall.Add(8*time.Second)))
	a.must(a.settle())
	a.wantLastBilledAt(a.truth)
}
