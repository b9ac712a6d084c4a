package tracker

import (
	"context"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// The journal's list drops sandboxes on a crowded host, and keeps those on the disk. There can be too many to give each
// a listing at once. So a tracker looks one up when the daemon names it, and goes through the rest in parts after Start.

// keptListings is how many listings a Core with MaxBytes may have, before it forgets each further end that it assumes.
const keptListings = 1 << 14

// Register knows all the running sandboxes that trackers began, and the dimensions of the stopped ones. Its methods are those of journal.Journal.
type Register interface {
	Tracked(part int) journal.TrackedPart
	FindTracked(name Name) (journal.Sandbox, bool)
	MayLackTracked() bool
	LastDimensions(name Name, at event.Time) []event.Label
}

// isUnknown reports whether the Core has neither a listing nor a change of a sandbox.
func (c *Core) isUnknown(name Name) bool {
	if _, offset := c.cold.find(name); offset >= 0 || c.listed[name] != nil {
		return false
	}
	s := c.get(name)
	return s == nil || len(s.changes) == 0
}

// findDropped returns the listing of a running sandbox that the list had dropped and that is still unknown, or nil.
func (c *Core) findDropped(name Name) *listing {
	if !c.incomplete || c.cfg.Register == nil || !c.isUnknown(name) {
		return nil
	}
	s, found := c.cfg.Register.FindTracked(name)
	if !found {
		return nil
	}
	return newListing(&s)
}

// takeDropped is takeListed for such a sandbox. It goes on from the listed event at once, and so keeps no listing.
func (c *Core) takeDropped(name Name) bool {
	l := c.findDropped(name)
	if l == nil {
		return false
	}
	s := c.getOrAdd(name)
	c.add(s, known{at: l.time, kind: event.Wake}, l.terms)
	c.takeUp(s, l)
	if c.started {
		c.afterChange(s, true)
	}
	return true
}

// abandonDropped is Abandon for such a sandbox.
func (c *Core) abandonDropped(name Name) bool {
	l := c.findDropped(name)
	if l == nil {
		return false
	}
	c.listed[name] = l
	c.Abandon(name)
	if c.cfg.MaxBytes > 0 && len(c.listed) > keptListings {
		delete(c.listed, name)
	}
	return true
}

// NextDropped is Unmentioned for the next part of the dropped sandboxes. It returns false once there are no more parts.
func (c *Core) NextDropped() (names []Name, found bool) {
	if !c.incomplete || c.cfg.Register == nil || c.droppedDone {
		return nil, false
	}
	part := c.cfg.Register.Tracked(c.droppedPart)
	c.droppedPart, c.droppedDone = part.Next, part.Next == 0
	for i := range part.Sandboxes {
		if name := part.Sandboxes[i].Name; c.isUnknown(name) {
			names = append(names, name)
		}
	}
	return names, true
}

// claimDropped claims the next part of the dropped sandboxes, and reports whether there was one.
func (t *Tracker) claimDropped(alive func(Name) bool) (found bool) {
	var names []Name
	t.locked(func(c *Core) { names, found = c.NextDropped() })
	t.claim(names, answers(names, alive))
	return found
}

// EndDropped follows Start, and does for a part of the sandboxes that the list had dropped what Start does for the others.
// Call it until it returns false.
func (t *Tracker) EndDropped(ctx context.Context) (more bool, err error) {
	more = t.claimDropped(nil)
	return more, t.flush(ctx)
}

// MayLackSandboxes reports whether the journal may not know of some running sandboxes that trackers began.
// Only a history can then have those sandboxes renewed.
func (t *Tracker) MayLackSandboxes() bool {
	if register := t.core.cfg.Register; register != nil {
		return register.MayLackTracked()
	}
	return t.core.incomplete
}

// reliesOnJournal reports whether the history was empty, or left out a sandbox that is alive.
func (t *Tracker) reliesOnJournal() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.vouched || !t.core.hadHistory
}

// warnOfLacking logs an error if the journal may lack sandboxes, and reports whether it did.
func (t *Tracker) warnOfLacking() bool {
	lacks := t.MayLackSandboxes()
	if lacks {
		t.log.Error("the journal may not know of some running sandboxes, as it is a copy or has lost their names. " +
			"Those are not renewed: start a tracker whose history has every running sandbox")
	}
	return lacks
}

// watchForLacking goes on looking until it has warned, since a copy of a journal may learn what it lacks only from the cell.
func (t *Tracker) watchForLacking() {
	for clock.Sleep(t.life, t.core.cfg.Lease/3) && !t.warnOfLacking() {
	}
}
