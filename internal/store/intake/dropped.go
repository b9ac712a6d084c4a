package intake

import (
	"fmt"
	"slices"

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

// checkDropped refuses a hello that would enrol an epoch in a dropped cell. A journal that has left is
// still told so.
func (a *admission) checkDropped() error {
	by := a.draft.Head.DroppedBy()
	enrols := func(c *claim) bool { return c.producer == nil || c.OwesLoss || c != a.present && len(a.missing(c)) > 0 }
	if by == "" || !enrols(a.present) && !slices.ContainsFunc(a.earlier, enrols) {
		return nil
	}
	return fmt.Errorf("the biller %s has dropped cell %q, so nothing that landed here would be billed: give this host another cell and a new journal. "+
		"If this journal has events to land, keep it, bill this cell with a database of its own, and let hosts in with `DELETE /v1/cell/dropped`", by, a.id.Name)
}
