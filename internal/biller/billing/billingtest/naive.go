// Package billingtest has what tests of the biller share: a naive biller that follows the five
// rules word for word, and generated histories to compare with it on.
package billingtest

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// Journal is all of one producer's events.
type Journal struct {
	Cell int
	event.Producer
	Events []event.Event
}

type placed struct {
	event.Producer
	*event.Event
	place event.Time
}

func (p placed) value(name string) (int64, bool) {
	for _, v := range p.Values {
		if v.Name == name {
			return v.Amount, true
		}
	}
	return 0, false
}

func (p placed) is(kinds ...event.Type) bool { return slices.Contains(kinds, p.Type) }

type sandbox struct {
	cell         int
	tenant, name string
}

// sandboxes returns each sandbox's events, producer by producer and in journal order.
func (h History) sandboxes() map[sandbox][]placed {
	all := map[sandbox][]placed{}
	for _, j := range h.Journals {
		for i := range j.Events {
			key := sandbox{j.Cell, j.Events[i].Tenant, j.Events[i].Sandbox}
			all[key] = append(all[key], placed{Producer: j.Producer, Event: &j.Events[i]})
		}
	}
	return all
}

// place applies rule 1 to those of a sandbox's events whose time is in [from, to).
func place(all []placed, from, to event.Time) (events []placed) {
	before := map[event.Producer]event.Time{}
	for _, e := range all {
		if from <= e.Time && e.Time < to {
			if e.place = e.Time; e.Moved() && !e.ClockFault {
				e.place = min(e.Time, e.ReportedTime)
			}
			e.place = max(e.place, before[e.Producer])
			before[e.Producer], events = e.place, append(events, e)
		}
	}
	slices.SortStableFunc(events, func(a, b placed) int { return cmp.Or(cmp.Compare(a.place, b.place), a.Compare(b.Producer)) })
	return events
}

// leaseEnd returns where p's own lease ends. leases has each host's previous one.
func (p placed) leaseEnd(leases map[string]int64) event.Time {
	if p.is(event.Hibernate, event.Reap) {
		return p.place
	}
	if ms, ok := p.value(event.LeaseMS); ok {
		leases[p.Host] = min(max(ms, 0), 1<<50)
	} else if _, ok := leases[p.Host]; !ok {
		leases[p.Host] = time.Hour.Milliseconds()
	}
	return p.place + event.Time(1000*leases[p.Host])
}

// Bill bills the window at start from whole journals, by sorting everything.
func (h History) Bill(start event.Time) []billing.Row {
	rows, end := map[string]*billing.Row{}, start.Add(h.Window)
	row := func(tenant string) *billing.Row {
		if rows[tenant] == nil {
			rows[tenant] = &billing.Row{Start: start, End: end, Tenant: tenant, RunningUS: new(big.Int), VCPUMilliUS: new(big.Int), MemoryMiBUS: new(big.Int)}
		}
		return rows[tenant]
	}
	for key, all := range h.sandboxes() {
		for _, e := range place(all, start, end) {
			count(row(key.tenant), e.Event)
		}
		events := place(all, event.Unset, end)
		covers, cpus, memories := coversOf(events), settings(events, event.VCPUMilli), settings(events, event.MemoryMiB)
		cuts := []event.Time{start, end}
		for _, c := range covers {
			cuts = append(cuts, min(max(c[0], start), end), min(max(c[1], start), end))
		}
		slices.Sort(cuts)
		cuts = slices.Compact(cuts)
		for i, at := range cuts[:len(cuts)-1] {
			if slices.ContainsFunc(covers, func(c [2]event.Time) bool { return c[0] <= at && at < c[1] }) {
				r, length := row(key.tenant), big.NewInt(int64(cuts[i+1]-at))
				r.RunningUS.Add(r.RunningUS, length)
				r.VCPUMilliUS.Add(r.VCPUMilliUS, new(big.Int).Mul(length, sizeAt(cpus, event.VCPUMilli, at)))
				r.MemoryMiBUS.Add(r.MemoryMiBUS, new(big.Int).Mul(length, sizeAt(memories, event.MemoryMiB, at)))
			}
		}
	}
	var sorted []billing.Row
	for _, tenant := range slices.Sorted(maps.Keys(rows)) {
		sorted = append(sorted, *rows[tenant])
	}
	return sorted
}

func count(r *billing.Row, e *event.Event) {
	r.Events++
	for _, v := range e.Values {
		if event.IsSize(v.Name) {
			continue
		}
		if r.Values == nil {
			r.Values = map[string]*big.Int{}
		}
		r.Values[v.Name] = new(big.Int).Add(cmp.Or(r.Values[v.Name], new(big.Int)), big.NewInt(v.Amount))
	}
}

// coversOf applies rules 2 and 3.
func coversOf(events []placed) (covers [][2]event.Time) {
	leases := map[string]int64{}
	for i, e := range events {
		if e.is(event.Hibernate, event.Reap) {
			continue
		}
		to, endedInTime := e.leaseEnd(leases), false
		later := events[i+1:]
		if j := slices.IndexFunc(later, func(n placed) bool { return n.Host == e.Host }); j >= 0 && later[j].place <= to {
			to, endedInTime = later[j].place, later[j].is(event.Renew, event.Hibernate, event.Reap)
		}
		for j := 0; j < len(later) && !endedInTime; j++ {
			if n := later[j]; n.Host != e.Host && n.is(event.Claim, event.Wake, event.Adopt) && n.place > e.place.Add(time.Second) {
				to = min(to, n.place)
			}
		}
		covers = append(covers, [2]event.Time{e.place, to})
	}
	return covers
}

// settings returns the events that set a size, by rule 4.
func settings(events []placed, name string) (sets []placed) {
	last := map[string]int64{}
	for _, e := range events {
		if amount, ok := e.value(name); ok && !e.is(event.Hibernate, event.Reap) {
			if before, known := last[e.Host]; !e.is(event.Renew) || !known || before != amount {
				sets = append(sets, e)
			}
			last[e.Host] = amount
		}
	}
	return sets
}

func sizeAt(sets []placed, name string, at event.Time) *big.Int {
	var amount int64
	for _, e := range sets {
		if e.place <= at {
			amount, _ = e.value(name)
		}
	}
	return big.NewInt(amount)
}

// Text prints rows so that equal ones give equal text.
func Text(rows []billing.Row) (text string) {
	for _, r := range rows {
		text += fmt.Sprintf("%v..%v %q events=%d running=%v vcpu=%v memory=%v %v\n",
			r.Start, r.End, r.Tenant, r.Events, r.RunningUS, r.VCPUMilliUS, r.MemoryMiBUS, r.Values)
	}
	return text
}
