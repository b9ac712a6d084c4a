package tracker

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// maxBreaks is how many breaks a tracker keeps.
const maxBreaks = 255

// knownBreak is a reboot or suspension, with the hints that the statements of all sandboxes share.
type knownBreak struct {
	journal.Break
	down, resumed event.Hints
}

func (c *Core) addBreaks(breaks []journal.Break) {
	c.breaksSeen += len(breaks)
	for _, b := range breaks {
		c.breaks = append(c.breaks[max(len(c.breaks)+1-maxBreaks, 0):], &knownBreak{b, event.Hints{Uptime: b.At}, event.Hints{Uptime: b.ResumedAt}})
	}
}

// resume follows a jump of the wall clock. If the journal has seen a new break, such as a suspension,
// every running sandbox gets a sign for the break, and is due for a renew.
func (c *Core) resume() {
	list := c.cfg.List()
	first := 0
	if n := len(c.breaks); n > 0 {
		first = 1 + slices.IndexFunc(list.Breaks, func(b journal.Break) bool { return b.At == c.breaks[n-1].At })
	}
	fresh := list.Breaks[first:]
	if len(fresh) == 0 {
		return
	}
	c.addBreaks(fresh)
	for _, l := range c.listed {
		l.breaks += len(fresh)
	}
	lastQueued := map[*sandbox]*Pending{}
	for _, p := range c.pending.items {
		if !p.history {
			lastQueued[p.sandbox] = p
		}
	}
	for _, s := range c.sorted() {
		s.signed, s.proven, s.waiting = 0, false, nil
		c.goOn(s, len(fresh), lastQueued[s])
	}
}

// goOn takes a sandbox through the last n breaks, which this tracker has lived through, if the sandbox runs. Its next renew is due at once.
// A queued change may prove to be an old change that was given again, so whether the sandbox ran is left open until the journal answers.
func (c *Core) goOn(s *sandbox, n int, queued *Pending) {
	c.afterChange(s, true)
	switch {
	case s.missing || c.early.endsWithNo(s.name()):
		// After a no, a sign counts for nothing. But it could be saved before that no, and a crash could then lose the no.
	case queued != nil:
		queued.waitedThrough = append(queued.waitedThrough, c.lastBreaks(n)...)
		queued.deniedAtBreak = s.denied
	case s.runs && !s.denied:
		c.signBreaks(s, n)
		c.renewAtResumes(s, c.lastBreaks(n), s.last())
	}
}

// crossAfterWait takes a sandbox through the breaks that came while a change waited, now that the journal has answered for that change.
func (c *Core) crossAfterWait(s *sandbox, p *Pending) {
	if len(p.waitedThrough) == 0 || p.deniedAtBreak {
		return
	}
	ranUnder := s.runningBySaved()
	if ranUnder == nil {
		return
	}
	c.signFor(p, s, p.waitedThrough)
	for _, later := range s.changes {
		if later.has(unsaved) { // the change was given after the breaks, but may have happened before them
			c.sayHeard(s, later.tag)
		}
	}
	c.renewAtResumes(s, p.waitedThrough, ranUnder)
}

// signFor signs some breaks, and keeps a change unconfirmed until the journal has those signs.
func (c *Core) signFor(p *Pending, s *sandbox, breaks []*knownBreak) {
	for _, b := range breaks {
		c.sign(s, b)
		p.signsEnd = c.signs.pushed()
	}
}

// countBreaks counts the last breaks that came after a change.
func (c *Core) countBreaks(at Moment) int {
	if len(c.breaks) > 0 && c.cfg.BreaksSince != nil {
		return c.cfg.BreaksSince(at)
	}
	return c.breaksAfter(at.Time)
}

// breaksSince is countBreaks without the breaks that are past the journal's horizon, since every start would sign those again.
func (c *Core) breaksSince(at Moment) int {
	if at.Time >= c.horizon() {
		return c.countBreaks(at)
	}
	return min(c.countBreaks(at), c.breaksAfter(c.horizon()))
}

// breaksAfter counts the last breaks that ended after a true time.
func (c *Core) breaksAfter(t event.Time) (n int) {
	for n < len(c.breaks) && c.breaks[len(c.breaks)-1-n].Up > t {
		n++
	}
	return n
}

// lastBreaks returns the last n breaks, or all that the tracker has.
func (c *Core) lastBreaks(n int) []*knownBreak { return c.breaks[max(len(c.breaks)-n, 0):] }

// signBreaks says that the host was up until each of the last n breaks, unless this tracker has said so for the sandbox.
func (c *Core) signBreaks(s *sandbox, n int) {
	for _, b := range c.unsignedBreaks(s, n) {
		c.sign(s, b)
	}
	s.signed = max(s.signed, uint8(len(c.lastBreaks(n))))
}

// unsignedBreaks returns those of the last n breaks for which the sandbox has no sign.
func (c *Core) unsignedBreaks(s *sandbox, n int) []*knownBreak {
	breaks := c.lastBreaks(n)
	return breaks[:max(len(breaks)-int(s.signed), 0)]
}

// renewAtResumes is for a sandbox that ran under a change before some breaks. A suspension or a step of the
// clock leaves a sandbox running, so each gets a renew at its end. A reboot does not. If the sandbox had changed
// by then, the heard note of that change overrules the renew.
func (c *Core) renewAtResumes(s *sandbox, breaks []*knownBreak, change *known) {
	for _, b := range breaks {
		if b.Rebooted {
			return
		}
		renew := c.say(s, renewal, Moment{Time: b.Resumed})
		renew.terms, renew.tag, renew.hints = change.terms, change.tag, &b.resumed
		s.lastRenew = max(s.lastRenew, b.Resumed)
	}
}

// doubtResumes is for a no that arrives late. The sandbox may have been renewed at the end of each suspension
// since that no, so each such renew is followed by a missing note of its own.
func (c *Core) doubtResumes(s *sandbox, no Moment) {
	if c.isPrompt(no) {
		return
	}
	for _, b := range c.breaksFollowing(no) {
		if !b.Rebooted {
			c.say(s, missingNote, Moment{Time: b.Resumed}).hints = &b.resumed
		}
	}
}

func (c *Core) sign(s *sandbox, b *knownBreak) {
	c.signs.push(&statement{sandbox: s, kind: signNote, at: b.Shown, hints: &b.down})
}

// canDate reports whether the journal surely knows when a change happened, even if it saved the change long ago.
func (c *Core) canDate(p *Pending) bool {
	return !c.clockWasWrong || p.uptime.BootID != "" && !p.deduced
}

// breaksFollowing returns the last breaks that came after a change. For a time that it did not watch, the journal counts
// every break that may have followed, so the change's uptime or a steady clock leaves out those that did not.
func (c *Core) breaksFollowing(change Moment) []*knownBreak {
	breaks := c.lastBreaks(c.breaksSince(change))
	for len(breaks) > 0 && !c.mayFollow(breaks[0], change) {
		breaks = breaks[1:]
	}
	return breaks
}

func (c *Core) mayFollow(b *knownBreak, change Moment) bool {
	if read := change.Uptime; read.BootID != "" {
		return read.BootID == b.At.BootID && read.Elapsed <= b.At.Elapsed
	}
	return c.clockWasWrong || change.Time < b.Up
}

// notePlace keeps the place among the breaks of a change of the history, for renewHistory. Reboots alone need no renews.
func (c *Core) notePlace(p *Pending) {
	if !slices.ContainsFunc(c.breaks, func(b *knownBreak) bool { return !b.Rebooted }) {
		return
	}
	if n := len(c.breaksFollowing(p.moment())); n > 0 {
		c.breaksBefore[tagOf(p.id)] = int32(c.breaksSeen - n)
	}
}

// renewHistory renews a sandbox at the end of each suspension that its history ran through. It must wait until
// the whole history is saved, since a later change may have come before the suspension.
func (c *Core) renewHistory(s *sandbox) {
	if len(c.breaksBefore) == 0 {
		return
	}
	superseded := 0 // how many of the last breaks followed the next change
	for _, k := range slices.Backward(inOrder(s.changes)) {
		before, found := c.breaksBefore[k.tag]
		if !found {
			continue
		}
		breaks := c.lastBreaks(c.breaksSeen - int(before))
		if !k.kind.IsStop() && !c.heldSigns.ended[k.tag] {
			c.renewAtResumes(s, breaks[:max(len(breaks)-superseded, 0)], k)
		}
		superseded = max(superseded, len(breaks))
	}
}

// renewAfter renews a sandbox at the end of each suspension that followed a late take or resize. A late take also
// gives a run to the saved resizes that follow it, which may be of a later boot.
func (c *Core) renewAfter(p *Pending) {
	c.renewAtStep(p)
	from, ran := p.sandbox.around(tagOf(p.id))
	c.renewFrom(p.sandbox, from, p.moment())
	if ran || c.clockWasWrong {
		return
	}
	for i := 1; i < len(from) && from[i].kind == event.Renew; i++ {
		if !from[i].has(unsaved) {
			c.renewFrom(p.sandbox, from[i:], Moment{Time: from[i].at})
		}
	}
}

// renewFrom renews a sandbox at the end of each suspension that followed the first of some changes. The heard notes
// of the later changes go first, and overrule the renews of the suspensions that came after those changes.
func (c *Core) renewFrom(s *sandbox, from []*known, at Moment) {
	breaks := c.breaksFollowing(at)
	if len(breaks) == 0 || breaks[0].Rebooted {
		return
	}
	for _, later := range from[1:] {
		c.sayHeard(s, later.tag)
	}
	c.renewAtResumes(s, breaks, from[0])
}
