package enrol

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// awaited returns an epoch of another journal that may yet land events which an earlier life had billed, or zero. Until that
// epoch has landed them, the cell lacks their ids, and this journal cannot tell a retry of such an event from a new event.
func (a *admission) awaited(ownDebts []uint32) event.Epoch {
	sealedBefore := a.draft.Cell.Published.Window(a.draft.Cell.Window)
	for _, p := range a.draft.Head.Members(a.hello.Host) {
		if !a.draft.Cell.Recovered() || p.Is(a.present.producer) || p.Bound >= sealedBefore || slices.Contains(ownDebts, uint32(p.Epoch)) {
			continue
		}
		bills := a.draft.Head.Bills()
		switch {
		case p.Closed: // only billed events count: the rest may belong to a journal that waits for this one
			if overlap(p.Owes.Without(a.landed), bills.All()) {
				return p.Epoch
			}
		case !a.billsAreFinal() || a.mayHaveBilled(p, bills):
			return p.Epoch
		}
	}
	return 0
}

// billsAreFinal reports whether the cell has the biller's record, and no later record could add to it.
func (a *admission) billsAreFinal() bool {
	before := a.draft.Head.Bills().Before
	return before != event.Unset && (before >= a.draft.Cell.Published.Window(a.draft.Cell.Window) || !a.draft.Head.Unconfirmed())
}

// awaitsForgotten reports whether this journal must wait for a journal of which the cell has no epoch. The confirmation of a recovery
// says that no such journal is left, and only the bills can prove that one exists. Until they are final, a gap in the host's epoch
// numbers counts as a sign of one. Until they are given, every journal waits but an adopted one, whose operator would confirm only afterwards.
func (a *admission) awaitsForgotten(proven bool) bool {
	if !a.draft.Head.Unconfirmed() {
		return false
	}
	own, known := a.present.producer.Epoch, event.Epoch(0)
	for _, p := range a.draft.Head.Epochs(a.hello.Host) {
		if p.Epoch <= own {
			known++
		}
	}
	return proven || known < own && !a.billsAreFinal() || a.awaitsBills() && !a.hello.Fence
}

func (a *admission) awaitsBills() bool {
	return a.draft.Head.Unconfirmed() && a.draft.Head.Bills().Before == event.Unset
}

// lacksBilled reports whether the cell has stopped waiting for events that another journal of the host may have had billed in an
// earlier life. Their ids are then gone for good, so this journal cannot tell a retry of such an event from a new event.
func (a *admission) lacksBilled() bool {
	if !a.draft.Cell.Recovered() {
		return false
	}
	head, claims := a.draft.Head, append(slices.Clone(a.earlier), a.present)
	bills, lacked := head.Bills(), runs.Set{}
	for _, p := range head.Epochs(a.hello.Host) {
		if !p.Left() || p.Bound >= a.draft.Cell.Published.Window(a.draft.Cell.Window) {
			continue
		}
		if bills.Before == event.Unset && p.State != wire.State_STATE_RETIRED && !slices.ContainsFunc(claims, func(c *claim) bool { return p.Is(c.producer) }) {
			return true
		}
		lacked.AddAll(p.Owes)
		lacked.AddAll(p.Runs.Names(runs.Between(p.Seq, runs.End)))
	}
	for run, r := range bills.Runs {
		if r.Host == a.hello.Host && !head.Unconfirmed() {
			lacked.Add(run, bills.Of(run))
		}
	}
	for _, c := range claims {
		lacked = lacked.Without(c.table.Names(c.saved()))
	}
	for run, numbers := range lacked.Without(a.landed) {
		if len(numbers.Within(bills.Of(run))) > 0 {
			return true
		}
	}
	return false
}

// billedForgotten returns the host's billed events that neither this journal nor any other known journal can have saved. Either
// their run is unknown, or the run went on after the image was taken from which this journal was restored.
func (a *admission) billedForgotten() runs.Set {
	head, billed := a.draft.Head, runs.Set{}
	bills := head.Bills()
	if bills.Before == event.Unset {
		return nil
	}
	for run, r := range bills.Runs {
		if r.Host == a.hello.Host && event.Time(r.Since) > head.Watermark() { // or an earlier recovery forgot it
			billed.Add(run, bills.Of(run))
		}
	}
	claims := append(slices.Clone(a.earlier), a.present)
	for _, c := range claims {
		for _, span := range c.table {
			billed.Add(span.Run, bills.Of(span.Run))
		}
	}
	for _, c := range claims {
		billed = billed.Without(c.table.Names(c.saved()))
	}
	for _, p := range head.Epochs(a.hello.Host) {
		if billed = billed.Without(p.Owes); !slices.ContainsFunc(claims, func(c *claim) bool { return p.Is(c.producer) }) {
			billed = billed.Without(p.Runs.Names(runs.Between(0, runs.End)))
		}
	}
	return billed.Without(a.landed)
}

// mayBeACopys reports whether a copy of this journal may have saved some of the forgotten events. A run that landed in an
// older epoch, which this journal never had, belongs to another journal and cannot have used this epoch's seqs.
func (a *admission) mayBeACopys(forgotten runs.Set) bool {
	for run := range forgotten {
		epoch := a.draft.Head.Bills().Runs[run].GetEpoch()
		own := func(c *claim) bool { return c.Epoch == epoch || c.table.Has(run) }
		if epoch == 0 || epoch >= a.present.Epoch || own(a.present) || slices.ContainsFunc(a.earlier, own) {
			return true
		}
	}
	return false
}

// mayHaveBilled reports whether the bills have an event that has not landed again, and that p's journal may have.
func (a *admission) mayHaveBilled(p *ledger.Producer, bills ledger.Bills) bool {
	if overlap(p.Runs.Names(runs.Between(p.Seq, runs.End)).Without(a.landed), bills.All()) {
		return true
	}
	for run := range a.draft.Head.BilledStrangers() {
		if r := bills.Runs[run]; r == nil || r.Host == p.Host {
			return true
		}
	}
	return false
}

func overlap(some, other runs.Set) bool {
	for run, numbers := range some {
		if len(numbers.Within(other[run])) > 0 {
			return true
		}
	}
	return false
}
