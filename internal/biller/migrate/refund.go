package migrate

import (
	"maps"
	"math/big"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/biller/migrate/former"
)

// Release 0.2 did not always charge by its own rules. Where a late event parted renews that had confirmed
// each other, it could leave them charged, depending on how it had sliced time. Only the rows show whether
// it did. So a revision compares the rows of each tenant that has such renews with all of its sandboxes.

// stray is time for which the rows may have charged one sandbox more than its steps say.
type stray struct {
	sandbox  string
	from, to event.Time
}

// noteStrays takes a sandbox, the steps by which it has been charged, and the former verdict on those.
func (r *revision) noteStrays(sb *state.Sandbox, steps []rules.Step, charged *former.Verdict) {
	for _, span := range charged.Unconfirmed {
		if span[1] > r.Since {
			r.strays[sb.Tenant] = append(r.strays[sb.Tenant], stray{sb.Name(), max(span[0], r.Since), span[1]})
		}
	}
	if r.At > r.Since && r.mayHaveMissedASummary(steps) {
		r.strays[sb.Tenant] = append(r.strays[sb.Tenant], stray{sb.Name(), r.Since, r.At})
	}
}

// mayHaveMissedASummary reports whether release 0.2 may have charged a sandbox by a summary alone, which an
// archived one changes. It read that one only if an event needed it.
func (r *revision) mayHaveMissedASummary(steps []rules.Step) bool {
	var reach event.Time
	for _, s := range steps {
		if s.Flags&rules.Summary != 0 {
			reach = max(reach, s.Reach())
		}
	}
	for i, s := range steps {
		if s.Flags&rules.Summary == 0 || s.Stop != 0 || rules.IsStop(s.Kind) || s.Until+reach <= r.Since {
			continue
		}
		leansOnPast := s.Kind == event.Renew || !s.Complete(0)
		for j, other := range steps {
			archived := j != i && other.Flags&rules.Summary != 0 && other.Flags&rules.Archived != 0
			if archived && (leansOnPast || other.Last()+state.Margin >= s.Place) {
				return true
			}
		}
	}
	return false
}

// refund takes back what the rows have for the strays that the revision has found.
func (r *revision) refund() error {
	if len(r.strays) == 0 {
		return nil
	}
	if _, _, err := r.Save(); err != nil { // for HistoryOf
		return err
	}
	for _, tenant := range slices.Sorted(maps.Keys(r.strays)) {
		if err := r.refundTenant(tenant, r.strays[tenant]); err != nil {
			return err
		}
	}
	return nil
}

// refundTenant posts what is owed where a tenant's strays can explain it. Any other difference, as in a
// window that a recovered cell has sealed again, leaves those sandboxes unresolved.
func (r *revision) refundTenant(tenant uint32, strays []stray) error {
	from := r.At
	for _, s := range strays {
		from = min(from, s.from)
	}
	from = from.Window(r.Window)
	owed, err := r.owed(tenant, from)
	if err != nil {
		return err
	}
	for window, u := range owed {
		var most event.Time
		for _, s := range strays {
			most += max(min(s.to, window+r.Length)-max(s.from, window), 0)
		}
		excess := new(big.Int).Neg(u.Running.Big())
		switch {
		case window < from || *u == billing.Usage{}:
		case most == 0 || excess.Sign() < 0 || excess.Cmp(big.NewInt(int64(most))) > 0:
			for _, s := range strays {
				r.unresolve(tenant, s.sandbox, s.from)
			}
		default:
			r.Post(tenant, window, u)
		}
	}
	return nil
}

// owed returns what the rules give a tenant up to the revision, less what it has been charged. That is
// right only for the windows from one on.
func (r *revision) owed(tenant uint32, from event.Time) (accounts, error) {
	name := r.Tenants.Value(tenant)
	sandboxes, err := r.Store().HistoryOf(r.File, name, ident.AllShards, r.UpgradedCells)
	if err != nil {
		return nil, err
	}
	owed, judge := accounts{}, rules.Judge{Hosts: r.Hosts.Value, Sets: &r.Sets}
	for _, sb := range sandboxes {
		steps := rules.DropSplit(sources{r.Names, r.Since}.reconcile(sb.Steps))
		owed.charge(r.Correction, r.adjustable(judge.Bill(steps).Charged), 1)
	}
	pending, err := r.Pending(tenant)
	if err != nil {
		return nil, err
	}
	for window, u := range pending {
		owed.add(window, -1, u.Running.Big(), u.Sized[rules.VCPU].Big(), u.Sized[rules.Memory].Big())
	}
	return owed, r.Posted(name, from, r.At.Window(r.Window), func(row billing.Row, adjusted event.Time) {
		if adjusted != event.Unset { // the row includes it
			owed.add(row.Start, 1, row.RunningUS, row.VCPUMilliUS, row.MemoryMiBUS)
			row.Start = adjusted
		}
		owed.add(row.Start, -1, row.RunningUS, row.VCPUMilliUS, row.MemoryMiBUS)
	})
}

// accounts is a tenant's charged time, by window.
type accounts map[event.Time]*billing.Usage

// add adds amounts of a row so many times.
func (a accounts) add(window event.Time, times int64, running, vcpu, memory *big.Int) {
	if a[window] == nil {
		a[window] = new(billing.Usage)
	}
	product := func(amount *big.Int) wide.Sum { return wide.Of(new(big.Int).Mul(amount, big.NewInt(times))) }
	a[window].Running.Add(product(running))
	a[window].Sized[rules.VCPU].Add(product(vcpu))
	a[window].Sized[rules.Memory].Add(product(memory))
}

// charge adds the time that some covers have before a correction, or takes it away.
func (a accounts) charge(c billing.Correction, covers []rules.Cover, sign int64) {
	for _, cover := range covers {
		vcpu, memory := big.NewInt(cover.Size[rules.VCPU]), big.NewInt(cover.Size[rules.Memory])
		for at, to := cover.From, min(cover.To, c.At); at < to; at = at.Window(c.Window) + c.Length {
			window := at.Window(c.Window)
			a.add(window, sign*int64(min(to, window+c.Length)-at), big.NewInt(1), vcpu, memory)
		}
	}
}
