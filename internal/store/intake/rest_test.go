package intake

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestIdleHostsOfALargeCellRestUntilABillWaitsForThem(t *testing.T) {
	testkit.Slow(t)
	const window, step = time.Minute, 500 * time.Millisecond
	r := newRig(t)
	r.id.Window = window
	r.restart(nil)
	hosts := make([]*host, 1000)
	for i := range hosts {
		hosts[i] = r.enrol(fmt.Sprint("h", i))
	}
	idle, troubled, late := hosts[0], hosts[1], hosts[2]
	troubled.up(&wire.Up{Report: &wire.Report{Trouble: wire.Trouble_TROUBLE_HOLD}})
	end := r.now.Wall.Window(window).Add(window)
	wantRest := func(until event.Time, want bool) {
		t.Helper()
		for r.now.Wall < until {
			for _, h := range hosts {
				if h != late || r.now.Wall < end || r.now.Wall > end.Add(10*time.Second) {
					h.send(r.now.Wall)
				}
			}
			r.run(step)
		}
		if (idle.last.RestMs > 0) != want || troubled.last.RestMs > 0 {
			t.Fatalf("%v after the window's end, the rests are %d and %d ms", r.now.Wall.Sub(end), idle.last.RestMs, troubled.last.RestMs)
		}
	}
	wantRest(end.Add(-flow.WakeLead-time.Second), true)
	wantRest(end.Add(-flow.WakeLead+time.Second), false)
	wantRest(end.Add(9*time.Second), false)
	wantRest(end.Add(12*time.Second), true)

	reasonOf := func(h *host) cell.Reason {
		holders := r.watermark().HeldBy
		if i := slices.IndexFunc(holders, func(held cell.Holder) bool { return held.Producer == h.id }); i >= 0 {
			return holders[i].Reason
		}
		return cell.Healthy
	}
	frozen, rest := hosts[len(hosts)-1], time.Duration(idle.last.RestMs)*time.Millisecond
	hosts = hosts[:len(hosts)-1]
	heard := r.now.Wall.Add(-step)
	if wantRest(heard.Add(flow.SilentAfter), true); reasonOf(frozen) != cell.Healthy {
		t.Errorf("a host that may still be resting is %v", reasonOf(frozen))
	}
	if wantRest(heard.Add(flow.SilentAfter+rest+step), true); reasonOf(frozen) != cell.Unreachable {
		t.Errorf("a host that is silent after its rest is %v", reasonOf(frozen))
	}

	idle.send(r.now.Wall, r.now.Wall)
	r.run(2 * flow.GatherFor)
	if idle.last.Standing.Seq != 1 || idle.last.RestMs > 0 {
		t.Errorf("an event of a resting host was answered with %v", idle.last)
	}

	r.leader.Close(idle.session) // it has the highest bound of all
	if holders := r.watermark().HeldBy; holders[len(holders)-1].Producer != idle.id || holders[len(holders)-1].Reason != cell.Unreachable {
		t.Errorf("a host that has just gone is not named: %+v", holders)
	}
}
