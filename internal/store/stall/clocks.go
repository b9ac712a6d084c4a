package stall

import (
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// aheadAfter is how far the watermark may be ahead of the cell clock before that is reported.
const aheadAfter = 3 * time.Second

// Ahead is how far the watermark is ahead of the cell clock, or of the replicas' wall clocks if those are lower.
func (v *View) Ahead() time.Duration {
	walls := min(v.Clocks.Walls, 0)
	return v.Applied.Watermark().Sub(v.CellClock.Add(walls))
}

// Troubles lists what is wrong with the cell's time. No holder would show that in a cell with no producers.
// doubtingCopy names a host of whose journal a copy does not know the time, or is empty. awaitsProof is a
// producer that the frontier would pass sooner if the time were proven, or nil.
func (v *View) Troubles(doubtingCopy string, awaitsProof *ledger.Producer) (troubles []cell.Trouble) {
	add := func(cause cell.Cause, detail string) {
		troubles = append(troubles, cell.Trouble{Cause: cause, Detail: detail, Remedy: v.remedy(cell.Holder{Cause: cause})})
	}
	switch {
	case v.Clocks.Walls.Abs() > celltime.Tolerance:
		add(cell.CauseCellClock, fmt.Sprintf("the replicas' wall clocks are %v from the time that their boot-time clocks have kept", v.Clocks.Walls.Round(time.Second)))
	case v.Clocks.Unsettled():
		add(cell.CauseCellClock, "the clocks disagree, or a replica has not been heard since the others booted; from level 4, three or more that agree go on without it after 30 s")
	}
	if doubtingCopy != "" && len(troubles) == 0 {
		add(cell.CauseCellClock, fmt.Sprintf("a copy of the journal of %s does not know the time, and lands nothing", doubtingCopy))
	}
	if awaitsProof != nil && len(troubles) == 0 {
		troubles = append(troubles, cell.Trouble{
			Cause:  cell.CauseCellClock,
			Detail: fmt.Sprintf("no machine has carried the time through a reboot, so until %s agrees with it, every bill is late by as long as the replicas were down", awaitsProof.Host),
			Remedy: "bring the host's agent back; or check the replicas' clocks, and if they are right, run `plimsoll cell accept-clocks " + v.storeFlag() + "`",
		})
	}
	if ahead := v.Ahead(); ahead > aheadAfter {
		add(cell.CauseWatermarkAhead, fmt.Sprintf("the watermark is %v ahead of the clocks", ahead.Round(time.Second)))
	}
	return troubles
}
