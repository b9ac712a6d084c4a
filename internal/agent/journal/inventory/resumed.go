package inventory

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
)

// An untracked event names no boot, so the biller would charge the time between two events that a reboot parts. The first
// event after the reboot therefore says when the machine went down. See journal/1321-a-renew-says-when-its-machine-went-down.md.

// resumption is one whose event is waiting for its sync.
type resumption struct {
	seq event.Seq
	running.Resumption
}

// DownFor returns the event.Event.Down of a take, renew or stop that has been placed, given what EndOf returned for it.
// An event that is saved after the first of its boot, and dated before it, takes that one's place and so gets the same.
// That needs both to be dated by one clock.
func (s *List) DownFor(placed *event.Event, seq event.Seq, ended running.End, from running.Source) event.Time {
	at, name := listedTime(placed, from), running.NameOf(placed)
	if ended.Time == event.Unset && at >= s.LastResumed || at <= from.Until && !s.isEarlierBootBetween(ended, at, from) {
		return event.Unset
	}
	if placed.Tracked && !s.IsUntracked(name) { // billing ends a tracked run with its boot
		return event.Unset
	}
	down := ended.Time
	if down == event.Unset {
		first := s.Resumed(name)
		if waiting, waits := s.resuming[name]; waits {
			first = waiting.Resumption
		}
		if at >= first.At || first.Spell != from.Spell {
			return event.Unset
		}
		down = first.Down
	}
	s.resuming[running.OwnName(placed)] = resumption{seq, running.Resumption{Down: down, At: at, Spell: from.Spell}}
	s.LastResumed = max(s.LastResumed, at)
	return down
}

// isEarlierBootBetween reports whether a boot before the present one began between a sandbox's end and a late event.
func (s *List) isEarlierBootBetween(ended running.End, at event.Time, from running.Source) bool {
	if ended.Time == event.Unset || ended.Time >= s.Down().Time || ended.Spell != event.Unset || from.Spell != event.Unset {
		return false
	}
	return slices.ContainsFunc(s.clocks.EarlierOutages(s.Downs, s.Down().Time), func(o stamp.Outage) bool {
		began := o.Up.Add(-s.maxSkew)
		return max(ended.Time, o.Down) < began && began < at
	})
}

// MayHaveRunOn reports whether a sandbox that a reboot has ended may have run past that end. The end is only the journal's last
// sign of life, and a killed process leaves the same as a power cut. One that a forced exit has reaped counts as ended then.
func (s *List) MayHaveRunOn(placed *event.Event) bool {
	return s.ExitOf(running.NameOf(placed)).Fate == 0
}

// SpansSuspension reports whether an untracked event is its running sandbox's first after a suspension that began at a time,
// with no note of it. The suspension is then charged. A Down would also cut all that the sandbox has run since.
// It also takes the last suspension whose place is not known, or Unset. That one has no note, whatever later ones have.
func (s *List) SpansSuspension(placed *event.Event, began, unplaced event.Time) bool {
	if began == event.Unset || placed.Tracked || !placed.Type.IsLifecycle() {
		return false
	}
	name := running.NameOf(placed)
	isFirstAfter := func(t event.Time) bool { return retime.Billed(placed) > t && s.Covers(name, t) && !s.HasLater(name, t) }
	return isFirstAfter(began) && s.Slept(name) <= began || unplaced != event.Unset && isFirstAfter(unplaced)
}

// IsFirst reports whether the list has no trace of an event's sandbox, counting the earlier events that it was asked about.
// The event will be saved at that seq.
func (s *List) IsFirst(e *event.Event, seq event.Seq) bool {
	if _, waits := s.arriving[running.NameOf(e)]; waits || !s.IsNew(running.NameOf(e)) {
		return false
	}
	s.arriving[running.OwnName(e)] = seq
	return true
}
