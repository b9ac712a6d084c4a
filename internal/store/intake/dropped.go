package intake

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// SetDropped has a cell with no hosts enrol no more, since the biller of that name would not bill them.
// An empty name lets them in again. A cell in recovery agrees whatever hosts it has, since it may have forgotten that they left.
func (c *Core) SetDropped(by string, byOperator bool, turn Turn, done func(error), now clock.Now) {
	c.changeInTurn(droppedSubject, turn, func(d *draft.Draft) error {
		if was := d.Head.DroppedBy(); by == was || was != "" && !byOperator {
			return nil
		}
		if why := whyNotOnlyBiller(d.Head, by); why != "" && !byOperator {
			return cell.Errorf(cell.Forbidden, "%s, so only an operator can close the cell to hosts, with `PUT /v1/readers/%s/dropped`", why, by)
		}
		if present := d.Head.Minimum(); by != "" && len(present) > 0 && !d.Head.Unconfirmed() {
			return cell.Errorf(cell.Conflict, "%d of the cell's hosts have not left, such as %v", len(present), present[0].Producer)
		}
		return d.Control(&wire.Control{Change: &wire.Control_DroppedBy{DroppedBy: draft.Clip(by)}})
	}, done, now)
}

// whyNotOnlyBiller returns "" if the reader with that name has closed windows of the cell, and only archivers read it besides.
// A cell that has had hosts would list any other biller that it had.
func whyNotOnlyBiller(l *ledger.Ledger, name string) string {
	if l.Unconfirmed() {
		return "a cell in recovery may have forgotten who bills it"
	}
	bills := false
	for _, at := range l.Readers() {
		switch holder, _ := cell.SplitOwner(at.Name); {
		case at.Owner == cell.ArchiveOwner:
		case holder != name || bills:
			return "the reader " + at.Name + " may still bill this cell"
		default:
			bills = event.Time(at.ClosedThrough) != event.Unset
		}
	}
	if !bills {
		return "the reader " + name + " has registered no closed window"
	}
	if !l.HasHadHosts() {
		return "the cell has never had a host, and its biller may be yet to come"
	}
	return ""
}
