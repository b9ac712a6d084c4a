package tracker

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// A run that ends at an unknown time has no stop, so its last renew would cover a whole lease, up to the name's next take.
// A doubt just before that take prevents this.

// doubtBefore returns the doubt that goes just before a take or stop, to end a run whose end has no time. Before a start or stop it is a missing note,
// which no heard note overrules. Before an adopt a missing note would let the old run cover the time up to that adopt.
func (p *Pending) doubtBefore() (statementKind, Moment) {
	at := p.moment().justBefore()
	if p.step == Start || p.step.Stops() {
		return missingNote, at
	}
	return assumedReap, at
}

func (m Moment) justBefore() Moment {
	if m.Time--; m.Uptime.Elapsed > 0 {
		m.Uptime.Elapsed -= time.Microsecond
	}
	return m
}

// denial is a no from the daemon.
type denial struct {
	Moment
	first   bool // it was this tracker's first answer about a run that the history had
	assumed bool // it was no answer: the daemon left that run out of the running sandboxes
}

func (c *Core) noteNo(s *sandbox, at Moment, assumed bool) {
	if c.noes == nil || len(c.noes) == maxRemembered {
		c.noes = map[uint64]denial{}
	}
	first := s.runs && s.last().has(replayed) && s.lastRenew < c.began.Time && s.found == event.Unset
	c.noes[maphash.Comparable(hashSeed, s.name())] = denial{at, first, assumed}
}

// overruleFirstNo takes evidence that a sandbox still ran under a change at some time. The biller passes over a no only within
// the lease of the last renew, which may have lapsed in the daemon's absence. So a renew goes just before a first no.
// An assumed end gives way to a yes or resize of any later time, and overruleFirstNo reports whether one did.
func (c *Core) overruleFirstNo(s *sandbox, ranUnder *known, at event.Time) (wasAssumed bool) {
	key := maphash.Comparable(hashSeed, s.name())
	no := c.noes[key]
	if !no.first || ranUnder == nil || ranUnder.kind.IsStop() || !ranUnder.has(replayed) && !no.assumed {
		return false
	}
	if ranUnder.at >= no.Time-1 || at < no.Time || !no.assumed && at >= no.Time.Add(c.cfg.Lease) {
		return false
	}
	c.noes[key] = denial{Moment: no.Moment}
	renew := c.say(s, renewal, no.justBefore())
	renew.terms, renew.tag = ranUnder.terms, ranUnder.tag
	if no.assumed {
		c.sayHeard(s, ranUnder.tag)
	}
	return no.assumed
}

// assumeDeath is for a sandbox that the history has running, and that the daemon has not named. The tracker goes on asking about it.
// If the journal listed the run, a client that resumed may have left it out by mistake.
func (c *Core) assumeDeath(s *sandbox, wasListed bool) {
	s.missing, s.denied, s.unnamed = true, true, !wasListed || !c.cfg.Resumed
	c.assumeEnd(s, false)
	c.noteNo(s, c.lastAssumed, true)
}

// clearsUp reports whether a change is a stop that is dated after the daemon left its sandbox out of the running ones.
// Such a stop does not show that the sandbox ran until then, and a history's heard note must not make it seem so.
// Only a client can tell such a stop in a history, from before the start had ended, or once its agent has restarted.
func (c *Core) clearsUp(s *sandbox, p *Pending, unnamed bool) bool {
	switch {
	case !p.step.Stops():
		return false
	case unnamed:
		return true
	case p.history || c.clockWasWrong && !p.prompt || p.event.Time <= c.lastAssumed.Time:
		return false
	case len(s.changes) > 0:
		return s.isLeftOut()
	}
	l := c.listed[s.name()]
	return l != nil && l.assumed && !c.cfg.Resumed
}

// overruleClearingUp is for a take that counts. If it was given after its own stop, that stop was taken to only clear up.
// The stop's note would make a run of over a lease free, so a renew goes just before the note.
func (c *Core) overruleClearingUp(s *sandbox, take tag) {
	from, _ := s.around(take)
	i := slices.IndexFunc(from, func(k *known) bool { return k.kind.IsStop() })
	if i < 0 || from[i].at != s.clearedUp.Time || s.find(from[i].tag) > s.find(take) {
		return
	}
	if ranUnder := from[i-1]; from[i].at.Sub(ranUnder.at) > c.cfg.Lease {
		renew := c.say(s, renewal, s.clearedUp.justBefore().justBefore())
		renew.terms, renew.tag = ranUnder.terms, ranUnder.tag
	}
}

// explainsYes reports whether a change is a start that accounts for the yes which overruled its name's assumed end.
// A daemon may say yes to a new sandbox before it records the start, and even before the time that it gives that start.
func (c *Core) explainsYes(s *sandbox, p *Pending) bool {
	if p.history || p.step != Start || !s.runs || !s.unnamed || s.found == event.Unset || c.clockWasWrong && !p.prompt {
		return false
	}
	return (s.last().has(replayed) || s.last().at < c.began.Time) && c.began.Time < p.event.Time && p.event.Time <= s.found.Add(c.cfg.Lease)
}

// overruleNo is for the first yes after a take. If the daemon said no after that take happened and before it gave the take, the no was
// about the earlier run. Its missing note would make the new run free until then, so a renew goes on either side of the note.
func (c *Core) overruleNo(s *sandbox) {
	key := maphash.Comparable(hashSeed, s.name())
	no, found := c.noes[key]
	if delete(c.noes, key); !found || c.clockWasWrong || !s.runs || s.last().at >= no.Time-1 {
		return
	}
	c.say(s, renewal, no.justBefore()).terms = s.last().terms
	c.say(s, renewal, no.Moment).terms = s.last().terms
}

// assumeEnd says that a sandbox has ended by now. The daemon may yet give the true stop, with any time until now.
// A doubt from before that stop would make all the time since the last renew free, unless that is within a lease.
// An end is only guessed if a client that resumed has left out a run which it may yet speak of. The journal then keeps that run listed.
func (c *Core) assumeEnd(s *sandbox, guessed bool) {
	c.lastAssumed, c.hasAssumed = c.now.Moment, true
	kind := assumedReap
	if guessed {
		kind = guessedReap
	}
	c.say(s, kind, c.lastAssumed)
}

// mayPrecedeAssumedEnd reports whether a take or resize happened while the tracker was finding out what had ended.
// A heard note must then overrule the assumed end.
func (c *Core) mayPrecedeAssumedEnd(p *Pending) bool {
	return p.step.Sizes() && c.began.Time < p.event.Time && p.event.Time <= c.lastAssumed.Time
}

// relist follows the journal's answer for such a change. The assumed end took the sandbox off the journal's list, and only
// a renew puts it back. The daemon may crash before its next renew, and the next tracker asks only about listed sandboxes.
func (c *Core) relist(s *sandbox, p *Pending) {
	leftOut := p.revived != nil || c.listed[s.name()] != nil
	if leftOut && c.mayPrecedeAssumedEnd(p) && p.known().has(watched) && p.known() == s.last() && s.runs && !s.missing {
		c.say(s, renewal, c.lastAssumed).terms = s.last().terms
		s.lastRenew = max(s.lastRenew, c.lastAssumed.Time)
	}
}

// replacesListed reports whether a take shows that the listed run before it has ended at an unknown time.
// A wake or adopt shows that only if the tracker has assumed the end, since an adopt may follow an aborted move.
func (c *Core) replacesListed(p *Pending) bool {
	l := c.listed[p.sandbox.name()]
	if l == nil || !p.step.Takes() || p.step != Start && !l.assumed {
		return false
	}
	return p.sandbox.before(tagOf(p.id)) == nil && (c.clockWasWrong || p.event.Time > l.changed)
}

// mayFollowOpenRun reports whether a change is a start whose name may have an earlier run with no stop. A start proves that
// any such run has ended, and a doubt changes no bill if there is none. So the doubt is spared only where the tracker is sure.
func (c *Core) mayFollowOpenRun(p *Pending) bool {
	if p.step != Start {
		return false
	}
	s, at := p.sandbox, p.event.Time
	unknownRun := c.mayFollowUnknownRun(p)
	if len(s.changes) == 1 {
		return unknownRun
	}
	switch previous := s.before(tagOf(p.id)); {
	case previous == nil:
		return unknownRun || c.clockWasWrong
	case !previous.kind.IsStop():
		return true
	case at <= previous.at && previous.at.Sub(at) < prompt: // a doubt would come before that stop
		return false
	case c.clockWasWrong: // the stop may be of an earlier run, but the journal could date a doubt with no uptime by another clock
		return c.canDate(p)
	default:
		return unknownRun || previous.mayBeOld()
	}
}

// mayFollowUnknownRun reports whether an earlier tracker may have had a run of which this tracker knows no change,
// and whose end, if any was assumed, is dated after a start.
func (c *Core) mayFollowUnknownRun(start *Pending) bool {
	switch {
	case c.clockWasWrong && !start.prompt:
		return true
	case start.history:
		return start.event.Time < c.lastEvent || c.incomplete || c.listed[start.sandbox.name()] != nil
	}
	return start.stepped && c.lastEvent != event.Unset
}

// doubtEvent returns the doubt that follows a take in its append. The journal leaves the doubt out if it has the take
// already, since a wrong clock can make the take of the listed run look like that of a later run.
func (c *Core) doubtEvent(take *Pending) event.Event {
	kind, at := take.doubtBefore()
	hints := &event.Hints{Uptime: at.Uptime, WithPrevious: true}
	return c.statementEvent(&statement{sandbox: take.sandbox, kind: kind, at: at.Time, hints: hints})
}
