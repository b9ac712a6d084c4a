package billingtest

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// GenerateRestless makes a history of names that one host changes several times a second, with events that overtake each
// other. Now and then another host speaks of one. It reaches the steps that are put away though the last is never apart.
func GenerateRestless(seed uint64) History {
	r := rand.New(rand.NewPCG(seed, 13))
	h := History{Cells: 1 + r.IntN(2), Window: pick(r, 2*time.Second, 5*time.Second), End: Start.Add(40 * time.Second)}
	h.Journals = make([]Journal, 2*h.Cells)
	for i := range h.Journals {
		h.Journals[i] = Journal{Cell: i / 2, Producer: event.Producer{Host: []string{"h0", "h1"}[i%2], Epoch: 1}}
	}
	g := generator{
		Rand: r, sizings: 2, renews: pick(r, 0.3, 0.6, 0.9), moves: pick(r, 0, 0, 0.01), disorder: pick(r, 0, 0.03, 0.15),
		changes: pick(r, 0, 0.05, 0.5), omissions: pick(r, 0, 0.1, 0.9), grain: pick[event.Time](r, 1, 50_000), strays: pick(r, 0, 0.005, 0.02),
	}
	held, pause, owner := pick(r, 300*time.Millisecond, 1500*time.Millisecond), pick(r, 200*time.Millisecond, 600*time.Millisecond), r.IntN(2)
	values := [2][]event.Value{g.sizes(), g.sizes()}
	for now := Start + 3e6; now < h.End; now += g.upTo(pause) {
		n, journal := r.IntN(len(values)), owner
		e := event.Event{Type: event.Renew, Tenant: "t", Sandbox: []string{"a", "b"}[n], Time: now}
		if g.chance(g.strays) {
			journal = r.IntN(len(h.Journals))
		}
		if journal != owner || !g.chance(g.renews) {
			e.Type = pick(r, event.Hibernate, event.Hibernate, event.Wake, event.Wake, event.Wake, event.Claim, event.Adopt, event.Reap, event.Renew)
		}
		if g.chance(g.changes) {
			values[n] = g.sizes()
		}
		e.Values = slices.DeleteFunc(slices.Clone(values[n]), func(event.Value) bool { return g.chance(g.omissions) })
		if g.chance(0.1) {
			e.Values = append(e.Values, event.Value{Name: "x", Amount: 7})
		}
		if g.chance(g.disorder) {
			e.Time -= g.upTo(held)
		}
		if g.chance(g.moves) {
			e.ReportedTime = e.Time - g.upTo(8*time.Second)
		}
		h.Journals[journal].Events = append(h.Journals[journal].Events, e)
	}
	for i := range h.Journals {
		h.Journals[i].Events = append(h.Journals[i].Events, event.Event{Type: event.Reap, Tenant: "t", Sandbox: "last", Time: h.End - 1})
	}
	return h
}
