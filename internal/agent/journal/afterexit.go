package journal

import (
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// sequel is what an append says of the untracked sandboxes that a forced exit reaped. Their events name no boot,
// so only the journal knows whether one can have run on. See journal/645-the-list-remembers-a-forced-reap.md.
type sequel struct {
	unsure  map[int]bool          // the indexes of the events that leave in doubt whether their sandbox ran on
	settled map[running.Name]bool // those whose reaps it confirms or overrules
}

// sequelOf takes events that have been numbered, and the time at which the machine came up.
func (j *Journal) sequelOf(events Events, saved []dedupe.Saved, up event.Time) (s sequel) {
	if !j.sandboxes.AnyExit() {
		return s
	}
	s.unsure, s.settled = map[int]bool{}, map[running.Name]bool{}
	atLevel2 := j.Level() >= level.Tracked // level 1 has no mark, and bills all renews alike
	for i, e := range events.All() {
		name := running.NameOf(e)
		exit := j.sandboxes.UnsettledExit(name)
		if exit.Fate == 0 || !e.Type.IsLifecycle() || saved[i].Duplicate || s.settled[name] {
			continue
		}
		dated := e.Time != event.Unset
		if dated && e.Time <= j.sandboxes.LastTime(name) {
			continue
		}
		unsure, settles := false, true
		wasOff := exit.Fate == running.Rebooted && (!dated || e.Time >= up && !j.sandboxes.NamesEarlierBoot(e, e.Time))
		switch {
		case e.Tracked:
		case e.Type.IsStop(): // after a reboot, it is dated at the reap or has a Down
			unsure = !wasOff && saved[i].Time > exit.LeaseEnds && !event.IsAssumed(e.Labels)
		case e.Type == event.Renew && atLevel2 && onlyMeters(e):
			unsure, settles = true, false
		}
		if unsure && atLevel2 {
			s.unsure[i] = true
		}
		if settles {
			s.settled[running.Name{Tenant: strings.Clone(e.Tenant), Sandbox: strings.Clone(e.Sandbox)}] = true
		}
	}
	return s
}

func onlyMeters(e *event.Event) bool {
	var one event.Builder
	one.Add(e)
	return one.Shapes[0].OnlyMeters()
}
