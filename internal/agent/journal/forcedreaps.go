package journal

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// reapsPerCommit limits the memory that ReapAll takes.
const reapsPerCommit = 4096

// ReapAll saves an assumed reap for each sandbox that is still being billed, for a host that is about to seal its journal.
// Without a reap, each would be billed to the end of its lease, so the reaps may pass the byte budget.
// It fails if any may be left. No commit job may be under way.
func (j *Journal) ReapAll(now clock.Now) (reaped int, err error) {
	j.Flush() // a claim may be waiting for its sync
	j.reaping = true
	defer func() { j.reaping = false }()
	list := j.List(now)
	sandboxes := slices.DeleteFunc(list.Sandboxes, func(s Sandbox) bool { return s.Ended == event.Unset && !j.sandboxes.Covers(s.Name, list.Time) })
	oldest := list.Time.Add(-j.IDHorizon(now) / 2) // well within the age that an event may have
	for some := range slices.Chunk(sandboxes, reapsPerCommit) {
		var events Slice
		for i := range some {
			events = append(events, forcedEnd(&some[i], list.Time, oldest)...)
		}
		commit, err := j.AppendCall(&Call{SaveUngranted: true, ByJournal: true, ByClock: list.Clock}, events, make([]dedupe.Saved, len(events)), now)
		if err != nil {
			return reaped, err
		}
		j.Flush()
		if _, err := commit.Result(); err != nil {
			return reaped, err
		}
		reaped += len(some)
	}
	if nameless := j.unlisted(now); nameless > 0 {
		return reaped, fmt.Errorf("the journal's list lacks the names of %d or more", nameless)
	}
	return reaped, nil
}

// forcedEnd returns the events that stop a sandbox's charge now, or when its machine went down. The sandbox may have died
// or moved, or may outlive the agent, so no event says that it runs now. Billing rule 9 decides whether the reap counts.
func forcedEnd(s *Sandbox, now, oldest event.Time) []event.Event {
	reap := event.Event{Type: event.Reap, Tenant: s.Tenant, Sandbox: s.Sandbox, Time: s.Ended, Labels: []event.Label{{Name: event.AssumedLabel, Text: event.AtExit}}}
	if s.Ended != event.Unset || !s.Covered(now) {
		return []event.Event{reap}
	}
	if s.Time > now { // its caller's clock is ahead
		reap.Time = s.Time
	}
	if s.Tracked || s.LeaseMS <= 0 || s.LastEvent != event.Renew.String() || s.Time <= oldest {
		return []event.Event{reap}
	}
	// An untracked stop overrules the reap only within a lease that the event before gives, so the last renew is said again with its lease.
	renew := reap
	renew.Type, renew.Time, renew.Values = event.Renew, s.Time, []event.Value{{Name: event.LeaseMS, Amount: s.LeaseMS}}
	return []event.Event{renew, reap}
}
