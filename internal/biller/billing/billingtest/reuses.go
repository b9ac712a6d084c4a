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
	r := rand.New(rand.NewPCG(seed, 11))
	h := History{Cells: 1 + r.IntN(3), Window: pick(r, 2*time.Second, 10*time.Second), End: Start.Add(100 * time.Second)}
	h.Journals = make([]Journal, 3*h.Cells)
	for i := range h.Journals {
		h.Journals[i] = Journal{Cell: i / 3, Producer: event.Producer{Host: fmt.Sprint("h", i%3), Epoch: 1}}
	}
	for n := range 1 + r.IntN(8) {
		h.reuse(r, fmt.Sprint("sb", n))
	}
	for i := range h.Journals {
		j := &h.Journals[i]
		slices.SortStableFunc(j.Events, func(a, b event.Event) int { return int(a.Time - b.Time) })
		j.Events = append(j.Events, event.Event{Type: event.Reap, Tenant: "t", Sandbox: "last", Time: h.End - 1})
	}
	return h
}

func (h *History) reuse(r *rand.Rand, name string) {
	trouble := pick(r, 6, 20, 60)
	wait := func() event.Time { return pick[event.Time](r, 0, 100_000, 700_000, 1e6, 2e6, 3e6, 5e6) }
	say := func(host int, kind event.Type, at event.Time) {
		e := event.Event{Type: kind, Tenant: "t", Sandbox: name, Time: at}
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
