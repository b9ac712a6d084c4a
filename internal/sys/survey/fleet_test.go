package survey

import (
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

func TestAHealthyHostHoldsTheFleetOnlyIfItsCellIsFurthestBehind(t *testing.T) {
	busy := Cell{Cell: "busy", Watermark: &cell.Watermark{Watermark: 20}, HeldBy: []cell.Holder{{Bound: 20, Reason: cell.Healthy}}}
	for watermark, holders := range map[event.Time]int{10: 0, 30: 1} {
		f := FleetOf([]Cell{busy, {Cell: "empty", Watermark: &cell.Watermark{Watermark: watermark}}})
		if f.Watermark != min(watermark, 20) || len(f.HeldBy) != holders {
			t.Errorf("with the empty cell at %d: %+v", watermark, f)
		}
	}
}
