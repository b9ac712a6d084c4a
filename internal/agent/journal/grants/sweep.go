package grants

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Progress is how far a journal has got.
type Progress struct {
	Saved  event.Seq  // the last event that has a seq
	Landed event.Seq  // the last that has landed
	Bound  event.Time // the landed one
	Now    time.Duration
}

// Switching reports whether the host has grants of the kind that it does not go by.
func (t *Table) Switching() bool {
	if t.byTenant {
		return t.all.filed != Never
	}
	return len(t.entries) > 1
}

// Sweep begins to release the grants that have not been used for idle, and whose events have landed.
// One that the store has handed back has not been used, as its release was lost.
// The caller has just passed each tenant with cover or a hold to Use.
func (t *Table) Sweep(p Progress, idle time.Duration) {
	if !t.talk.connected {
		return
	}
	unused := func(e *entry) bool {
		return min(e.lastSeq, p.Saved) <= p.Landed && (e.usedAt == 0 || p.Now-e.usedAt >= idle)
	}
	// One kind of grant stands in for the other once no event can come from before its start.
	inForce := func(e *entry) bool { return e.usable != Never && max(e.usable, e.stored) <= p.Bound }
	othersInForce := true
	for tenant, e := range t.entries {
		switch {
		case e == t.all:
		case e.asked:
			othersInForce = false
		case t.byTenant && unused(e), !t.byTenant && inForce(t.all):
			t.retire(tenant, e, p.Landed)
		default:
			othersInForce = othersInForce && inForce(e)
		}
	}
	if t.byTenant && t.all.filed != Never && othersInForce && unused(t.all) {
		t.retire(All, t.all, p.Landed)
	}
}

func (t *Table) retire(tenant string, e *entry, landed event.Seq) {
	if !e.asked && !e.retiring {
		e.retiring, t.settled = true, max(t.settled, landed)
		e.filed, e.usable, t.unsynced[tenant] = Never, Never, true
	}
}

// Withdraw forgets the wish for a grant that no saved event needs, unless the store has heard of it.
// So claims that are refused while the host is cut off leave nothing behind.
func (t *Table) Withdraw(tenant string) {
	e := t.entries[tenant]
	if e != nil && !t.talk.connected && e.filed == Never && e.lastSeq == 0 && !t.unsynced[tenant] {
		t.remove(tenant)
	}
}
