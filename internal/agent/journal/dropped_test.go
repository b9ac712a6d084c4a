package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/inventory"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (a *away) claimMany(prefix string, n int) {
	testkit.Slow(a.t)
	a.wait(time.Second)
	claims := make([]event.Event, n)
	for i := range claims {
		claims[i] = about(event.Claim, fmt.Sprint(prefix, i))
	}
	a.save(claims...)
}

// reapUndated returns how far from a time the sandbox's bill then ends.
func (a *away) reapUndated(sandbox string, want event.Time) time.Duration {
	a.save(about(event.Reap, sandbox))
	events, _ := a.shipped(a.Saved().Seq - 1)
	return billedAt(&events[0]).Sub(want).Abs()
}

func TestP9AStopWithNoTimeIsDatedAtTheRebootThoughTheListHasDroppedItsSandbox(t *testing.T) {
	for _, filed := range []bool{false, true} { // or else a start replays the events
		a := newAway(t, 1)
		a.save(about(event.Claim, "oldest"), about(event.Claim, "reused"), about(event.Claim, "moved"))
		a.claimMany("sb-", 20_000)
		a.save(about(event.Hibernate, "moved"))
		a.claimMany("more-", 5000)
		if filed {
			a.must(a.sandboxes.Save(a.history.End()))
		}
		died := a.truth
		a.reboot(0)
		a.must(a.settle())
		a.save(about(event.Claim, "reused"), about(event.Claim, "later"))
		a.claimMany("new-", 20_000)
		for sandbox, want := range map[string]event.Time{
			"oldest": died, "more-4999": died, "reused": a.truth, "later": a.truth, "moved": a.truth, "another host's": a.truth,
		} {
			if off := a.reapUndated(sandbox, want); off > a.options.MaxSkew {
				t.Errorf("filed %t: the end of %q is off by %v", filed, sandbox, off)
			}
		}
	}
}

func TestP9AStopWithNoTimeIsDatedAtTheRebootHoweverManyWereDropped(t *testing.T) {
	for _, filed := range []bool{false, true} { // or else a start replays the events
		a := newAway(t, 1)
		a.claimMany("sb-", running.MaxDropped)
		a.claimMany("next-", 3)
		a.claimMany("more-", 20_000)
		a.save(about(event.Hibernate, "next-1"))
		a.claimMany("last-", 20_000)
		if filed {
			a.must(a.sandboxes.Save(a.history.End()))
		}
		died := a.truth
		a.reboot(0)
		a.must(a.settle())
		a.save(about(event.Claim, "next-2"), about(event.Claim, "later"))
		a.claimMany("new-", 20_000)
		a.disk.Kill()
		a.reopen()
		a.wait(time.Minute)
		for sandbox, want := range map[string]event.Time{
			"next-0": died, "more-0": died, "next-1": a.truth, "next-2": a.truth, "later": a.truth, "another host's": a.truth,
		} {
			if off := a.reapUndated(sandbox, want); off > a.options.MaxSkew {
				t.Errorf("filed %t: the end of %q is off by %v", filed, sandbox, off)
			}
		}
	}
}

func TestP9AStopWithNoTimeIsDatedAtTheRebootThoughTheFileOfTheDroppedIsLost(t *testing.T) {
	testkit.Slow(t)
	testkit.Check(t, reapWithout(t, inventory.SpillFile))
	testkit.Check(t, reapWithout(t, inventory.SpillFile+".copy"))
}

// Nothing then says whether the sandbox ran here until the reboot, or on another host until now.
func TestP9AStopWithNoTimeIsRefusedOnceBothFilesOfTheDroppedAreLost(t *testing.T) {
	testkit.Slow(t)
	a, died := rebootWithout(t, inventory.SpillFile, inventory.SpillFile+".copy")
	a.refuses(cell.Invalid, about(event.Reap, "next-0"))
	a.refuses(cell.Invalid, about(event.Claim, "other"), about(event.Hibernate, "next-0"))
	a.save(about(event.Claim, "new"), about(event.Reap, "new"))
	if off := a.reapUndated("more-19999", died); off > a.options.MaxSkew {
		t.Errorf("the end of a listed sandbox is off by %v", off)
	}
	down := a.RunningAt(a.now).Down
	a.save(dated(about(event.Reap, "next-0"), down))
	a.wantLastBilledAt(died)
	a.wait(DefaultMaxLate + time.Minute)
	a.refuses(cell.Invalid, about(event.Reap, "another lost one")) // a stamp would still bill the outage
	a.save(dated(about(event.Reap, "another host's"), a.truth))
}

func reapWithout(t *testing.T, names ...string) error {
	a, died := rebootWithout(t, names...)
	if off := a.reapUndated("next-0", died); off > a.options.MaxSkew {
		return fmt.Errorf("without %v, its end is off by %v", names, off)
	}
	return nil
}

// rebootWithout loses some files of a journal whose list has dropped "next-0" to the disk.
func rebootWithout(t *testing.T, names ...string) (_ *away, died event.Time) {
	a := newAway(t, 1)
	a.claimMany("sb-", running.MaxDropped)
	a.claimMany("next-", 1)
	a.claimMany("more-", 20_000)
	a.must(a.sandboxes.Save(a.history.End()))
	for _, name := range names {
		a.must(a.disk.Remove("/j/" + name))
	}
	a.must(a.disk.SyncDir("/j"))
	died = a.truth
	a.reboot(0)
	a.must(a.settle())
	return a, died
}
