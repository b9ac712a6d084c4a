package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// The journal's process dies, and the machine goes on for a while before it reboots.
func TestP9AChangeBetweenTheJournalsEndAndTheRebootIsFromBeforeTheBoot(t *testing.T) {
	for _, outlived := range []time.Duration{11 * time.Second, time.Hour} {
		a := newAway(t, 1)
		a.keepUp(time.Minute)
		a.wait(outlived)
		before := dated(about(event.Reap, "a"), a.truth)
		a.reboot(0)
		since := dated(about(event.Reap, "b"), a.truth.Add(-time.Second/2))
		before.ID, since.ID = "before", "since"
		found, err := a.Lookup(Slice{before, since}, a.now)
		a.must(err)
		if !found[0].BeforeBoot || found[0].Time != before.Time || found[1].BeforeBoot {
			t.Errorf("after %v, it finds %+v", outlived, found)
		}
	}
}
