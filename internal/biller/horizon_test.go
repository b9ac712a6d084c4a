package biller

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

func TestCellsAreReadFarAheadOnlyWithRoomOrDuringAStall(t *testing.T) {
	t.Parallel()
	const low = event.Time(1e15)
	p, fast := &pacer{window: time.Second}, low.Add(time.Hour)
	if h := p.horizon(low, 0.9); h < low || h >= fast {
		t.Errorf("while catching up, the horizon is %v", h)
	}
	if p.horizon(low, 0.1) < fast {
		t.Error("cells are held back though there is room")
	}
	if p.lowAt = p.lowAt.Add(-time.Minute); p.horizon(low, 0.9) < fast {
		t.Error("a stalled cell keeps the others from being read")
	}
	if p.horizon(low+1, 0.9) >= fast {
		t.Error("the end of a stall does not hold the others back again")
	}
}
