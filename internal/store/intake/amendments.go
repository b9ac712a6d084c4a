package intake

import (
	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/amendment"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Amend commits an amendment, and answers with it as the cell keeps it. A repeat changes nothing, and gets the same answer.
// A request that has a Due restores an amendment which a billing database has, and is kept as it is.
func (c *Core) Amend(request bills.Amendment, done func(*bills.Amendment, error), now clock.Now) {
	var kept *bills.Amendment
	c.change(func(d *draft.Draft) (err error) {
		kept, err = amend(d, &request)
		return err
	}, func(err error) { done(kept, err) }, now)
}

func amend(d *draft.Draft, a *bills.Amendment) (*bills.Amendment, error) {
	if err := amendment.CheckRequest(a); err != nil {
		return nil, cell.Errorf(cell.Invalid, "%v", err)
	}
	stored := &wire.Amendment{Id: a.ID, Undoes: a.Undoes}
	if a.Void != nil {
		stored.Sandbox = a.Void.Sandbox
	}
	related, err := bearingOn(stored, d.Head.Amendments())
	if err != nil {
		return nil, err
	}
	earlier, err := amendment.Retried(a, related)
	switch {
	case earlier != nil:
		return earlier, nil
	case err != nil:
		return nil, cell.Errorf(cell.Conflict, "%v", err)
	case a.Due > dueNow(d):
		return nil, cell.Errorf(cell.Invalid, "the amendment %q cannot have been billed, since it is due at %v, which is in the future", a.ID, a.Due)
	case a.Due != event.Unset:
	case d.Head.Unconfirmed():
		return nil, cell.Errorf(cell.Conflict, "the cell may lack amendments until its recovery is confirmed, and takes no new one before that")
	case d.Head.DroppedBy() != "":
		return nil, cell.Errorf(cell.Conflict, "the biller %s has dropped the cell, which so takes no amendment", d.Head.DroppedBy())
	default:
		if err := amendment.Admit(a, related); err != nil {
			return nil, cell.Errorf(cell.Conflict, "%v", err)
		}
		a.Due = dueNow(d)
	}
	if err := amendment.Check(a, d.Cell.Window); err != nil {
		return nil, cell.Errorf(cell.Invalid, "%v", err)
	}
	stored.Json = amendment.Encode(a)
	return a, controlling(&wire.Control{Change: &wire.Control_Amendment{Amendment: stored}})(d)
}

// dueNow is the present, or later if need be, so that no biller can have closed its window for any tenant.
func dueNow(d *draft.Draft) event.Time {
	due := max(d.Head.Clock(), d.Head.Floor(), d.Head.Cutoff())
	if d.ClockSettled {
		return max(due, d.CellClock)
	}
	return due
}

// bearingOn decodes those of the kept amendments that amendment.Retried and amendment.Admit need for a new one.
func bearingOn(a *wire.Amendment, kept []*wire.Amendment) (related []*bills.Amendment, err error) {
	ids := map[string]bool{}
	for _, k := range kept {
		if k.Id == a.Id || k.Id == a.Undoes || a.Sandbox != "" && k.Sandbox == a.Sandbox || ids[k.Undoes] {
			decoded, err := amendment.Decode(k.Json)
			if err != nil {
				return nil, err
			}
			related, ids[k.Id] = append(related, decoded), true
		}
	}
	return related, nil
}
