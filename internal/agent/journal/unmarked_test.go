package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Just after a quick reboot the clock steps back to before it. A claim is saved, and the process dies before its next mark.
func claimAfterAnUnmarkedStepBack(t *testing.T, age time.Duration) error {
	a := newAway(t, 1)
	a.keepUp(time.Minute)
	a.NoteAlive(a.now)
	a.must(a.Close())
	a.options.BootID, a.now.Boot = "next", 10*time.Second
	a.wait(time.Second)
	a.reopen()
	a.must(a.settle())
	a.NoteAlive(a.now)
	a.must(a.Close())
	a.reopen()
	a.now.Wall = a.now.Wall.Add(-4 * time.Second)
	claim := about(event.Claim, "sb")
	if a.NoteAlive(a.now); age > 0 {
		claim = dated(claim, a.now.Wall)
		a.wait(age)
	}
	a.save(claim)
	a.disk.Kill()
	a.reopen()
	if list := a.Running().Sandboxes; len(list) != 1 || list[0].Ended != event.Unset {
		return fmt.Errorf("the list has %+v", list)
	}
	return nil
}

func TestP9AStampAfterAnUnmarkedStepBackIsNotEndedByTheRebootBefore(t *testing.T) {
	if err := claimAfterAnUnmarkedStepBack(t, 0); err != nil {
		t.Error(err)
	}
}

func TestP9ADatedClaimAfterAnUnmarkedStepBackIsNotEndedByTheRebootBefore(t *testing.T) {
	if err := claimAfterAnUnmarkedStepBack(t, 200*time.Millisecond); err != nil {
		t.Error(err)
	}
}
