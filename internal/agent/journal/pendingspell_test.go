package journal

import (
	"testing"
	"time"
)

// The journal finds its clock right after a sync has failed. The agent restarts, and the machine is paused for a minute.
func TestP9AClockThatProvedRightAfterAFailedSyncIsNotShiftedByALaterPause(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(0)
	happened := a.truth
	a.save(renews(1)...)
	a.disk.FailSyncs()
	if _, err := a.try(renews(1)...); err == nil {
		t.Fatal("the append succeeds")
	}
	a.disk.SetHook(nil)
	a.must(a.settle())
	a.disk.Kill()
	a.reopen()
	a.truth = a.truth.Add(time.Minute)
	a.now.Wall = a.truth
	a.must(a.settle())
	a.wantLastBilledAt(happened)
}
