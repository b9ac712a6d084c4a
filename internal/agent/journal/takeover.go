package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// TrackedPart is some of the running sandboxes that a tracker began, with those that the list has dropped.
// The Time of a dropped sandbox may be that of a renew up to an hour before its last.
type TrackedPart struct {
	Sandboxes []Sandbox `json:"sandboxes"`
	Next      int       `json:"next,omitzero"` // the next part, or zero after the last
}

// Tracked returns one part, counted from 0. A sandbox that runs while all the parts are read is in exactly one.
func (j *Journal) Tracked(part int, now clock.Now) TrackedPart {
	reply := TrackedPart{Sandboxes: []Sandbox{}}
	if part < 0 || part >= running.Parts {
		return reply
	}
	reply.Next = (part + 1) % running.Parts
	breaks, at := j.clocks.Breaks(), j.ReadClocks(now)
	for _, found := range j.sandboxes.Tracked(part) {
		reply.Sandboxes = append(reply.Sandboxes, j.dateFound(found, breaks, at))
	}
	return reply
}

// FindTracked returns one of the sandboxes of Tracked.
func (j *Journal) FindTracked(name running.Name, now clock.Now) (Sandbox, bool) {
	found, tracked := j.sandboxes.FindTracked(name)
	if !tracked {
		return Sandbox{}, false
	}
	return j.dateFound(found, j.clocks.Breaks(), j.ReadClocks(now)), true
}

// LastDimensions returns the dimensions that a sandbox's events on this host had last given at a time, whether or not it still runs.
func (j *Journal) LastDimensions(name running.Name, at event.Time) []event.Label {
	return j.sandboxes.DimensionsAt(name, at, j.sandboxes.LastEvent)
}

func (j *Journal) dateFound(found running.Found, breaks []stamp.Break, at stamp.Reading) Sandbox {
	s := found.Sandbox
	s.Breaks = j.clocks.CountBreaks(breaks, stamp.Dating{CallerClock: stamp.CallerClock{Via: found.Spell}, Given: s.Time}, at)
	s.Time, s.EndedIn = min(s.Time, at.Time), event.Unset // a record is not corrected with a wrong clock
	return s
}

// MayLackTracked reports whether a tracker's running sandbox may be in no part of Tracked. That is so if the journal
// has lost names, or is a copy whose original may have begun sandboxes since.
func (j *Journal) MayLackTracked() bool {
	unheardCopy := !j.recaller.Heard() && j.state.Enrolment.Shared != nil
	return unheardCopy || j.sandboxes.MayLackTracked()
}
