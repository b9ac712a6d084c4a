package billingtest

import (
	"math/rand/v2"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// risingToLevel4 has most of a history's journals land at level 4, and some reach levels 3 and 4 on the way.
func (h History) risingToLevel4(seed uint64) History {
	r, fourth := rand.New(rand.NewPCG(seed, 43)), rand.New(rand.NewPCG(seed, 44))
	for i := range h.Journals {
		j := &h.Journals[i]
		j.Level3From = event.Seq(1 + pick(r, 0, 0, 0, r.IntN(1+len(j.Events))))
		j.Level4From = event.Seq(1 + pick(fourth, 0, 0, fourth.IntN(1+len(j.Events))))
	}
	return h
}

// GenerateReboots gives the field down to some takes, renews and stops of another kind of history. Most say that the
// machine went down soon after the sandbox's last event. Some give an earlier time, and some repeat the last.
// Half of the hibernates become power cuts.
func GenerateReboots(seed uint64) History {
	r := rand.New(rand.NewPCG(seed, 47))
	h := pick(r, Generate, GenerateLives, GenerateLives, GenerateMoves, GenerateReuses, GenerateExits, GenerateScrambled)(seed)
	chance := pick(r, 0.01, 0.05, 0.3)
	for i := range h.Journals {
		j := &h.Journals[i]
		j.Events, j.Level2From, j.Level3From = slices.Clone(j.Events), 1, 1
		heard, told := map[Name]event.Time{}, map[Name]event.Time{}
		cut := map[Name]bool{}
		for k := range j.Events {
			e := &j.Events[k]
			if !e.Type.IsLifecycle() {
				continue
			}
			name := Name{e.Tenant, e.Sandbox}
			if last := max(heard[name], Start); r.Float64() < chance || cut[name] {
				e.Down = pick(r, last, (last+e.Time)/2, (last+e.Time)/2, last-3e6, told[name])
				told[name] = e.Down
			}
			heard[name], cut[name] = e.Time, e.Type == event.Hibernate && !e.Tracked && r.IntN(2) == 0
			if cut[name] {
				e.Type = event.Renew
			}
		}
	}
	return h
}

// GenerateSilentReboots adds reboots' notes to another kind of history. For every other seed, most of those are suspensions' instead.
func GenerateSilentReboots(seed uint64) History {
	r, kinds := rand.New(rand.NewPCG(seed, 53)), rand.New(rand.NewPCG(seed, 54))
	h := pick(r, Generate, GenerateLives, GenerateMoves, GenerateReuses, GenerateImages, GenerateReboots, GenerateReboots, GenerateTracked)(seed)
	for i := range h.Journals {
		h.Journals[i].Level2From, h.Journals[i].Level3From, h.Journals[i].Level4From = 1, 1, 1
		h.Journals[i].Events = withRebootsNotes(r, h.Journals[i].Events, pick(r, 0.03, 0.3))
		for k := range h.Journals[i].Events {
			if e := &h.Journals[i].Events[k]; seed%2 == 1 && e.Type == event.Note && e.Down != event.Unset && kinds.IntN(4) > 0 {
				e.Note = event.Sign
			}
		}
	}
	return h
}

// withRebootsNotes adds notes to a journal's events, each for a sandbox that has had an event. Most say that the machine went down soon
// after the last of those. Some reaps are dropped, so that their sandboxes get no later event.
func withRebootsNotes(r *rand.Rand, events []event.Event, chance float64) (all []event.Event) {
	last := map[Name]event.Time{}
	for i, e := range events {
		if e.Type == event.Reap && r.Float64() < chance {
			continue
		}
		if all = append(all, e); e.Type.IsLifecycle() {
			last[Name{e.Tenant, e.Sandbox}] = e.Time
		}
		earlier := events[max(i-pick(r, r.IntN(4), r.IntN(20), r.IntN(1+i)), 0)]
		heard, found := last[Name{earlier.Tenant, earlier.Sandbox}]
		if !found || r.Float64() >= chance {
			continue
		}
		all = append(all, event.Event{
			Type: event.Note, Note: event.Missing, Tracked: true, Boot: bootNamed("N"), Tenant: earlier.Tenant, Sandbox: earlier.Sandbox, Time: e.Time,
			Down: pick(r, heard, heard+300_000, heard+2e6, (heard+e.Time)/2, heard-3e6),
		})
	}
	return all
}
