package billingtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// GenerateLives makes a history of sandboxes that mostly behave: long runs of renews, with resizes,
// sleeps, migrations and lapses between them, under little skew. It reaches what Generate's disorder
// does not: joined steps, stand-ins, and names that come back from the archive. Some hosts' events
// are moved far forward, as from a disk that was declared lost.
func GenerateLives(seed uint64) History {
	r := rand.New(rand.NewPCG(seed, 5))
	beat := pick[event.Time](r, 300_000, 2e6, 20e6, 1500e6)
	h := History{Cells: 1 + r.IntN(2), Window: (beat * pick[event.Time](r, 10, 20, 60)).Sub(0)}
	h.End = Start.Add(h.Window * time.Duration(3+r.IntN(6))).Window(h.Window).Add(h.Window)
	type saved struct {
		event.Event
		at event.Time
	}
	hosts := make([][]saved, 3*h.Cells)
	for n := range 1 + r.IntN(4) {
		lease, size, terse := pick[int64](r, -1, 2, 3, 10), int64(1), r.IntN(2) == 0
		host, now, trouble := r.IntN(len(hosts)), Start+event.Time(r.Int64N(int64(20*beat))), pick(r, 12, 40, 150)
		say := func(host int, kind event.Type, at event.Time) {
			e := event.Event{Type: kind, Tenant: fmt.Sprint("t", n%2), Sandbox: fmt.Sprint("sb", n), Time: max(at+event.Time(host)*30_000, Start)}
			if lease > 0 && (!terse || kind == event.Claim) {
				e.Values = append(e.Values, event.Value{Name: event.LeaseMS, Amount: lease * int64(beat) / 1000})
			}
			if size > 0 && (!terse || kind == event.Claim || r.IntN(trouble) == 0) {
				e.Values = append(e.Values, event.Value{Name: event.MemoryMiB, Amount: 8}, event.Value{Name: event.VCPUMilli, Amount: size})
			}
			hosts[host] = append(hosts[host], saved{e, now})
		}
		for say(host, event.Claim, now); now < h.End; now += beat/2 + event.Time(r.Int64N(int64(beat))) {
			other := r.IntN(len(hosts))
			switch r.IntN(trouble) {
			case 0:
				size = int64(r.IntN(4))
			case 1:
				now += beat * event.Time(r.IntN(30))
			case 2:
				say(host, event.Hibernate, now)
				now += beat * event.Time(r.IntN(30))
				host = pick(r, host, other)
				say(host, event.Wake, now)
			case 3:
				say(other, event.Adopt, now)
				if r.IntN(2) == 0 {
					say(host, event.Reap, now+100_000)
				}
				host = other
			case 4:
				say(pick(r, host, host, other), event.Reap, now-beat*pick[event.Time](r, 0, 0, 1, 5, 40))
				now += beat * event.Time(r.IntN(30))
				host = pick(r, host, other)
				say(host, pick(r, event.Claim, event.Claim, event.Renew), now)
			case 5:
				say(other, pick(r, event.Renew, event.Claim, event.Hibernate), now)
			default:
				say(host, event.Renew, now)
			}
		}
	}
	for host, events := range hosts {
		slices.SortStableFunc(events, func(a, b saved) int { return int(a.at - b.at) })
		j := Journal{Cell: host / 3, Producer: event.Producer{Host: fmt.Sprint("h", host%3), Epoch: 1}}
		lost := Start + event.Time(r.Int64N(int64(h.End-Start)))
		back := lost + pick(r, 0, 0, 5*beat, 100*beat)
		for _, e := range events {
			if lost <= e.Time && e.Time < back {
				e.Time, e.ReportedTime = back, e.Time
			}
			if e.Time < h.End {
				j.Events = append(j.Events, e.Event)
			}
		}
		j.Events = append(j.Events, event.Event{Type: event.Reap, Tenant: "t0", Sandbox: "last", Time: h.End - 1})
		h.Journals = append(h.Journals, j)
	}
	return h
}
