package billingtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// GenerateReuses makes a history of names with many short lives, which overlap in up to three
// cells or follow each other with no pause. Now and then one goes wrong, or comes back. It reaches
// the lives that are put away while others run.
func GenerateReuses(seed uint64) History {
	return generateNames(seed, 100*time.Second, (*History).reuse)
}

// GenerateJourneys makes a history of names whose lives follow each other, and move and sleep in up to three cells.
// Now and then an event is stray, lost or late. It reaches the ended lives that are left unread, or forgotten.
func GenerateJourneys(seed uint64) History {
	return generateNames(seed, 200*time.Second, (*History).journey)
}

// GenerateCollections is GenerateJourneys in which many lives end asleep, and are reaped by another host.
func GenerateCollections(seed uint64) History {
	return generateNames(seed, 400*time.Second, func(h *History, r *rand.Rand, name string) { h.travel(r, name, true) })
}

func generateNames(seed uint64, length time.Duration, add func(h *History, r *rand.Rand, name string)) History {
	r := rand.New(rand.NewPCG(seed, 11))
	h := History{Cells: 1 + r.IntN(3), Window: pick(r, 2*time.Second, 10*time.Second), End: Start.Add(length)}
	h.Journals = make([]Journal, 3*h.Cells)
	for i := range h.Journals {
		h.Journals[i] = Journal{Cell: i / 3, Producer: event.Producer{Host: fmt.Sprint("h", i%3), Epoch: 1}}
	}
	for n := range 1 + r.IntN(8) {
		add(&h, r, fmt.Sprint("sb", n))
	}
	for i := range h.Journals {
		j := &h.Journals[i]
		slices.SortStableFunc(j.Events, func(a, b event.Event) int { return int(a.Time - b.Time) })
		j.Events = append(j.Events, event.Event{Type: event.Reap, Tenant: "t", Sandbox: "last", Time: h.End - 1})
	}
	return h
}

// speaker returns a function that adds an event of a name. The lower trouble is, the more of those are late.
func (h *History) speaker(r *rand.Rand, tenant, name string, trouble int) func(host int, kind event.Type, at event.Time) {
	return func(host int, kind event.Type, at event.Time) {
		e := event.Event{Type: kind, Tenant: tenant, Sandbox: name, Time: at}
		if kind == event.Claim || r.IntN(2) == 0 {
			e.Values = []event.Value{
				{Name: event.LeaseMS, Amount: pick[int64](r, 2000, 6000, 6000, 20_000)}, {Name: event.MemoryMiB, Amount: 8}, {Name: event.VCPUMilli, Amount: 1 + r.Int64N(4)},
			}[pick(r, 0, 0, 0, 0, 0, 0, 1, 3):]
		}
		if r.IntN(8*trouble) == 0 {
			e.Time, e.ReportedTime = at+1+event.Time(r.IntN(20e6)), at
		}
		if e.Time < h.End {
			h.Journals[host].Events = append(h.Journals[host].Events, e)
		}
	}
}

func (h *History) reuse(r *rand.Rand, name string) {
	trouble := pick(r, 6, 20, 60)
	wait := func() event.Time { return pick[event.Time](r, 0, 100_000, 700_000, 1e6, 2e6, 3e6, 5e6) }
	say := h.speaker(r, "t", name, trouble)
	free := slices.Repeat([]event.Time{Start}, h.Cells)
	for slices.Min(free) < h.End {
		cell := slices.Index(free, slices.Min(free))
		host, now := 3*cell+r.IntN(3), free[cell]+wait()
		say(host, event.Claim, now)
		for range r.IntN(4) {
			now += wait()
			say(host, event.Renew, now)
		}
		if now += wait(); r.IntN(trouble) > 0 {
			say(host, pick(r, event.Reap, event.Reap, event.Hibernate), now)
		}
		if free[cell] = now + 1; r.IntN(trouble) == 0 {
			other := pick(r, host, 3*cell+r.IntN(3), r.IntN(len(h.Journals)))
			say(other, pick(r, event.Adopt, event.Adopt, event.Wake, event.Wake, event.Claim, event.Renew, event.Reap), now+wait()*pick[event.Time](r, 1, 4))
		}
	}
}

// journey adds a name that has a tenant to itself.
func (h *History) journey(r *rand.Rand, name string) { h.travel(r, name, false) }

func (h *History) travel(r *rand.Rand, name string, collects bool) {
	trouble, now := pick(r, 2, 8, 1000), Start
	speak := h.speaker(r, name, name, trouble)
	say := func(host int, kind event.Type) {
		now += pick[event.Time](r, 100_000, 700_000, 2e6, 2e6, 3e6, 5e6)
		if r.IntN(8*trouble) == 0 {
			host, kind = r.IntN(len(h.Journals)), pick(r, event.Claim, event.Renew, event.Hibernate, event.Wake, event.Adopt, event.Reap)
		}
		speak(host, kind, now)
	}
	runner := func(host int) int { // each cell's last host mostly collects
		if collects && host%3 == 2 && r.IntN(20) > 0 {
			return host - 1
		}
		return host
	}
	for now < h.End {
		host := runner(r.IntN(len(h.Journals)))
		say(host, event.Claim)
		for range r.IntN(3) {
			next := runner((host + 1 + r.IntN(len(h.Journals)-1)) % len(h.Journals))
			switch r.IntN(3) {
			case 0:
				say(host, event.Renew)
				continue
			case 1:
				say(host, event.Hibernate)
				say(next, event.Wake)
			default:
				say(next, event.Adopt)
				say(host, event.Reap)
			}
			host = next
		}
		if collects && r.IntN(2) == 0 {
			if r.IntN(4) > 0 {
				say(host, event.Hibernate)
			}
			host = host/3*3 + pick(r, 2, 2, 2, r.IntN(3))
		}
		say(host, event.Reap)
	}
}
