package intake

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// kin is the epochs of a journal's host that are in the minimum, beside its present one. The journal
// needs them to say that its events have landed, or that its machine can be wiped.
type kin struct {
	stranded []uint32 // the present one descends from them and no other journal is at work on them, or they owe the events of one that it does
	owing    []uint32 // those of them that wait for events which this journal has saved
	others   []uint32 // the rest

	own map[event.Epoch]event.Seq // see ownParts
}

func (a *admission) kin() (k kin) {
	head, present := a.draft.Head, a.present.producer
	k.own = a.ownParts()
	lineage := map[uint32]bool{uint32(present.Epoch): true}
	for _, c := range a.earlier {
		lineage[c.Epoch] = c.producer != nil
	}
	for _, p := range slices.Backward(head.Epochs(a.hello.Host)) {
		if lineage[uint32(p.Epoch)] && p.Enrolled.Branch != nil {
			lineage[p.Enrolled.Branch.Epoch] = true
		}
	}
	for _, p := range head.Members(a.hello.Host) {
		epoch := uint32(p.Epoch)
		from := epoch // the epoch under which its events were saved
		if p.IsDebt() {
			from = p.Enrolled.Branch.GetEpoch()
		}
		owing := p != present && a.owesOwn(p, from, lineage[from])
		switch {
		case p == present:
		case owing:
			k.stranded, k.owing = append(k.stranded, epoch), append(k.owing, epoch)
		case (lineage[epoch] || lineage[from]) && !a.atWork(p):
			k.stranded = append(k.stranded, epoch)
		default:
			k.others = append(k.others, epoch)
		}
	}
	return k
}

// ownParts is how far each of the journal's epochs has landed the events that it has there.
func (a *admission) ownParts() map[event.Epoch]event.Seq {
	own := map[event.Epoch]event.Seq{}
	for _, c := range append(slices.Clone(a.earlier), a.present) {
		if p := c.producer; p != nil {
			own[p.Epoch] = min(c.table.Shared(p.Runs), p.Seq)
		}
	}
	return own
}

// atWork reports whether the owner of p is connected or about to be, and can land its journal.
func (a *admission) atWork(p *ledger.Producer) bool {
	if owner := a.owner(p); owner != nil {
		return !p.Closed && !owner.cannotLand()
	}
	return p.State == wire.State_STATE_LIVE && !p.Closed && a.draft.Now.Boot < a.term.presenceOf(p).expectedBy
}

// owesOwn reports whether p waits for events of this journal, and not only for those of a copy. If the
// journal no longer lists the ancestor that they are from, they count as its own.
func (a *admission) owesOwn(p *ledger.Producer, from uint32, ancestor bool) bool {
	owed, listed := p.Owes.Without(a.landed), false
	for _, c := range append(slices.Clone(a.earlier), a.present) {
		if len(c.table.Find(owed).Within(c.saved())) > 0 || len(owed[lossOf(c)]) > 0 {
			return true
		}
		listed = listed || c.Epoch == from || c.Epoch == 0 && c.producer != nil && uint32(c.producer.Epoch) == from
	}
	return p.Closed && ancestor && !listed
}

// lossOf is the run that stands for an epoch's saved events whose names are not known.
func lossOf(c *claim) runs.ID { return runs.Derived(c.JournalId, "loss") }

// stillOwing leaves out the epochs that have left since the welcome.
func (c *Core) stillOwing(s *Session) (owing []uint32) {
	for _, epoch := range s.owing {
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

// tellOfDepartures has a host's journals connect again when one of its epochs leaves, as after an adoption,
// if others have landed events since their welcomes. Only a welcome makes a journal read those events' ids.
func (c *Core) tellOfDepartures(notices []*wire.Notice) {
	for _, n := range notices {
		if c.term == nil || n.Kind != wire.NoticeKind_NOTICE_RETIRED && n.Kind != wire.NoticeKind_NOTICE_LOST {
			continue
		}
		for _, p := range c.applied.Members(n.Host) {
			for _, s := range slices.Clone(c.term.presenceOf(p).sessions) {
				if s.applied != nil && s.elsewhere != c.landedElsewhere(p) {
					c.refuse(s, wire.RefusalKind_REFUSAL_RESYNC, fmt.Errorf("another journal of %s has landed events, and epoch %d has left", n.Host, n.Epoch))
				}
			}
		}
	}
}
