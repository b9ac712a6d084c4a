package tracker

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// Pending is a change on its way to the journal.
type Pending struct {
	Done bool  // the journal has answered, or the tracker has refused the change
	Err  error // the refusal, if any

	identity
	event         event.Event // without the terms of a take or resize, which depend on the changes around it
	step          Step
	sandbox       *sandbox // nil if the change has no place among the known changes, as for a meter or a repeat
	own           terms
	uptime        event.Uptime
	deduced       bool          // that uptime follows from the order of the history or from the steps of the clock, and the daemon gave none
	bareTime      bool          // the daemon did not read an uptime together with the time
	queued        time.Duration // on the steady clock
	history       bool
	prompt        bool          // when it was given
	stepped       bool          // the wall clock stepped, or the tracker began, between the change and when it was given
	inTime        bool          // when it was given, it was not past the journal's horizon
	late          bool          // renews may have overtaken it, so it needs a heard note
	overtakenBy   []tag         // the later changes that were given first, which need heard notes too if it counts
	tried         bool          // an append that failed may have saved it
	savedBefore   journal.Saved // if so, the last event that was confirmed before that append
	waitedThrough []*knownBreak // the breaks that came while it was its sandbox's last queued change
	deniedAtBreak bool          // at the last of those, only a queued take had followed the daemon's last no
	followsNo     bool          // it is a take, and the daemon's last answer for the sandbox had been no
	revived       *listing      // for a resize, the listed run whose assumed end it takes back if it proves to be new
	unsigned      []*knownBreak // the breaks that get a sign once the journal has answered, if the change still counts
	signsEnd      uint64        // the place of the last of those signs in their queue
	replacesRun   bool          // it is a take or stop of a sandbox whose last run may have ended at an unknown time
	clearsUp      bool          // it is such a stop; see Core.clearsUp
	explainsYes   bool          // see Core.explainsYes
	ifNew         error         // for a resize outside any run: its refusal, unless the journal has it
	mustBeLast    bool          // see event.Hints
	aged          bool          // it has meters and grew too old in a queue, so it is sent again with word of that
	bareStop      bool          // the journal refused this stop for its age, so it is sent again without its meters
}

// known returns the change's entry in its sandbox. The pointer lasts until the sandbox's changes are altered.
func (p *Pending) known() *known { return &p.sandbox.changes[p.sandbox.find(tagOf(p.id))] }

func (p *Pending) name() Name { return Name{Tenant: p.event.Tenant, Sandbox: p.event.Sandbox} }

func (p *Pending) moment() Moment { return Moment{p.event.Time, p.uptime} }

// mayPrecedeBreaks reports whether the change is a new take or resize that a reboot or suspension may have followed.
func (p *Pending) mayPrecedeBreaks() bool {
	return p.sandbox != nil && p.step.Sizes() && (p.history || !p.prompt || p.stepped)
}

// RecordAll queues some changes that were given together. A change that fails Check is refused.
func (c *Core) RecordAll(changes []Change) []*Pending {
	changes = c.byOwnUptimes(changes)
	all := make([]*Pending, len(changes))
	for i, undone := range undoneLater(changes) {
		change := &changes[i]
		if err := change.Check(); err != nil {
			all[i] = &Pending{Done: true, Err: err}
		} else if !undone && c.isUndone(change) {
			all[i] = &Pending{Done: true, Err: errConflict(change.Sandbox, change.Step, false)}
		} else {
			all[i] = c.record(change, undone)
		}
	}
	return all
}

// Record is RecordAll for one change.
func (c *Core) Record(change *Change) *Pending { return c.RecordAll([]Change{*change})[0] }

func (c *Core) record(change *Change, undoneLater bool) *Pending {
	p := c.admit(change, false)
	if p.Done || c.byID[p.id] != nil {
		return p
	}
	p.mustBeLast = !undoneLater && (p.step.Takes() || p.step.Stops()) && (!p.named || !p.repeat && len(p.former) > 0)
	if s := p.sandbox; s != nil {
		if !c.inRun(p) {
			return c.recordOutsideRun(change, p)
		}
		// The journal's order of two changes follows their times. If this change is not the last, the later
		// changes may have been misread for want of it, and the renews after them too.
		from, _ := s.around(tagOf(p.id))
		p.late = !p.prompt || c.clockWasWrong || len(from) > 1 || p.event.Time <= max(s.lastRenew, c.steadySince) || c.mayPrecedeAssumedEnd(p) ||
			p.step.Stops() && s.onlyResizedAfter(p.event.Time, tagOf(p.id))
		c.enqueue(p)
		for _, later := range from[1:] {
			p.overtakenBy = append(p.overtakenBy, later.tag)
		}
		if p.step.Takes() {
			c.recallStrays(s, p)
		}
		c.afterChange(s, p.step.Takes() && !p.prompt)
		return p
	}
	c.enqueue(p)
	return p
}

// recordOutsideRun is for a resize that lies in no known run. The resize is refused, unless the journal has it already, or it lies
// in a listed run whose end the tracker has assumed: after the run's last change, and before its last renew.
func (c *Core) recordOutsideRun(change *Change, p *Pending) *Pending {
	s, l, at := p.sandbox, c.listed[change.Name], p.event.Time
	c.retract(p)
	if l == nil || !l.assumed || len(s.changes) > 0 || c.clockWasWrong || at <= max(l.changed, c.horizon()) || at > l.time {
		p.ifNew = change.refusal(cell.Invalid, "it is not running, so it cannot have a resize. "+
			"If it ran then, start a tracker whose history has that run's take, this resize and any stop")
		if !c.mayBeSaved(p) {
			c.recent.forget(p.id)
			return &Pending{Done: true, Err: p.ifNew}
		}
		p.sandbox, p.mustRepeat = nil, true
		c.enqueue(p)
		return p
	}
	l.terms, l.changed = p.own, at
	p.sandbox = nil
	c.enqueue(p)
	// The heard note gives the later renews the new size. It also overrules the assumed end, so a missing note takes that end's place.
	c.say(s, missingNote, c.lastAssumed)
	c.say(s, heardNote, Moment{}).tag = tagOf(p.id)
	return p
}

// mayBeSaved reports whether the journal may have a change, under any of its ids.
func (c *Core) mayBeSaved(p *Pending) bool {
	has := c.cfg.MayHaveID
	return has != nil && (has(p.id) || slices.ContainsFunc(p.former, func(former event.FormerID) bool { return has(former.ID) }))
}

// Replay queues a part of the history, whose changes have passed CheckKept.
func (c *Core) Replay(given []Change) []*Pending {
	given = c.byOwnUptimes(given)
	part := c.datedByOrder(given)
	all := make([]*Pending, len(part))
	for i := range part {
		c.mention(&part[i])
		c.noteTie(&part[i])
		p := c.admit(&part[i], true)
		if all[i] = p; !p.Done && !p.repeat && c.byID[p.id] == nil {
			p.deduced = part[i].Uptime != given[i].Uptime
			c.held = append(c.held, p)
		}
	}
	c.releaseHeld(c.started)
	return all
}

// releaseHeld queues the changes of the history that are known to lie in a run. A resize outside any run stays
// held, since a later part may bring its take. After the last part it is a stray: it was probably refused when it was recorded.
func (c *Core) releaseHeld(last bool) {
	c.held = slices.DeleteFunc(c.held, func(p *Pending) bool {
		switch {
		case c.inRun(p):
			c.enqueue(p)
			if p.sandbox != nil {
				c.afterChange(p.sandbox, c.started)
			}
		case last:
			c.retract(p)
			c.recent.forget(p.id)
			c.strays[p.sandbox.name()] = append(c.strays[p.sandbox.name()], p)
		default:
			return false
		}
		return true
	})
}

// recallStrays gives a sandbox its strays back when a take comes late, since they may belong to that take's run.
func (c *Core) recallStrays(s *sandbox, take *Pending) {
	strays := c.strays[s.name()]
	delete(c.strays, s.name())
	if c.clockWasWrong {
		return
	}
	for _, p := range strays {
		if p.event.Time < take.event.Time || p.event.Time > c.now.Time.Add(leastStep) {
			c.strays[s.name()] = append(c.strays[s.name()], p)
		} else if s.find(tagOf(p.id)) < 0 {
			c.addKnown(s, p)
			p.known().flags &^= replayed // it no longer has its place in the history's order
			c.follow(s)
			c.held = append(c.held, p)
		}
	}
	c.releaseHeld(true)
}

// inRun is false only for a resize of a sandbox that was not running.
func (c *Core) inRun(p *Pending) bool {
	if p.step != Resize || p.sandbox == nil {
		return true
	}
	_, ran := p.sandbox.around(tagOf(p.id))
	return ran
}

// admit identifies a change, and adds a new take, resize or stop to its sandbox at once, so that renews need not wait
// for the journal. It returns a Pending that is Done for a refusal, and the queued one for a change that is still queued.
func (c *Core) admit(change *Change, history bool) *Pending {
	id, err := c.recent.identify(change, history)
	if err != nil {
		return &Pending{Done: true, Err: err}
	}
	if queued := c.byID[id.id]; queued != nil {
		return queued
	}
	mayBeOld := history || event.TimeOf(change.At) <= c.steadySince
	if id.named && mayBeOld && len(change.Meters) > 0 && (change.Step == Meter || change.Step == Resize) {
		c.recent.addUnnamedIDs(&id, change)
	}
	p := &Pending{identity: id, event: change.event(), step: change.Step, own: change.terms(), uptime: change.Uptime, queued: c.now.Steady, history: history, late: history}
	if p.uptime.BootID == "" { // it dates nothing
		p.uptime = event.Uptime{}
	}
	at, s := p.event.Time, c.get(change.Name)
	c.compareClocks(p.moment())
	waited := time.Duration(max(change.WaitedMS, 0)) * time.Millisecond
	p.queued -= waited
	p.event.ID, p.prompt, p.inTime = id.id, c.isPrompt(p.moment()), at.Add(waited) >= c.horizon()
	p.stepped = c.now.Steady-c.now.Time.Sub(at) < c.steppedAt
	if p.prompt && !history && p.uptime.BootID == "" { // the journal may be away until that clock has been set
		p.uptime = c.uptimeAt(at)
	}
	if !history && p.uptime.BootID == "" {
		p.uptime, p.deduced = c.uptimeBySpans(at), true
	}
	p.bareTime = change.Uptime.BootID == "" || change.UptimeDeduced
	p.repeat = p.repeat || s != nil && change.Step != Meter && s.find(tagOf(id.id)) >= 0
	if len(change.Meters) > 0 && change.Dimensions == nil {
		c.inherit(p, s)
	}
	if p.repeat || change.Step == Meter {
		return p
	}
	s = c.getOrAdd(change.Name)
	c.revive(s, p)
	p.replacesRun = !history && s.runs && change.Step.Takes() && s.wasMissing(at) && (p.prompt || c.clockWasWrong || at > s.last().at)
	p.clearsUp, p.explainsYes = c.clearsUp(s, p, change.Unnamed), c.explainsYes(s, p)
	c.addKnown(s, p)
	// A renew of the take's very time has already ended the old run there.
	p.replacesRun = (p.replacesRun || c.replacesListed(p) || c.mayFollowOpenRun(p)) && at != s.lastRenew || p.clearsUp
	return p
}

// addKnown adds a change to its sandbox's known changes.
func (c *Core) addKnown(s *sandbox, p *Pending) {
	k := known{at: p.event.Time, tag: tagOf(p.id), kind: p.event.Type, flags: unsaved}
	switch {
	case k.at <= c.now.Time.Add(leastStep) && (!c.clockWasWrong || !p.history && k.at > c.steadySince && !c.isOfEarlierBoot(p.uptime)):
		k.flags |= watched
	case c.clockWasWrong:
		k.flags |= suspect
	}
	if p.history {
		k.flags |= replayed
	} else if p.prompt {
		k.flags |= justHappened
	}
	// A clock that was once wrong may have shown a time twice, so then only a change that has just happened is witnessed.
	if k.has(watched) && !p.history && k.at > c.steadySince && (p.prompt || !c.clockWasWrong) {
		k.flags |= witnessed
	}
	if k.has(watched) && (!p.history || c.cfg.Resumed) && !p.bareTime && c.agreesWithUptime(p.moment()) {
		k.flags |= witnessed
	}
	c.add(s, k, p.own)
	c.given++
	p.sandbox, s.changed, s.waiting = s, c.given, nil
	if p.step.Takes() && (!s.isLeftOut() || s.last().tag == k.tag) { // the daemon's list was about the last run
		s.missing, s.found, s.proven = false, event.Unset, false
		s.denied = s.denied && !p.history
		p.followsNo = s.denied
	}
}

// enqueue queues a change. Each break that came after a take or resize gets a sign. A recorded change may prove to be
// an old one that was given again, whose run ended long before the break, so its signs wait for the journal's answer.
func (c *Core) enqueue(p *Pending) {
	c.byID[p.id] = p
	switch {
	case !p.mayPrecedeBreaks():
	case p.history:
		c.signHistory(p)
	default:
		p.unsigned = c.unsignedBreaks(p.sandbox, c.breaksSince(p.moment()))
	}
	c.pending.push(p)
}

// retract takes a change away from its sandbox, with the renews that were made while the change counted.
func (c *Core) retract(p *Pending) {
	s, queued := p.sandbox, c.byID[p.id] == p
	if queued {
		c.undoRevival(p)
		c.moveReports(s, tagOf(p.id), s.runningBefore(tagOf(p.id)))
	}
	c.remove(s, s.find(tagOf(p.id)))
	c.follow(s)
	if queued {
		c.crossAfterWait(s, p)
		c.given++
		s.changed, s.proven, s.waiting = c.given, false, nil
		c.afterChange(s, true)
	}
	c.tidy(s)
}
