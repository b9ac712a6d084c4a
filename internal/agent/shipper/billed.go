package shipper

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// A recovered cell lacks events that an earlier life has billed. One that lands in a sealed window
// again does no harm. None may land in an open window unless it is known not to have been billed.
// Two kinds of event are at risk:
//
//	old     its time is in a sealed window, and a branch would move it out
//	unsure  its time is in an open one, and a copy may have corrected it into a sealed one
//
// And one that was not billed must not land in a sealed window. An old event was billed if the journal
// saw it land. For the rest, only an operator can say.

var (
	errDoubt = errors.New("the cell has been recovered")
	// These two make the journal branch.
	errBilled   = errors.New("another copy of the journal had the next event billed before the cell was recovered")
	errUnbilled = errors.New("the next event's window closed without it before the cell was recovered")
)

// life is the life of the cell that the journal has reached.
type life struct {
	id           uint64
	sealedBefore event.Time // by earlier lives
}

func tellAdvice(epoch event.Epoch) string {
	return fmt.Sprintf("stop the agent, and answer with `%s --dir DIR --epoch %d --through SEQ`; the runbook says how to find SEQ", wire.AnswerCommand, epoch)
}

// unsure lists the unsure events after seq. A branch that was planned in this life has none left.
func (s *Shipper) unsure(seq event.Seq) (journal.Ranges, error) {
	if s.life.sealedBefore == event.Unset || s.j.State().Enrolment.Life == s.life.id {
		return nil, nil
	}
	return s.j.Unsure(seq, s.life.sealedBefore)
}

// old lists the old events among some, and gives the earliest of their times.
func (s *Shipper) old(among journal.Ranges) (old journal.Ranges, earliest event.Time, err error) {
	earliest = event.MaxTime
	err = s.j.Walk(among[0].After, func(first event.Seq, count int, c *event.Columns) error {
		for i := 0; c != nil && i < count; i++ {
			seq := first + event.Seq(i)
			for seq > among[0].Through { // the last goes on to the end
				among = among[1:]
			}
			if seq > among[0].After && c.Times[i] < s.life.sealedBefore {
				old.Add(seq-1, seq)
				earliest = min(earliest, c.Times[i])
			}
		}
		return nil
	})
	return old, earliest, err
}

var doubts = map[journal.Topic]string{
	journal.Billed:    "may have been billed before that",
	journal.Corrected: "were stamped with no good clock, so another copy of the journal may have had them billed before that",
}

func (s *Shipper) question(topic journal.Topic) journal.Question {
	return journal.Question{Topic: topic, Epoch: s.j.State().Epoch, Life: s.life.id}
}

// knownBilled is how far the old events are known to have been billed. A branch that was planned in
// this life has carried no others.
func (s *Shipper) knownBilled() event.Seq {
	known := s.j.Reached()
	if state := s.j.State(); state.Enrolment.Life == s.life.id {
		known = max(known, state.Carried)
	}
	if asked, _ := s.own.Asked(s.question(journal.Billed)); asked.Answer != nil {
		known = max(known, *asked.Answer)
	}
	return min(known, s.j.Saved().Seq)
}

// billed returns those of some events that were billed, given that the ones up to known were. If
// that takes an answer which no operator has given, it asks, and the error is errDoubt.
func (s *Shipper) billed(topic journal.Topic, events journal.Ranges, known event.Seq) (journal.Ranges, error) {
	q, doubt := s.question(topic), events.Without(events.Through(known))
	if asked, _ := s.own.Asked(q); asked.Answer != nil {
		known = max(known, *asked.Answer)
	} else if len(doubt) > 0 {
		return nil, cmp.Or(s.own.Ask(q), fmt.Errorf("%w, and events %d to %d %s: %s",
			errDoubt, doubt[0].After+1, doubt[len(doubt)-1].Through, doubts[topic], tellAdvice(q.Epoch)))
	}
	return events.Through(known), nil
}

// protectBilled cuts what has been billed out of a branch's plan. But if all the old events were
// billed, and their epoch holds the watermark below them, they are carried with their own times.
func (s *Shipper) protectBilled(q *Search, next *journal.Enrolment) error {
	if s.life.sealedBefore == event.Unset {
		return nil
	}
	old, earliest, err := s.old(next.Carry)
	unsure, unsureErr := s.unsure(next.Carry[0].After)
	if err := cmp.Or(err, unsureErr); err != nil {
		return err
	}
	billed, err := s.billed(journal.Billed, old, s.knownBilled())
	switch own := q.own.standing; {
	case err != nil:
		return err
	case len(old) == 0:
	case slices.Equal(billed, old) && !hasLeft(own) && !q.diverged && earliest >= event.Time(own.Bound):
		next.KeepTimes, next.KeepFrom = true, earliest
	default:
		next.KeepTimes = false
		q.leaveOut(next, billed)
	}
	unsure, err = s.billed(journal.Corrected, unsure.Without(unsure.Without(next.Carry)), 0)
	q.leaveOut(next, unsure)
	return err
}

// leaveOut makes a gap of billed events, unless their epoch's loss has been declared. Their windows
// will be sealed again without them, and a reader that had not closed those must be told.
func (q *Search) leaveOut(next *journal.Enrolment, billed journal.Ranges) {
	next.Carry = next.Carry.Without(billed)
	if len(billed) > 0 && q.own.standing.State != wire.State_STATE_LOST {
		q.gapEnd = max(q.gapEnd, billed[len(billed)-1].Through)
	}
}

// stopAtUnsure lowers the limit to before the first unsure event, unless that is known not to have
// been billed. If it is the next to land, the error is errUnconfirmed, errDoubt or errBilled.
func (s *Shipper) stopAtUnsure(w *wire.Welcome, landed event.Seq) error {
	unsure, err := s.unsure(landed)
	if asked, _ := s.own.Asked(s.question(journal.Corrected)); asked.Answer != nil {
		unsure = unsure.Through(*asked.Answer)
	}
	if unsure = unsure.Through(s.limit); err != nil || len(unsure) == 0 {
		return err
	}
	if s.limit = unsure[0].After; s.limit > landed {
		return nil
	}
	if w.Unconfirmed { // the copy may yet come and land it
		return unconfirmed(landed)
	}
	_, err = s.billed(journal.Corrected, unsure, 0)
	return cmp.Or(err, errBilled)
}

var errUnconfirmed = errors.New("waits for `plimsoll cell recover --confirm`")

func unconfirmed(landed event.Seq) error {
	return fmt.Errorf("event %d may belong to a window that has closed, and %w", landed+1, errUnconfirmed)
}

// stopAtOld lowers the limit to before the first old event that is not known to have been billed. If
// the earlier life had declared the epoch lost, or another copy had taken it, that would land in a
// closed window and never be billed. If it is the next to land, the error says why it cannot.
//
// Such events are also what every host has if the recovery's watermark was too high. So confirming
// the recovery speaks for them, except on a host whose journal is known to have forked.
func (s *Shipper) stopAtOld(w *wire.Welcome, landed event.Seq) error {
	asked, _ := s.own.Asked(s.question(journal.Billed))
	forked := asked.Answer != nil || slices.ContainsFunc(w.Epochs, func(e *wire.HostEpoch) bool { return e.Branch != nil })
	if s.life.sealedBefore == event.Unset || !w.Unconfirmed && !forked {
		return nil
	}
	s.oldAfter = new(max(landed, s.knownBilled()))
	if err := s.lookForOld(); err != nil || s.limit > landed {
		return err
	}
	if w.Unconfirmed { // the loss may yet be declared again, or the other copy go first
		return unconfirmed(landed)
	}
	old, _, err := s.old(journal.Ranges{{After: landed, Through: journal.End}})
	if err == nil {
		_, err = s.billed(journal.Billed, old, landed)
	}
	return cmp.Or(err, errUnbilled)
}

// lookForOld lowers the limit for the events that have been saved since the last look, for as long
// as the journal can still save an old one.
func (s *Shipper) lookForOld() error {
	if s.oldAfter == nil {
		return nil
	}
	saved := s.j.Saved().Seq
	last, err := s.lastAbove(*s.oldAfter, s.life.sealedBefore)
	bound, boundErr := s.j.Bound(saved)
	if s.limit, *s.oldAfter = min(s.limit, last), saved; bound >= s.life.sealedBefore {
		s.oldAfter = nil
	}
	return cmp.Or(err, boundErr)
}
