package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
)

func TestAFutureTimeIsNotMarkedThoughItsRightClockIsCheckedLate(t *testing.T) {
	isMarked := func(checkedAfter time.Duration) bool {
		a := newAway(t, 1)
		a.options.Dir = "/new"
		a.reboot(0) // a boot from before enrolment, whose clock is never checked
		a.reboot(0)
		a.must(a.Begin(7, 1, a.truth, a.now))
		a.must(a.settle())
		a.must(a.RaiseLevel(level.Tracked))
		a.reboot(0)
		appended := a.truth
		a.save(dated(about(event.Renew, "sb"), appended.Add(10*time.Second)))
		a.wait(checkedAfter)
		a.must(a.settle())
		a.wantLastBilledAt(appended)
		return a.lastSaved().Guessed
	}
	if isMarked(0) {
		t.Fatal("it is marked even if the clock is checked at once")
	}
	if isMarked(time.Minute) {
		t.Error("it is marked as guessed, though every clock was right")
	}
}
