package biller

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

func TestCellsAreReadFarAheadOnlyWithRoomOrDuringAStall(t *testing.T) {
	const low = event.Time(1e15)
	slow, fast := &feed{opened: true, watermark: low}, &feed{opened: true, watermark: low.Add(time.Hour)}
	p := &folding{pass: &pass{biller: &biller{window: time.Second}}, feeds: []*feed{slow, fast}}
	if h := p.horizon(0.9); h < slow.watermark || h >= fast.watermark {
		t.Errorf("while catching up, the horizon is %v", h)
	}
	if p.horizon(0.1) < fast.watermark {
		t.Error("cells are held back though there is room")
	}
	if p.lowAt = p.lowAt.Add(-time.Minute); p.horizon(0.9) < fast.watermark {
		t.Error("a stalled cell keeps the others from being read")
	}
	if slow.watermark++; p.horizon(0.9) >= fast.watermark {
		t.Error("the end of a stall does not hold the others back again")
	}
}
