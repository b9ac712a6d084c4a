package intake

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestThePaceGrowsWithTheCellAndInALargeOneWhileMessagesQueue(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t)
	first, enrolled := r.enrol("first"), 1
	for _, c := range []struct {
		hosts     int
		roundTrip time.Duration
		paceMS    uint32
	}{
		{flow.UnpacedHosts, 2 * time.Millisecond, 0},
		{flow.UnpacedHosts, 100 * time.Millisecond, 0},
		{333, 100 * time.Millisecond, 250},
		{flow.LargeCell + 500, 11 * time.Millisecond, 250 + 25},
		{flow.LargeCell + 500, 100 * time.Millisecond, 250 + 25*flow.MaxStretch},
		{flow.LargeCell + 500, 2 * time.Millisecond, 250 + 25},
	} {
		for ; enrolled < c.hosts; enrolled++ {
			r.enrol(fmt.Sprint("h", enrolled))
		}
		r.roundTrip = c.roundTrip
		for range 300 {
			first.send(r.now.Wall)
			r.run(100 * time.Millisecond)
		}
		if first.last.PaceMs != c.paceMS {
			t.Errorf("%+v: pace %d ms", c, first.last.PaceMs)
		}
	}
}

func TestP8AHostWhoseBoundStandsIsNotHealthy(t *testing.T) {
	for name, c := range map[string]struct {
		step func(*rig, *host) *host
		want cell.Reason
	}{
		"bounds rise, from a slow clock": {func(r *rig, h *host) *host { h.send(r.now.Wall.Add(-4 * time.Second)); return h }, cell.Healthy},
		"only reports arrive":            {func(_ *rig, h *host) *host { h.up(&wire.Up{Report: &wire.Report{}}); return h }, cell.Unreachable},
		"it keeps reconnecting":          {func(r *rig, h *host) *host { r.leader.Close(h.session); return r.connect(h.again()) }, cell.Unreachable},
	} {
		r := newRig(t)
		h := r.enrol("a")
		for range 10 {
			r.run(time.Second)
			h = c.step(r, h)
		}
		if got := r.watermark().HeldBy[0]; got.Reason != c.want || (got.Cause == cell.CauseNotArriving) != (c.want == cell.Unreachable) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
