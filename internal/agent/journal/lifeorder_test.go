package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The file of sandboxes has only a sandbox's last event, so a renew hides its claim from the next agent.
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
	testkit.KnownBug(t, 262, misbilled(true, true))
}
