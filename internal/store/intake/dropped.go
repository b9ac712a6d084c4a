package intake

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// SetDropped has a cell with no hosts enrol no more, since the biller of that name would not bill them.
// An empty name lets them in again. A cell in recovery agrees whatever hosts it has, since it may have forgotten that they left.
func (c *Core) SetDropped(by string, turn Turn, done func(error), now clock.Now) {
	c.changeInTurn(droppedSubject, turn, func(d *draft.Draft) error {
		switch present := d.Head.Minimum(); {
		case by == d.Head.DroppedBy():
			return nil
		case by != "" && len(present) > 0 && !d.Head.Unconfirmed():
			return cell.Errorf(cell.Conflict, "%d of the cell's hosts have not left, such as %v", len(present), present[0].Producer)
		}
		return d.Control(&wire.Control{Change: &wire.Control_DroppedBy{DroppedBy: draft.Clip(by)}})
	}, done, now)
}
