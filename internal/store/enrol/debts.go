package enrol

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// writtenOff returns the names that no debt need wait for, if they are names of p's events. A billed event is from before
// the recovery, so once p has been declared lost again, that loss covers the event. p may be nil.
func writtenOff(head *ledger.Ledger, p *ledger.Producer) runs.Set {
	if p == nil || p.State != wire.State_STATE_LOST {
		return nil
	}
	// The survivor may have known of a loss, and not that the journal then came back. That loss ends before the events' windows.
	billed := head.Bills().Before
	_, losses := head.Open(billed-1, event.MaxTime)
	again := func(loss *wire.Loss) bool { return loss.Host == p.Host && event.Epoch(loss.Epoch) == p.Epoch }
	if head.Watermark() < billed && !slices.ContainsFunc(losses, again) {
		return nil
	}
	return head.Bills().All()
}

// isWrittenOff reports whether p is a debt that waits only for written-off events, or stands in for an epoch that has been enrolled again.
func isWrittenOff(head *ledger.Ledger, p *ledger.Producer, landed runs.Set) bool {
	if !p.IsDebt() {
		return false
	}
	of := head.Producer(event.Producer{Host: p.Host, Epoch: event.Epoch(p.Enrolled.Branch.GetEpoch())})
	return of != nil && standsIn(p, of.Producer) || len(p.Owes.Without(landed).Without(writtenOff(head, of))) == 0
}

// standInRun names an event that never lands, which only a stand-in owes.
var standInRun = runs.Derived(nil, "stand-in")

// StandIn enrols a debt in place of an epoch whose enrolment was hidden by a survivor's damage. The debt holds the watermark
// until it is declared lost, or until a journal has the hidden epoch enrolled again, which then holds the watermark itself.
func StandIn(d *draft.Draft, id event.Producer) {
	if slices.ContainsFunc(d.Head.Epochs(id.Host), func(p *ledger.Producer) bool { return p.Producer == id || standsIn(p, id) }) {
		return
	}
	n := journalless(event.Producer{Host: id.Host, Epoch: EpochAbove(d, id.Host, id.Epoch)}, d.Head.Watermark())
	n.Branch = &wire.Branch{Epoch: uint32(id.Epoch)}
	n.Naming.Closed, n.Naming.Owes = true, runs.Set{standInRun: runs.Between(0, 1)}.Wire()
	_, err := d.Enrol(n)
	draft.Must(err)
}

func standsIn(p *ledger.Producer, id event.Producer) bool {
	return len(p.Owes[standInRun]) > 0 && p.Enrolled.Branch.GetEpoch() == uint32(id.Epoch)
}

// RetireWrittenOff retires the debts that the bills have written off. Call it when the cell has been given the bills, since
// a journal may have connected before that.
func (r *Registrar) RetireWrittenOff(d *draft.Draft) {
	var hosts []string
	for _, p := range d.Head.Minimum() {
		if p.IsDebt() {
			hosts = append(hosts, p.Host)
		}
	}
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		r.RetireSettled(d, host)
	}
}

// lacksForebears reports whether a recovered cell has heard neither of the oldest epoch that a journal remembers, nor of that
// epoch's parent. Nothing then says which events the parent, or any epoch before the parent, had saved.
func (a *admission) lacksForebears(oldest *claim) bool {
	heardOf := func(p *ledger.Producer) bool { return p != nil && len(p.Enrolled.JournalId) > 0 }
	parent := event.Producer{Host: a.hello.Host, Epoch: event.Epoch(oldest.Parent)}
	return a.draft.Cell.Recovered() && oldest.Parent != 0 && !heardOf(oldest.producer) && !heardOf(a.draft.Head.Producer(parent))
}
