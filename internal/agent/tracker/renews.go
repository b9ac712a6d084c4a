package tracker

import (
	"hash/maphash"
	"time"
)

// schedule says when to ask about each running sandbox. It is empty unless the Core is Paced.
type schedule struct {
	sweeps sweeps
	doubts queue[turn]     // the sandboxes that are missing, which are asked about more often; in order of time
	soon   queue[*sandbox] // to be asked at once
}

type turn struct {
	sandbox *sandbox
	due     time.Duration
}

// Question is the sandboxes that are due for a renew if they are alive.
type Question struct {
	Names []Name
	asked Moment // before any answer, so that no renew is dated after a death
	given uint32
}

// afterChange puts a running sandbox in a sweep. A sandbox that is urgent is also asked about at once.
func (c *Core) afterChange(s *sandbox, urgent bool) {
	if !c.cfg.Paced || !s.mayRun() {
		return
	}
	if urgent {
		c.soon.push(s)
	}
	if !s.scheduled {
		s.scheduled = true
		c.sweeps.add(s, c.now)
	}
}

// Due returns the sandboxes to ask about. Each is due every third of the lease. With MaxBatch or more, others may be due too.
func (c *Core) Due() Question {
	q := c.question(nil)
	for len(q.Names) < MaxBatch && c.soon.len() > 0 {
		if s := c.soon.pop(); s.runs {
			q.Names = append(q.Names, s.name())
		}
	}
	for len(q.Names) < MaxBatch && c.doubts.len() > 0 && c.doubts.items[0].due <= c.now.Steady {
		s := c.doubts.pop().sandbox
		if s.doubted = false; s.runs && s.missing {
			q.Names = append(q.Names, s.name())
		}
	}
	for len(q.Names) < MaxBatch {
		swept, due := c.sweeps.take(c.now.Steady)
		if !due {
			break
		}
		for _, s := range swept {
			q.Names = append(q.Names, s.name())
		}
	}
	return q
}

func (c *Core) question(names []Name) Question {
	return Question{Names: names, asked: c.now.Moment, given: c.given}
}

// Answer takes whether each sandbox of a question is alive. An answer for a sandbox that has changed
// since the question may be about either run, so that sandbox is asked about again.
func (c *Core) Answer(q Question, alive []bool) {
	for i, name := range q.Names {
		c.answerFor(q, alive[i], name)
	}
}

func (c *Core) answerFor(q Question, alive bool, names ...Name) {
	for _, name := range names {
		switch s := c.get(name); {
		case s == nil:
		case int32(s.changed-q.given) > 0:
			c.afterChange(s, true)
		case alive:
			c.Report(q.asked, name, true)
		default:
			c.Report(c.now.Moment, name, false) // a no shows a death only by the time of the answer
			c.askAgain(s)
		}
	}
}

// presumedAlive stands in for the answer of a daemon that cannot be asked.
func (c *Core) presumedAlive(name Name) bool {
	s := c.get(name)
	return s != nil && !s.missing && (c.started || s.named)
}

// askAgain gives a missing sandbox an early turn, since the time until it is found again may be free.
func (c *Core) askAgain(s *sandbox) {
	if !s.doubted {
		s.doubted = true
		c.doubts.push(turn{s, c.now.Steady + c.cfg.Lease/30})
	}
}

// Report takes whether a running sandbox was alive at a time. A yes is a renew, and the first no of a row is a missing note.
func (c *Core) Report(at Moment, name Name, alive bool) {
	s := c.get(name)
	switch {
	case s == nil || !s.mayRun():
	case !c.started:
		c.early.add(name, answer{at, alive})
	case alive:
		if s.missing {
			c.overruleFirstNo(s, s.last(), at.Time)
			s.missing, s.found = false, at.Time
			delete(c.noes, maphash.Comparable(hashSeed, name))
		}
		c.overruleNo(s)
		s.denied = false
		c.sayRenew(s, at)
	case !s.missing:
		s.missing, s.denied, s.unnamed, s.proven, s.waiting = true, true, false, false, nil
		c.sayAnswer(s, missingNote, at)
		c.doubtResumes(s, at)
		c.noteNo(s, at, false)
	}
}

// sayRenew queues a renew. While the journal fails, a renew takes the place of the one before. The first renew after
// a take, a no or a break stays, since it may be the first evidence that the sandbox ran.
func (c *Core) sayRenew(s *sandbox, at Moment) {
	if last := s.last(); last.kind.IsTake() && last.at > c.now.Time && last.at.Sub(at.Time) <= prompt && !c.clockWasWrong {
		return // the renew would begin the run before a take that is dated just ahead, and so before a stop that follows that take
	}
	s.lastRenew = max(s.lastRenew, at.Time)
	if w := s.waiting; w != nil && !w.sending {
		w.at, w.hints = at.Time, c.hintsOf(at)
		return
	}
	renew := c.sayAnswer(s, renewal, at)
	renew.terms = s.last().terms
	if s.proven {
		s.waiting = renew
	}
	s.proven = true
}

// sayAnswer queues a renew or a missing note. If the sandbox seems to have stopped, the answer is saved only
// if the last change is taken back, and the sandbox ran without that change.
func (c *Core) sayAnswer(s *sandbox, kind statementKind, at Moment) *statement {
	answer := c.say(s, kind, at)
	if !s.runs {
		answer.tag, answer.dropped = s.lastGiven().tag, true
	}
	return answer
}
