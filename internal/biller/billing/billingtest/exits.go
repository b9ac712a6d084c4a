package billingtest

import (
	"math/rand/v2"

	"github.com/larchpoint/plimsoll/event"
)

var forcedLabels = []event.Label{{Name: event.AssumedLabel, Text: event.AtExit}}

// GenerateExits cuts the journals of another kind of history into epochs, of which each ends with forced reaps.
func GenerateExits(seed uint64) History {
	r := rand.New(rand.NewPCG(seed, 19))
	h := pick(r, GenerateLives, GenerateMoves, GenerateReuses, GenerateTracked, GenerateTracked, GenerateScrambled)(seed)
	var journals []Journal
	for _, whole := range h.Journals {
		epoch := whole.Epoch * 1000
		for from := 0; from < len(whole.Events); epoch++ {
			to := min(from+1+r.IntN(1+len(whole.Events)/3), len(whole.Events))
			part := whole
			part.Epoch, part.Events = epoch, whole.Events[from:to:to]
			if whole.Level2From > 0 {
				part.Level2From = event.Seq(max(int(whole.Level2From)-from, 1))
			}
			if whole.Level4From > 0 {
				part.Level4From = event.Seq(max(int(whole.Level4From)-from, 1))
			}
			if whole.Level3From > 0 {
				part.Level3From = event.Seq(max(int(whole.Level3From)-from, 1))
			}
			at := min(whole.Events[to-1].Time+pick[event.Time](r, 0, 1, 300_000, 2e6), h.End-1)
			for _, e := range whole.Events[max(to-r.IntN(5), 0):to] {
				if e.Sandbox != "" {
					part.Events = append(part.Events, event.Event{Type: event.Reap, Tenant: e.Tenant, Sandbox: e.Sandbox, Time: at, Labels: forcedLabels})
				}
			}
			journals, from = append(journals, part), to
		}
	}
	h.Journals = journals
	return h
}
