package enrol

import (
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
)

// Offer is a journal's word that its epoch may be dropped, once the epoch has landed enough. The zero Offer allows no drop.
type Offer struct {
	fenceAfterMS uint32
	// mustLand is the last event that the journal may have confirmed without its landing in this life of the cell.
	mustLand event.Seq
}

// Made reports whether the journal has offered anything.
func (o Offer) Made() bool { return o.fenceAfterMS > 0 }

// Terms returns what the ledger should record for an epoch that has landed so many events. It is nil if the epoch must not be dropped yet.
func (o Offer) Terms(d *draft.Draft, landed event.Seq) *wire.Droppable {
	if !o.Made() || landed < o.mustLand || d.Head.Level() == cell.FirstLevel {
		return nil
	}
	return &wire.Droppable{FenceAfterMs: o.fenceAfterMS, Life: d.Cell.Life}
}

// offer returns the journal's offer for one of its epochs. Only the present epoch has any. In a recovered cell a copy makes
// none, as it cannot know what its original confirmed in an earlier life.
func (a *admission) offer(c *claim) Offer {
	if c != a.present || c.Copy && a.draft.Cell.Recovered() {
		return Offer{}
	}
	o := Offer{fenceAfterMS: c.FenceAfterMs, mustLand: event.Seq(c.SavedLocally)}
	if !a.hasConfirmed {
		o.mustLand = max(o.mustLand, event.Seq(c.Saved))
	}
	return o
}

// findConfirmed reports whether this life of the cell has every event that the journal has confirmed after a landing. A
// recovered cell knows so only once this very journal, and not a copy that has parted from it, has landed all that it had.
func (a *admission) findConfirmed(claims []*claim) bool {
	return !a.draft.Cell.Recovered() || slices.ContainsFunc(claims, func(c *claim) bool {
		return c.producer != nil && a.draft.Head.HadAllConfirmed(c.producer) && c.table.Has(c.producer.Runs.Tip())
	})
}
