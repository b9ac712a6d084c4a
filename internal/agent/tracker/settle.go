package tracker

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// IsRefusal reports whether an error of an append says that the journal will never take one of the events.
func IsRefusal(err error) bool {
	code := cell.CodeOf(err)
	return code == cell.Invalid || code == cell.TooLarge || code == cell.IDConflict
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
	if p.history && !fresh && placeOf(result).after(c.historyEnd) {
		c.historyEnd = placeOf(result)
	}
	if p.sandbox != nil && !fresh && !p.history && !c.isNews(p, result, list) {
		c.retract(p)
		p.sandbox = nil
	}
	if p.sandbox != nil {
		c.noteSave(p.sandbox, result, fresh)
	}
	l := c.listed[Name{Tenant: p.event.Tenant, Sandbox: p.event.Sandbox}]
	if l != nil && fresh && p.step.Stops() {
		l.stopped, l.assumed = true, false
	}
	if p.sandbox != nil && fresh && c.replacesListed(p) {
		l.replaced = true
	}
	if p.sandbox != nil && fresh && !out.withDoubt && (p.replacesRun || c.mayReplaceUnlisted(p)) {
		kind, at := p.doubtBefore()
		c.say(p.sandbox, kind, at)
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
	c.finish(p, p.late && !out.withHeard)
}

// hearPrevious is for a change that the journal has taken although it looked too old. The change before it got no heard note for that reason.
func (c *Core) hearPrevious(p *Pending) {
	if previous := p.sandbox.before(tagOf(p.id)); previous != nil && !previous.isListedRun() {
		c.say(p.sandbox, heardNote, Moment{}).tag = previous.tag
	}
}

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
	if p.savedBefore.Epoch == result.Epoch {
		return p.tried && result.Seq > p.savedBefore.Seq
	}
	return p.tried && result.Time > c.lastEvent // the epoch has changed since
}

// isNews reports whether a recorded change that another tracker has saved still says what runs. It does if the
// original of a restored journal saved it after the image was made. An old change that is given again does not.
func (c *Core) isNews(p *Pending, result journal.Saved, list func() journal.Running) bool {
	s, at := p.sandbox, p.event.Time
	i := s.find(tagOf(p.id))
	earlier, later := s.changes[:i], s.changes[i+1:]
	// The earlier daemon may have saved so recent a change after this one had read its history.
	inTakeover := c.began.Time.Sub(at).Abs() < c.cfg.Lease && at <= c.now.Time
	switch {
	case p.tried && p.prompt:
		return true
	case len(earlier) > 0 && (c.clockWasWrong || list().ClockWasWrong): // the times alone do not give the order
		followsHistory := inTakeover && at > earlier[len(earlier)-1].at && placeOf(result).after(c.historyEnd)
		return followsHistory || c.followsKnown(s, result) || list().Recalled && result.Time > c.lastEvent
	case len(earlier) > 0:
		// A history may skip runs, so an old change can fit best at the end of the life, where it does not belong.
		misplaced := s.last() == &s.changes[i] && slices.ContainsFunc(earlier, func(k known) bool { return k.at > at })
		return !misplaced && slices.ContainsFunc(earlier, func(k known) bool { return k.at < at })
	case !p.step.Takes() || slices.ContainsFunc(later, func(k known) bool { return k.kind.IsTake() }):
		return false
	case c.listed[s.name()] != nil && inTakeover: // this tracker has assumed an end, so the list no longer has the sandbox
		return true
	}
	listed := slices.ContainsFunc(list().Sandboxes, func(l journal.Sandbox) bool { return l.Name == s.name() })
	return listed || p.tried && list().Incomplete
}

// refused takes the refusal of a change. A change has passed Check, so the code Invalid means that it is too old.
func (c *Core) refused(p *Pending, refusal error) error {
	hasMeters, tooOld := len(p.event.Values) > 0, cell.CodeOf(refusal) == cell.Invalid
	agedInQueue := tooOld && p.inTime && (p.tried || c.now.Steady-p.queued > prompt)
	if cell.CodeOf(refusal) == cell.IDConflict {
		refusal = errOtherAmounts(p.event.Sandbox, p.step)
	}
	switch {
	case p.history:
	case p.repeat || agedInQueue:
		if hasMeters { // all else of the change takes effect
			p.Err = refusal
		}
	default:
		p.Err = refusal
		c.recent.forget(p.id)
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
	oldest := c.horizon()
	current := len(from) == 1 || from[1].at > oldest
	// If a tracker has run since that time and not known of the change, then a very slow clock dated it.
	unsaved := agedInQueue || c.lastEvent < min(oldest, p.event.Time.Add(c.cfg.Lease))
	if current && unsaved && (len(c.breaks) == 0 || c.breaks[len(c.breaks)-1].Up < p.event.Time) {
		c.say(s, renewal, Moment{}).terms = from[0].terms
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
	for _, b := range p.unsigned {
		c.sign(s, b)
		p.signsEnd = c.signs.pushed()
	}
	if needsHeard {
		c.sayHeard(s, tagOf(p.id))
	}
	p.known().flags &^= unsaved
	c.tidy(s)
}
