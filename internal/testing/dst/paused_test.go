package dst

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Every replica is paused. One host reboots meanwhile, with a right clock, and gets through to them
// before the host that has kept the time does.
func TestP9APausedCellDoesNotOutvoteARebootedHost(t *testing.T) {
	testkit.Slow(t)
	const pause = 12 * time.Second
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatal(failure)
		}
	}()
	w := newWorld(1, nil)
	w.plan.hosts, w.plan.appendEvery, w.plan.journalBytes, w.plan.storeBytes = 2, 150*ms, 0, 0
	w.found()
	w.runFor(3 * time.Second)
	steady, rebooted := w.hosts[0], w.hosts[1]
	w.cellClockWrong = true
	for _, r := range w.replicas {
		r.freeze(pause)
		r.setClockIn(pause + 8*time.Second)
	}
	steady.isolateFor(pause + 2*time.Second)
	rebooted.powerLoss()
	w.runFor(pause + 15*time.Second)
	w.calm()
	checked := 0
	for f, at := range w.check.current.landed {
		if f.stamp.own && f.stamp.by == rebooted {
			if checked++; at.billed().Sub(f.stamp.at).Abs() > time.Second {
				t.Fatalf("%v happened at %s, and is billed at %s", f, show(f.stamp.at), show(at.billed()))
			}
		}
	}
	if checked < 100 {
		t.Fatalf("only %d of its stamps have landed", checked)
	}
}
