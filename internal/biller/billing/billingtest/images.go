package billingtest

import (
	"math/rand/v2"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// GenerateImages gives each host of another kind of history a second journal, which assumes that some of its sandboxes
// have stopped, and wakes a few of them again. It reaches rule 9.
func GenerateImages(seed uint64) History {
	r := rand.New(rand.NewPCG(seed, 11))
	h := pick(r, GenerateLives, GenerateMoves, GenerateReuses)(seed)
	for _, original := range slices.Clone(h.Journals) {
		image := Journal{Cell: original.Cell, Producer: event.Producer{Host: original.Host, Epoch: original.Epoch + 100}}
		for i, e := range original.Events {
			if e.Type == event.Reap && r.IntN(4) == 0 {
				original.Events[i].Labels = assumedLabels
			}
			if r.IntN(12) > 0 {
				continue
			}
			stop := event.Event{Type: event.Reap, Tenant: e.Tenant, Sandbox: e.Sandbox, Labels: assumedLabels, Time: e.Time + pick[event.Time](r, 0, 1, 300_000, 2e6)}
			wake := event.Event{Type: event.Wake, Tenant: e.Tenant, Sandbox: e.Sandbox, Time: stop.Time + event.Time(r.IntN(30e6))}
			if r.IntN(2) == 0 {
				stop.Time, stop.ReportedTime = wake.Time+1, stop.Time
			}
			image.Events = append(image.Events, []event.Event{stop, wake}[:1+r.IntN(2)]...)
		}
		image.Events = slices.DeleteFunc(image.Events, func(e event.Event) bool { return e.Time >= h.End })
		slices.SortStableFunc(image.Events, func(a, b event.Event) int { return int(a.Time - b.Time) })
		if len(image.Events) > 0 {
			h.Journals = append(h.Journals, image)
		}
	}
	return h
}
