package intake

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// awaited returns an epoch of another journal that may yet land events which an earlier life had billed, or zero.
// Until it has, the cell lacks their ids, and this journal cannot tell a retry of one from a new event.
func (a *admission) awaited(ownDebts []uint32) event.Epoch {
	sealedBefore := a.id.Published.Window(a.id.Window)
	for _, p := range a.draft.head.Members(a.hello.Host) {
		if !a.recovered() || p == a.present.producer || p.Bound >= sealedBefore || slices.Contains(ownDebts, uint32(p.Epoch)) {
			continue
		}
		bills := a.draft.head.Bills()
		final := bills.Before != event.Unset && (bills.Before >= sealedBefore || !a.draft.head.Unconfirmed())
		switch {
		case p.Closed: // the other events that it owes may be those of a journal that waits in turn
			if overlap(p.Owes.Without(a.landed), bills.All()) {
				return p.Epoch
			}
		case !final || a.mayHaveBilled(p, bills):
			return p.Epoch
		}
	}
	return 0
}

// mayHaveBilled reports whether the bills have an event that has not landed again, and that p's journal may have.
func (a *admission) mayHaveBilled(p *ledger.Producer, bills ledger.Bills) bool {
	if overlap(p.Runs.Names(runs.Between(p.Seq, runs.End)).Without(a.landed), bills.All()) {
		return true
	}
	for run := range a.draft.head.BilledStrangers() {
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
