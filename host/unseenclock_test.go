package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The tracker sees the wrong clock, and the journal does not. The start has no uptime, and is recorded 3 s late.
func TestBug745ALateChangeByAClockThatOnlyTheTrackerSawIsBilledFromItsTrueTime(t *testing.T) {
	w, l := quietWorld(t)
	w.pass(time.Minute)
	w.failing, w.refusing, w.wrong = true, true, -30*time.Second
	w.pass(2 * time.Second)
	w.change(l, false)
	l.sendAt = w.now.Add(3 * time.Second)
	w.pass(5 * time.Second)
	w.failing, w.refusing, w.wrong = false, false, 0
	w.pass(5 * time.Second)
	w.change(l, true)
	w.pass(6 * time.Second)
	testkit.KnownBug(t, 745, l.misbilled(w.events(l.Name)))
}
