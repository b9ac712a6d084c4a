package billing

import (
	"maps"
	"math/big"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
)

// Release 0.2 did not always charge by its own rules. Where a late event parted renews that had confirmed
// each other, it could leave them charged, depending on how it had sliced time. Only the rows show whether
// it did. So a revision compares the rows of each tenant that has such renews with all of its sandboxes.

// strays is time for which the rows may have charged one sandbox more than its steps say.
type strays struct {
	tenant   uint32
	sandbox  string
	from, to event.Time
}

// noteStrays takes the renews that a late event has left unconfirmed, of a sandbox that is being revised.
func (w *worker) noteStrays(sb *state.Sandbox) {
	for _, span := range w.before.Unconfirmed() {
		if span[1] > w.book.Since {
			w.strays = append(w.strays, strays{sb.Tenant, sb.Name(), max(span[0], w.book.Since), span[1]})
		}
	}
}

// noteUnread takes all the time since the upgrade from release 0.1 as a stray, if release 0.2 may have
// charged it by a summary alone, which an archived one changes. It read that one only if an event needed it.
func (w *worker) noteUnread(v *visitor) {
	since := w.book.Since
	var reach event.Time
	for _, s := range v.charged {
		if s.Flags&rules.Summary != 0 {
			reach = max(reach, s.Reach())
		}
	}
	for i, s := range v.charged {
		if s.Flags&rules.Summary == 0 || s.Stop != 0 || rules.IsStop(s.Kind) || s.Until+reach <= since || w.Start <= since {
			continue
		}
		leansOnPast := s.Kind == event.Renew || !s.Complete(0)
		for j, other := range v.charged {
			archived := j != i && other.Flags&rules.Summary != 0 && other.Flags&rules.Archived != 0
			if archived && (leansOnPast || other.Last()+state.Margin >= s.Place) {
				w.strays = append(w.strays, strays{v.Tenant, v.Name(), since, w.Start})
				return
			}
		}
	}
}

// refund takes back what the rows have for the strays that a revision has found.
func (b *Book) refund(r *round) error {
	byTenant := map[uint32][]strays{}
	for _, w := range b.workers {
		for _, s := range w.strays {
			byTenant[s.tenant] = append(byTenant[s.tenant], s)
		}
		w.strays = nil
	}
	if len(byTenant) == 0 {
		return nil
	}
	if _, _, err := b.Save(); err != nil { // for historyOf
		return err
	}
	for _, tenant := range slices.Sorted(maps.Keys(byTenant)) {
		from := r.window
		for _, s := range byTenant[tenant] {
			from = min(from, s.from.Window(b.Window))
		}
		owed, err := b.owed(r, tenant, from)
		if err != nil {
			return err
		}
		b.refundTenant(r, byTenant[tenant], owed)
	}
	return nil
}

// refundTenant posts what is owed where a tenant's strays can explain it. Any other difference, as in a
// window that a recovered cell has sealed again, leaves those sandboxes unresolved.
func (b *Book) refundTenant(r *round, all []strays, owed map[account]*Usage) {
	for a, u := range owed {
		var most event.Time
		for _, s := range all {
			most += max(min(s.to, a.window+b.Length)-max(s.from, a.window), 0)
		}
		excess := new(big.Int).Neg(u.Running.Big())
		switch {
		case *u == Usage{}:
		case most == 0 || excess.Sign() < 0 || excess.Cmp(big.NewInt(int64(most))) > 0:
			for _, s := range all {
				r.totals.unresolved[Unresolved{For: s.from.Window(b.Window), Reason: BeforeHistory, Tenant: b.Tenants.Value(s.tenant), Sandbox: s.sandbox}] = true
			}
		case a.window == r.window:
			r.totals.add(a.tenant, u)
		default:
			lateUsage(r.totals.late, a).add(u)
		}
	}
}

// owed returns, for a tenant's windows from one on, what the rules give up to the round less what has been charged.
func (b *Book) owed(r *round, tenant uint32, from event.Time) (map[account]*Usage, error) {
	names, err := b.store.HistoryOf(b.File, b.Tenants.Value(tenant), ident.AllShards, b.UpgradedCells)
	if err != nil {
		return nil, err
	}
	owed, judge := map[account]*Usage{}, rules.Judge{Hosts: b.Hosts.Value}
	for _, name := range names {
		for _, c := range judge.Bill(b.history(name.Steps, false)).Charged {
			for at, to := max(c.From, from), min(c.To, r.Start); at < to; at = at.Window(b.Window) + b.Length {
				window := at.Window(b.Window)
				lateUsage(owed, account{window, tenant}).charge(&c.Size, min(to, window+b.Length)-at)
			}
		}
	}
	deduct := func(window event.Time, charged Usage) {
		if window >= from {
			lateUsage(owed, account{window, tenant}).add(new(charged.negated()))
		}
	}
	deduct(r.window, *r.totals.stripes[tenant%stripes].line(tenant))
	for a, u := range r.totals.late {
		if a.tenant == tenant {
			deduct(a.window, *u)
		}
	}
	return owed, b.Posted(b.Tenants.Value(tenant), from, r.window, func(row Row, adjusted event.Time) {
		if adjusted == event.Unset {
			deduct(row.Start, row.time())
			return
		}
		deduct(row.Start, row.time().negated()) // the row includes it
		deduct(adjusted, row.time())
	})
}

// time returns a row's time that is charged.
func (r *Row) time() Usage {
	return Usage{Running: wide.Of(r.RunningUS), Sized: [...]wide.Sum{wide.Of(r.VCPUMilliUS), wide.Of(r.MemoryMiBUS)}}
}

// negated returns the opposite of the time that is charged.
func (u Usage) negated() Usage {
	neg := func(s wide.Sum) wide.Sum { return wide.Of(new(big.Int).Neg(s.Big())) }
	return Usage{Running: neg(u.Running), Sized: [...]wide.Sum{neg(u.Sized[rules.VCPU]), neg(u.Sized[rules.Memory])}}
}
