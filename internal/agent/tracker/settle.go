package tracker

import (
	"sync"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// IsRefusal reports whether an error of an append says that the journal will never take one of the events.
func IsRefusal(err error) bool {
	code := cell.CodeOf(err)
	return code == cell.Invalid || code == cell.TooLarge || code == cell.IDConflict || code == cell.Taken
}

// Settle takes the journal's answer to a batch. After an error that is no refusal, all of the batch stays queued,
// and the caller should pause. Settle returns a refusal that is worth a line in the log, or nil.
func (c *Core) Settle(b *Batch, saved []journal.Saved, err error) error {
	size := len(b.changes) + b.count
	if err != nil && (!IsRefusal(err) || size > 1) {
		c.keep(b, IsRefusal(err))
		if IsRefusal(err) || cell.CodeOf(err) == cell.JournalFull { // so many events may never fit
			c.batchLimit = max(size/2, 1)
		}
		return nil
	}
	if c.changesWent = len(b.changes) > 0; err == nil {
		c.batchLimit = min(2*c.batchLimit, MaxBatch)
	}
	for range b.count {
		if s := b.statements.pop(); s.sandbox.waiting == s {
			s.sandbox.waiting = nil
		}
	}
	if err != nil && len(b.changes) > 0 {
		return c.refused(b.changes[0].Pending, err)
	}
	for _, result := range saved {
		if !result.Duplicate {
			c.lastSaved = result
		}
	}
	list := sync.OnceValue(c.cfg.List)
	for _, out := range b.changes {
		var result journal.Saved
		if out.index < len(saved) {
			result = saved[out.index]
		}
		c.accepted(out, result, list)
	}
	return err
}

// keep leaves a batch in its queue.
func (c *Core) keep(b *Batch, refused bool) {
	for _, out := range b.changes {
		if !out.tried && !refused {
			out.tried, out.savedBefore = true, c.lastSaved
		}
	}
	for i := range b.count {
		b.statements.items[i].sending = false
	}
}

func (c *Core) accepted(out outgoing, result journal.Saved, list func() journal.Running) {
	p, duplicate := out.Pending, result.Duplicate
	fresh := !duplicate || c.savedByFailedTry(p, result)
	if p.sandbox != nil && !fresh && (p.history && c.isForgotten(p, result) || !p.history && !c.isNews(p, result, list)) {
		c.retract(p)
		p.sandbox = nil
	}
	if p.sandbox != nil {
		c.noteSave(p.sandbox, result, fresh)
	}
	if p.sandbox != nil && fresh {
		c.noteNews(p)
	}
	l := c.listed[p.name()]
	if l != nil && fresh && p.step.Stops() {
		l.stopped, l.assumed = true, false
	}
	if p.sandbox != nil && fresh && c.replacesListed(p) {
		l.replaced = true
	}
	if p.sandbox != nil && fresh && !out.withDoubt && p.replacesRun {
		kind, at := p.doubtBefore()
		c.say(p.sandbox, kind, at)
	}
	if p.sandbox != nil && fresh && p.explainsYes { // a note goes on either side of the renew that overruled the assumed end
		c.say(p.sandbox, missingNote, c.began.justBefore().justBefore())
		c.say(p.sandbox, missingNote, c.lastAssumed)
	}
	// The journal has just dated a fresh change. The wall clock may have shown the time of an older change again,
	// so the list says better which breaks followed that one, unless the list has dropped the sandbox.
	datable := c.canDate(p) || c.cfg.BreaksSince != nil && (fresh || l == nil && c.incomplete && p.sandbox != nil && p.known() == p.sandbox.last())
	switch {
	case p.sandbox == nil || !datable:
	case !c.started:
		c.notePlace(p)
	case p.mayPrecedeBreaks():
		c.renewAfter(p)
	}
	if p.sandbox != nil && p.event.Time < c.horizon() {
		c.hearPrevious(p)
	}
	if result.Former > 0 {
		former := p.former[result.Former-1].ID
		c.recent.claimFormer(&p.identity, former)
		if p.sandbox != nil && c.mayHear(p.sandbox, tagOf(p.id)) { // the saved event has the tag of that id
			c.say(p.sandbox, heardNote, Moment{}).tag = tagOf(former)
		}
	}
	heard := out.withHeard && (p.history || !duplicate)
	c.finish(p, p.late && !heard || c.mayPrecedeAssumedEnd(p)) // that end may still be queued
}

// hearPrevious is for a change that the journal has taken although it looked too old. The change before it got no heard note for that reason.
func (c *Core) hearPrevious(p *Pending) {
	if previous := p.sandbox.before(tagOf(p.id)); previous != nil && !previous.isListedRun() {
		c.say(p.sandbox, heardNote, Moment{}).tag = previous.tag
	}
}

// refused takes the refusal of a change. A change has passed Check, so the code Invalid means that it is too old.
func (c *Core) refused(p *Pending, refusal error) error {
	hasMeters, tooOld := len(p.event.Values) > 0, cell.CodeOf(refusal) == cell.Invalid
	agedInQueue := tooOld && p.inTime && (p.tried || c.now.Steady-p.queued > prompt)
	if agedInQueue && hasMeters && !p.aged {
		p.aged = true
		return nil
	}
	if cell.CodeOf(refusal) == cell.IDConflict {
		refusal = p.conflict()
	}
	switch {
	case p.history && tooOld:
		if p.sandbox != nil && c.isForgotten(p, journal.Saved{}) {
			c.retract(p)
			p.sandbox = nil
		}
	case tooOld && p.repeat || agedInQueue:
		if hasMeters { // all else of the change takes effect
			p.Err = refusal
		}
	default:
		if p.Err = refusal; p.history && c.flaw == nil {
			c.flaw = p
		}
		if !p.repeat {
			c.recent.forget(p.id)
		}
		if p.sandbox != nil {
			c.retract(p)
			p.sandbox = nil
		}
	}
	if p.sandbox != nil && !c.started && c.canDate(p) {
		c.notePlace(p)
	}
	if p.sandbox != nil && tooOld && !p.bareStop && c.restateOld(p, agedInQueue) {
		return nil
	}
	c.finish(p, p.late)
	if p.history && tooOld {
		return nil
	}
	return refusal
}

// conflict explains the journal's IDConflict.
func (p *Pending) conflict() error {
	if p.ifNew != nil {
		return p.ifNew
	}
	if p.mustRepeat && p.event.Dimensions == nil && len(p.event.Values) > 0 {
		return cell.Errorf(cell.Invalid, `sandbox %.200q: the history's %s of %v has meters that were never saved, and no dimensions: `+
			`give it "dimensions", and an "id" of its own`, p.event.Sandbox, p.step, p.event.Time)
	}
	return errConflict(p.event.Sandbox, p.step, p.named)
}

// restateOld states what the journal can still take of a change that is too old, if the journal may lack that change.
// It reports whether the change stays in the queue.
func (c *Core) restateOld(p *Pending, agedInQueue bool) bool {
	s := p.sandbox
	from, _ := s.around(tagOf(p.id))
	if p.step.Stops() { // the journal takes a stop of any age that has no meters, since a repeat changes no bill
		l := c.listed[s.name()]
		agedInQueue = agedInQueue || p.history && c.started && len(from) == 1 // in the queue of a daemon that gives its history again
		p.bareStop = agedInQueue || l != nil && (len(from) == 1 || p.event.Time > l.time)
		return p.bareStop
	}
	// The sandbox ran with these terms at the horizon, unless the host has been down since.
	oldest, at := c.horizon(), Moment{}
	if p.event.Time > oldest.Add(appendMargin) { // the journal has forgotten ids early, and the sandbox may not have run at the horizon
		at = p.moment()
	}
	current := len(from) == 1 || from[1].at > max(oldest, at.Time)
	// If a tracker has run since that time and not known of the change, then a very slow clock dated it.
	unsaved := agedInQueue || c.lastEvent < min(oldest, p.event.Time.Add(c.cfg.Lease))
	switch {
	case !current || !unsaved || len(c.breaks) > 0 && c.breaks[len(c.breaks)-1].Up >= p.event.Time:
	case len(from) == 1 && !c.started: // it ran so long only if the daemon names it
		c.ranIfNamed[s] = at
	case len(from) > 1 || agedInQueue || !s.missing:
		renew := c.say(s, renewal, at)
		renew.terms, renew.tag = from[0].terms, from[0].tag
	}
	return false
}

// isUnconfirmed reports whether the journal has yet to answer for a change or its signs. Until then the daemon must keep the change for its history.
func (c *Core) isUnconfirmed(p *Pending) bool { return !p.Done || c.signs.popped < p.signsEnd }

// finish takes the first change off the queue.
func (c *Core) finish(p *Pending, needsHeard bool) {
	c.pending.pop()
	delete(c.byID, p.id)
	p.Done = true
	s := p.sandbox
	if s == nil {
		return
	}
	c.signFor(p, s, p.unsigned)
	for _, later := range p.overtakenBy {
		if s.find(later) >= 0 {
			c.sayHeard(s, later)
		}
	}
	if needsHeard {
		c.sayHeard(s, tagOf(p.id))
	}
	p.known().flags &^= unsaved
	if p.followsNo {
		c.liftDenial(p)
	}
	if p.clearsUp {
		s.clearedUp = new(p.moment())
	} else if p.step.Takes() && s.clearedUp != nil {
		c.overruleClearingUp(s, tagOf(p.id))
	}
	if s.missing && !p.step.Takes() && !p.replacesRun {
		wasAssumed := c.overruleFirstNo(s, s.before(tagOf(p.id)), p.event.Time)
		if wasAssumed && s.runs {
			s.missing, s.denied = false, false
			c.afterChange(s, true)
		}
	}
	if c.started && p.late && s.runs && s.isLeftOut() { // a heard note has overruled the assumed end, and shows no run since
		c.say(s, assumedReap, Moment{})
	}
	if p.revived != nil {
		c.takeUpRevived(s, p.revived)
	}
	c.relist(s, p)
	c.crossAfterWait(s, p)
	c.tidy(s)
}
