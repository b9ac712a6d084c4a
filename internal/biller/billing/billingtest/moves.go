package billingtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// GenerateMoves makes a history of names that pass between hosts and are used again, in bursts that
// skew reorders and with quiet between. Old hosts clear up late, twice or never. It reaches rule 8,
// also where part of a name's past has been put away, and names that live on in both cells at once.
func GenerateMoves(seed uint64) History {
	r := rand.New(rand.NewPCG(seed, 9))
	h := History{Cells: 1 + r.IntN(2), Window: pick(r, 5*time.Second, 20*time.Second)}
	h.End = Start.Add(120 * time.Second)
	h.Journals = make([]Journal, 3*h.Cells)
	skews := make([]event.Time, len(h.Journals))
	for i := range h.Journals {
		h.Journals[i] = Journal{Cell: i / 3, Producer: event.Producer{Host: fmt.Sprint("h", i%3), Epoch: 1}}
		skews[i] = event.Time(r.IntN(5)) * 100_000
	}
	for n := range 1 + r.IntN(4) {
		terse, stays, late := r.IntN(2) == 0, r.IntN(3) == 0, pick(r, 15, 1000)
		first, hosts := 0, len(h.Journals)
		if stays { // it keeps to one cell, and shares its name with the next
			first, hosts = 3*(n%h.Cells), 3
		}
		say := func(host int, kind event.Type, at event.Time) {
			e := event.Event{Type: kind, Tenant: fmt.Sprint("t", n/2), Sandbox: "sb", Time: at + skews[host]}
			if !stays {
				e.Sandbox = fmt.Sprint("sb", n)
			}
			if kind == event.Claim || !terse && kind != event.Renew || r.IntN(10) == 0 {
				e.Values = []event.Value{
					{Name: event.LeaseMS, Amount: pick[int64](r, 3000, 10_000, 60_000)}, {Name: event.MemoryMiB, Amount: 8}, {Name: event.VCPUMilli, Amount: 1 + r.Int64N(4)},
				}[pick(r, 0, 0, 0, 1):]
			}
			if r.IntN(late) == 0 {
				e.Time, e.ReportedTime = e.Time+event.Time(r.IntN(30e6)), e.Time
			}
			h.Journals[host].Events = append(h.Journals[host].Events, e)
		}
		host, now, moves := first, Start, pick(r, 1, 7, 7)
		wait := func() event.Time { return pick[event.Time](r, 50_000, 200_000, 700_000, 1e6, 2e6, 3e6, 9e6) }
		for say(host, event.Claim, now); now < h.End; {
			other := first + r.IntN(hosts)
			now += wait()
			switch r.IntN(moves + 4) {
			case 0, 1:
				say(host, event.Renew, now)
			case 2, 3, 4:
				if r.IntN(12) > 0 {
					say(pick(r, host, host, host, host, other), event.Reap, now)
				}
				now, host = now+wait(), other
				say(host, event.Claim, now)
			case 5, 6:
				say(host, event.Hibernate, now)
				if r.IntN(3) == 0 {
					say(host, event.Reap, now+wait())
				}
				now, host = now+wait(), other
				say(host, event.Wake, now)
			default:
				say(other, event.Adopt, now)
				for range r.IntN(3) {
					say(host, pick(r, event.Reap, event.Reap, event.Renew), now+wait()*pick[event.Time](r, 1, 3))
				}
				host = other
			}
		}
	}
	for i := range h.Journals {
		j := &h.Journals[i]
		j.Events = slices.DeleteFunc(j.Events, func(e event.Event) bool { return e.Time >= h.End })
		slices.SortStableFunc(j.Events, func(a, b event.Event) int { return int(a.Time - b.Time) })
		j.Events = append(j.Events, event.Event{Type: event.Reap, Tenant: "t0", Sandbox: "last", Time: h.End - 1})
	}
	return h
}
