package tracker

import (
	"hash/maphash"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// A recorded change may be an old change that the daemon gives again. Only the journal's answer tells, so nothing that
// rests on the change is saved before that answer. This file decides whether a change that the journal already had still counts.

// savePlace is an event's place in the order of its host's journals.
type savePlace struct {
	epoch event.Epoch
	seq   event.Seq
}

func placeOf(result journal.Saved) savePlace { return savePlace{result.Epoch, result.Seq} }

func (p savePlace) after(other savePlace) bool {
	return p.epoch > other.epoch || p.epoch == other.epoch && p.seq > other.seq
}

// noteSave keeps lastSaves up to date with a change that counts.
func (c *Core) noteSave(s *sandbox, result journal.Saved, fresh bool) {
	if c.lastSaves == nil {
		return
	}
	key := maphash.Comparable(hashSeed, s.name())
	if fresh {
		delete(c.lastSaves, key)
	} else if place := placeOf(result); place.after(c.lastSaves[key]) {
		c.lastSaves[key] = place
	}
}

// followsKnown reports whether an earlier tracker saved a change after all the known changes of its sandbox.
func (c *Core) followsKnown(s *sandbox, result journal.Saved) bool {
	last, found := c.lastSaves[maphash.Comparable(hashSeed, s.name())]
	return found && placeOf(result).after(last)
}

// savedByFailedTry reports whether a duplicate is the work of one of this tracker's appends, whose answer was lost.
func (c *Core) savedByFailedTry(p *Pending, result journal.Saved) bool {
	if result.Recalled && p.savedBefore.Epoch != result.Epoch {
		return p.tried && result.Time > c.lastEvent
	}
	return p.tried && placeOf(result).after(placeOf(p.savedBefore))
}

// isNews reports whether a recorded change that another tracker has saved still says what runs. It does if the earlier daemon
// saved it after the history was read, or the original of a restored journal saved it after the image was made.
func (c *Core) isNews(p *Pending, result journal.Saved, list func() journal.Running) bool {
	s, at := p.sandbox, p.event.Time
	i := s.find(tagOf(p.id))
	earlier, later := s.changes[:i], s.changes[i+1:]
	switch {
	case p.tried && p.prompt:
		return true
	case p.revived != nil: // the list already went by this resize
		return list().Recalled && result.Time > c.lastEvent
	case len(earlier) == 0:
		takenAgain := slices.ContainsFunc(later, func(k known) bool { return k.kind.IsTake() })
		return p.step.Takes() && !takenAgain && c.beganListedRun(p, list)
	case c.clockWasWrong || list().ClockWasWrong: // the times alone do not give the order
		return c.followsKnown(s, result) || c.followsSoundHistory(earlier, at) || list().Recalled && result.Time > c.lastEvent
	}
	// A history may skip runs, so an old change can fit best at the end of the life, where it does not belong.
	misplaced := s.last() == &s.changes[i] && slices.ContainsFunc(earlier, func(k known) bool { return k.at > at })
	return !misplaced && slices.ContainsFunc(earlier, func(k known) bool { return k.at < at })
}

// isForgotten takes a change of a history that the journal has, or has refused for its age. It reports whether this tracker
// had the change before, and has since let it go for later ones. A client gives its history again after a failure or a long stall.
func (c *Core) isForgotten(p *Pending, result journal.Saved) bool {
	s := p.sandbox
	if !s.trimmed || c.followsKnown(s, result) {
		return false
	}
	if c.clockWasWrong && c.started && result.Duplicate { // the times do not give the order
		return true
	}
	return slices.ContainsFunc(s.changes, func(k known) bool { return k.at > p.event.Time && !k.has(unsaved) && !k.isListedRun() })
}

// followsSoundHistory reports whether a time follows some changes that are all of the history, by a clock that was right until the tracker began.
func (c *Core) followsSoundHistory(changes []known, at event.Time) bool {
	if c.lastSaves != nil {
		return false
	}
	return !slices.ContainsFunc(changes, func(k known) bool { return k.at >= at || !k.has(replayed) && !k.isListedRun() })
}

// beganListedRun reports whether a saved take began a run that the journal lists, and that the history cannot have known of.
func (c *Core) beganListedRun(take *Pending, list func() journal.Running) bool {
	name, at, change := take.sandbox.name(), take.event.Time, tagOf(take.id).String()
	// The earlier daemon may have saved so recent a take after this one had read its history.
	inTakeover := c.began.Time.Sub(at).Abs() < c.cfg.Lease && at <= c.now.Time
	if l := c.listed[name]; l != nil && l.began.MayBe(change) { // this tracker has assumed the run's end
		// A client's first start has ended every run that it did not know. So a run that is listed when the client resumes is its own.
		return inTakeover || c.cfg.Resumed
	}
	listed := slices.ContainsFunc(list().Sandboxes, func(l journal.Sandbox) bool { return l.Name == name && l.Began.MayBe(change) })
	return listed || take.tried && list().Incomplete
}

// liftDenial is for a take that has proved to be new. The daemon's no from before that take was about an earlier run.
func (c *Core) liftDenial(take *Pending) {
	s := take.sandbox
	s.denied = s.missing
	take.deniedAtBreak = false
	for _, later := range c.pending.items {
		if later.sandbox == s {
			later.deniedAtBreak = false
		}
	}
}

// revive takes back the assumed end of a listed sandbox for a new resize, which shows that the sandbox ran on.
// Alive says no to a sandbox that has only just stopped, and the daemon may still have changes of it to record.
func (c *Core) revive(s *sandbox, p *Pending) {
	l, at := c.listed[s.name()], p.event.Time
	if p.history || p.step != Resize || l == nil || !l.assumed || len(s.changes) > 0 {
		return
	}
	if at > max(l.time, c.horizon()) && at <= c.now.Time.Add(leastStep) {
		c.add(s, known{at: l.time, kind: event.Wake}, l.terms)
		p.revived = l
	}
}

// takeUpRevived is for a resize that has proved to be new. The resize may yet belong to a later run, whose start it overtook.
// The doubt before that start undoes only what follows the last break, so the run is taken through no more than one break.
func (c *Core) takeUpRevived(s *sandbox, l *listing) {
	if l.breaks > 1 {
		l.breaks = 0
	}
	c.takeUp(s, l)
}

// undoRevival lets the assumed end stand if the resize that took it back does not count. A further queued resize takes over that part.
func (c *Core) undoRevival(p *Pending) {
	s := p.sandbox
	if p.revived == nil || !s.changes[0].isListedRun() {
		return
	}
	p.waitedThrough = nil // takeUp crosses the breaks of a listed run
	if len(s.changes) > 2 && s.changes[2].kind == event.Renew {
		for _, next := range c.pending.items {
			if next != p && next.sandbox == s {
				next.revived = p.revived
				c.moveReports(s, tagOf(p.id), nil)
				return
			}
		}
	}
	c.remove(s, 0)
}
