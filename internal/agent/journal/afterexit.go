package journal

import (
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// sequel is what an append says of the untracked sandboxes that a forced exit reaped. Their events name no boot,
// so only the journal knows whether one can have run on. See journal/645-the-list-remembers-a-forced-reap.md.
type sequel struct {
	wakes   []event.Event         // to be saved first, or a renew would charge the time for which the machine was off
	unsure  map[int]bool          // the indexes of the events that a dead sandbox and a running one could both have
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
		exit, sure := j.sandboxes.UnsettledExit(name)
		if exit.Fate == 0 || !e.Type.IsLifecycle() || saved[i].Duplicate || s.settled[name] {
			continue
		}
		dated := e.Time != event.Unset
		if dated && e.Time <= j.sandboxes.LastTime(name) {
			continue
		}
		unsure, settles := false, true
		switch wasOff := exit.Fate == running.Rebooted && (!dated || e.Time >= up); {
		case e.Tracked:
		case e.Type.IsStop() && wasOff && sure && !dated: // it is dated at the reap
		case e.Type.IsStop():
			unsure = (wasOff || saved[i].Time > exit.LeaseEnds) && !event.IsAssumed(e.Labels)
		case e.Type != event.Renew:
		case atLevel2 && onlyMeters(e):
			unsure, settles = true, false
		case wasOff && sure:
			s.wakes = append(s.wakes, wakeFor(e))
		default:
			unsure = wasOff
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

// wakeFor returns an assumed wake that is dated as a renew is.
func wakeFor(renew *event.Event) event.Event {
	r := renew.Clone()
	return event.Event{Type: event.Wake, Tenant: r.Tenant, Sandbox: r.Sandbox, Time: r.Time, Hold: r.Hold, Hints: r.Hints, Labels: []event.Label{{Name: event.AssumedLabel, Text: "reboot"}}}
}

// saveWakes appends a sequel's wakes as if its call had given them. If their commit fails, so do all that follow it.
func (j *Journal) saveWakes(call *Call, wakes Slice, now clock.Now) error {
	var own Call
	if call != nil {
		own = *call
	}
	own.SaveUngranted, own.CutOff = true, false
	_, err := j.AppendCall(&own, wakes, make([]dedupe.Saved, len(wakes)), now)
	return err
}
