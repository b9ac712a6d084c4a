package enrol

import (
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// Kin is the epochs of a journal's host that are in the minimum, besides the journal's present epoch. The journal needs
// them in order to say that its events have landed, or that its machine can be wiped.
type Kin struct {
	// Stranded lists the present epoch's ancestors that no other journal is at work on, the debts for those ancestors, and all of Owing.
	Stranded []uint32
	// Owing lists the epochs that wait for events which this journal has saved.
	Owing []uint32
	// Others lists the remaining epochs.
	Others []uint32
	// Heir is true if no other journal can be running the sandboxes that this one's original left.
	Heir bool
	// Own gives, for each of the journal's epochs, the last seq up to which the landed events are the journal's own.
	Own map[event.Epoch]event.Seq
}

func (a *admission) kin() (k Kin) {
	head, present := a.draft.Head, a.present.producer
	k.Own = a.ownParts()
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
		owing := !p.Is(present) && a.owesOwn(p, from, lineage[from])
		switch {
		case p.Is(present):
		case owing:
			k.Stranded, k.Owing = append(k.Stranded, epoch), append(k.Owing, epoch)
		case (lineage[epoch] || lineage[from]) && !a.atWork(p):
			k.Stranded = append(k.Stranded, epoch)
		default:
			k.Others = append(k.Others, epoch)
		}
	}
	oldest := event.Epoch(slices.Min(slices.Collect(maps.Keys(lineage))))
	k.Heir = len(k.Stranded)+len(k.Others) == 0 && !a.mayRunDropped(oldest, k.Own)
	return k
}

// mayRunDropped reports whether another journal, of an epoch from oldest on, was dropped and has not come back. It may only be cut off.
func (a *admission) mayRunDropped(oldest event.Epoch, own map[event.Epoch]event.Seq) bool {
	epochs := a.draft.Head.Epochs(a.hello.Host)
	accounted := maps.Clone(own) // how many of each epoch's events this journal, or one with a later epoch, has had
	for _, p := range epochs {
		if b := p.Enrolled.Branch; b != nil && !p.IsDebt() {
			accounted[event.Epoch(b.Epoch)] = max(accounted[event.Epoch(b.Epoch)], event.Seq(b.Seq))
		}
	}
	return slices.ContainsFunc(epochs, func(p *ledger.Producer) bool {
		through, ok := accounted[p.Epoch]
		return p.State == wire.State_STATE_DROPPED && p.Epoch >= oldest && (!ok || through < p.Seq)
	})
}

// ownParts computes Kin.Own.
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
		return !p.Closed && !owner.CannotLand()
	}
	return p.State == wire.State_STATE_LIVE && !p.Closed && a.sessions.Expected(p, a.draft.Now)
}

// owesOwn reports whether p waits for events of this journal, and not only for events of a copy. If the events are from an
// ancestor that the journal no longer lists, they count as the journal's own.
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
