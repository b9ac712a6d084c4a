package intake

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// stillOwing lists the epochs that owed events of the session's journal at the welcome, and have not left since.
func (c *Core) stillOwing(s *Session) (owing []uint32) {
	for _, epoch := range s.seat.Owing {
		if p := c.applied.Producer(event.Producer{Host: s.applied.Host, Epoch: event.Epoch(epoch)}); !p.Left() {
			owing = append(owing, epoch)
		}
	}
	return owing
}

// landedElsewhere counts the events of the other epochs of p's host.
func (c *Core) landedElsewhere(p *ledger.Producer) (count event.Seq) {
	for _, other := range c.applied.Epochs(p.Host) {
		if other.Epoch != p.Epoch {
			count += other.Seq
		}
	}
	return count
}

// mayNowInherit reports whether a copy that was not welcomed as heir has the only epoch of its host in the minimum.
func (c *Core) mayNowInherit(s *Session) bool {
	return s.mayInherit && !s.seat.Heir && !s.applied.Left() && len(c.applied.Members(s.applied.Host)) == 1
}

// tellOfDepartures has a host's journals connect again when one of its epochs leaves, as after an adoption,
// if others have landed events since their welcomes. Only a welcome makes a journal read those events' ids.
// A drop always has them connect again, since nobody will restart a journal that had given up reading beside the dropped one.
// So does a copy that waits to inherit, once it is alone. None is told before its welcome, which would withdraw its new epoch.
func (c *Core) tellOfDepartures(notices []*wire.Notice) {
	for _, n := range notices {
		if c.term == nil || !n.Kind.Leaves() {
			continue
		}
		for _, p := range c.applied.Members(n.Host) {
			for _, s := range slices.Clone(c.term.presenceOf(p).sessions) {
				if s.applied != nil && (c.mayNowInherit(s) || s.elsewhere != c.landedElsewhere(p) || n.Loss.GetDropped()) {
					c.refuse(s, wire.RefusalKind_REFUSAL_RESYNC, fmt.Errorf("epoch %d of %s has left, and another journal may have had it", n.Epoch, n.Host))
				}
			}
		}
	}
}
