package intake

import (
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
)

func TestP8ACopyThatDoesNotKnowTheTimeIsNamed(t *testing.T) {
	r := newRig(t)
	r.leader.term.clocks = new(celltime.Keeper)
	r.leader.term.clocks.Judge(nil, 1, r.now)
	owner := r.enrol("original")
	hello := owner.restarted(2)
	r.connect(hello).wantRefusal(wire.RefusalKind_REFUSAL_BUSY)
	owner.up(&wire.Up{Seen: owner.last.Standing.Index})
	copied := r.connect(hello)
	copied.up(&wire.Up{Report: &wire.Report{Trouble: wire.Trouble_TROUBLE_TIME_UNKNOWN}})
	r.settle()
	if got := r.watermark().Troubles; len(got) != 1 || got[0].Cause != cell.CauseCellClock || !strings.Contains(got[0].Detail, "original") {
		t.Errorf("the cell's troubles: %+v", got)
	}
	r.leader.Close(copied.session)
	r.settle()
	if got := r.watermark().Troubles; len(got) > 0 {
		t.Errorf("once it has gone: %+v", got)
	}
}
