package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// reapsPerCommit limits the memory that ReapAll takes.
const reapsPerCommit = 4096

// ReapAll saves an assumed reap for each sandbox that is still being billed, for a host that is about to seal its journal.
// Without a reap, each would be billed to the end of its lease. No commit job may be under way.
func (j *Journal) ReapAll(now clock.Now) (reaped int, err error) {
	j.Flush() // a claim may be waiting for its sync
	list := j.List(now)
	reaped, err = j.reap(list.Sandboxes, list, now)
	for part := 0; part < running.Parts && err == nil; part++ { // what is left there is what the list had no room for
		var more int
		more, err = j.reap(j.Tracked(part, now).Sandboxes, list, now)
		reaped += more
	}
	return reaped, err
}

// reap dates each reap now, or when the machine went down if it has rebooted since the sandbox's last event.
func (j *Journal) reap(sandboxes []Sandbox, list Running, now clock.Now) (reaped int, err error) {
	sandboxes = slices.DeleteFunc(sandboxes, func(s Sandbox) bool { return s.Ended == event.Unset && !s.Covered(list.Time) })
	assumed := []event.Label{{Name: event.AssumedLabel, Text: "true"}}
	for some := range slices.Chunk(sandboxes, reapsPerCommit) {
		reaps := make(Slice, len(some))
		for i, s := range some {
			reaps[i] = event.Event{Type: event.Reap, Tenant: s.Tenant, Sandbox: s.Sandbox, Time: s.Ended, Labels: assumed}
		}
		commit, err := j.AppendCall(&Call{SaveUngranted: true, ByJournal: true, ByClock: list.Clock}, reaps, make([]dedupe.Saved, len(reaps)), now)
		if err != nil {
			return reaped, err
		}
		j.Flush()
		if _, err := commit.Result(); err != nil {
			return reaped, err
		}
		reaped += len(reaps)
	}
	return reaped, nil
}
