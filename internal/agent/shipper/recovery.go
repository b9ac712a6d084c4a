package shipper

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A recovered cell lacks events that an earlier life had sealed, and some of those were billed. None
// may be billed again, and no event may appear in a window that was sealed without it.
//
// The biller's record settles the windows that it had closed:
//
//	                    billed               not billed
//	in a closed window  stays there          is moved to an open one, by a new epoch
//	later               never lands          see below
//
// An event of any other sealed window stays there if the journal saw it land. The rest are in doubt,
// and wait for the recovery to be confirmed. Then they stay if the host has never forked or been
// declared lost. Otherwise they are moved, or if they may have been billed they wait for an operator's
// word. With no record, an unchecked stamp that a copy may have shifted into a sealed window is in doubt too,
// and it takes a word to leave any event out, or to land one in doubt after the sealed windows.

var (
	errUnconfirmed = errors.New("may have been billed before the cell was recovered")
	errUnjudged    = errors.New("an event that was saved since the welcome may belong to a window that has closed")
)

// question is what an operator is asked. Each has its own ticket, as the answer 0 to the second does not
// say that the journal itself had nothing billed.
type question uint32

const (
	howFarBilled   question = 0
	billedByAClone question = 1 << 31
)

// whyWait says what the events in doubt wait for.
func (s *Shipper) whyWait(doubt runs.Ranges, asks question) error {
	if len(doubt) == 0 {
		return nil
	}
	events := fmt.Sprintf("events %d to %d", doubt[0].After+1, doubt[len(doubt)-1].Through)
	if s.findings.unconfirmed {
		return fmt.Errorf("%s %w, and wait for `plimsoll cell recover --bills` or `--confirm`", events, errUnconfirmed)
	}
	hint := "the runbook says how to find SEQ"
	if asks == billedByAClone {
		hint = "SEQ is 0 if no image of this disk has run, and otherwise the runbook says how to find it"
	}
	return fmt.Errorf("%s %w, and wait for `plimsoll cell recover --billed %v/%d/SEQ`; %s",
		events, errUnconfirmed, s.j.Producer(), s.ticket(doubt, asks), hint)
}

// ticket stands for the name of the last event in doubt. Copies that have the same one have the same
// events before it, so one answer is right for them all.
func (s *Shipper) ticket(doubt runs.Ranges, asks question) uint32 {
	last := doubt[len(doubt)-1].Through
	name := s.j.State().Enrolment.Runs.From(last - 1)[0]
	return uint32(name.Run) + uint32(name.Skip) + uint32(asks)
}

// wordOn returns an operator's last word on the events in doubt, or nil.
func (s *Shipper) wordOn(doubt runs.Ranges, asks question) *wire.Word {
	for _, word := range slices.Backward(s.findings.words) {
		if len(doubt) > 0 && word.Ticket == s.ticket(doubt, asks) {
			return word
		}
	}
	return nil
}

// verdict sorts the events to which the usual rule does not apply.
type verdict struct {
	billed runs.Ranges // they land with their own times or not at all
	stay   runs.Ranges // they keep their times if they can
	move   runs.Ranges
	never  runs.Ranges
	wait   runs.Ranges
	asks   question    // of those that wait
	told   runs.Ranges // an operator has said that they were billed
}

// judge gives the verdict on the events after seq. branching says that the journal leaves its epoch.
func (s *Shipper) judge(seq event.Seq, branching bool) (verdict, error) {
	f := s.findings
	if f.sealedBefore == event.Unset {
		return verdict{}, nil
	}
	sealed, err := s.j.Earlier(seq, f.sealedBefore)
	if err != nil {
		return verdict{}, err
	}
	if f.billedBefore == event.Unset {
		return s.judgeWithoutBills(seq, sealed, branching)
	}
	closed, err := s.j.Earlier(seq, f.billedBefore)
	unbilled := sealed.Without(closed).Without(f.billed)
	v := verdict{billed: closed.Within(f.billed), move: closed.Without(f.billed), never: f.billed.Without(closed)}
	v.stay = unbilled.Within(s.seenToLand())
	switch doubt := unbilled.Without(v.stay); {
	case f.forked || branching:
		v.move = v.move.With(doubt)
	case f.unconfirmed:
		v.wait = doubt
	}
	return v, err
}

func (s *Shipper) judgeWithoutBills(seq event.Seq, sealed runs.Ranges, branching bool) (verdict, error) {
	f := s.findings
	unsure, err := s.j.Unsure(seq, f.sealedBefore)
	seen, fresh := s.seenToLand(), s.savedSinceRecovery()
	v := verdict{billed: sealed.Within(seen).Without(fresh)}
	doubt := sealed.With(unsure.Without(fresh)).Without(seen)
	older := doubt.Without(fresh)
	word, cloneWord := s.wordOn(older, howFarBilled), s.wordOn(older, billedByAClone)
	if word == nil && len(older.Through(event.Seq(cloneWord.GetThrough()))) > 0 {
		word = cloneWord
	}
	switch {
	case word != nil:
		v.told = runs.Between(0, event.Seq(word.Through))
		v.never = older.Within(v.told)
		v.move = doubt.Within(sealed).Without(v.never)
	case f.unconfirmed:
		v.wait = doubt
	case f.forked || branching:
		v.wait, v.move = older, doubt.Within(fresh)
	case len(older) > 0 && cloneWord == nil && err == nil:
		// A clone that nobody knows of may have had these billed. That does no harm to one that lands in
		// its sealed window, but an unsure one lands later, and so does one that has no grant.
		var granted event.Seq
		granted, err = s.j.Ungranted(seq, f.granted)
		harmless := runs.Between(0, min(granted, older.Within(unsure).Before(seq)))
		v.wait, v.asks = older.Without(harmless), billedByAClone
	}
	return v, err
}

// askBeforeLeavingOut corrects the verdict on events that the watermark has passed. With no record, one
// that was seen to land may be on no bill: its tenant may have been held, or the biller behind.
func (s *Shipper) askBeforeLeavingOut(v verdict, passed runs.Ranges) (verdict, error) {
	if s.findings.billedBefore != event.Unset || len(v.billed.Within(passed).Without(v.told)) == 0 {
		return v, nil
	}
	word := s.wordOn(v.billed, howFarBilled)
	if word == nil {
		return v, s.whyWait(v.billed, howFarBilled)
	}
	billed := v.billed.Through(event.Seq(word.Through))
	v.billed, v.stay = billed, v.billed.Without(billed)
	return v, nil
}

// meetRecovery notes which events are too new for an earlier life to have billed.
func (s *Shipper) meetRecovery() error {
	if s.findings.sealedBefore == event.Unset || s.j != s.own {
		return nil
	}
	return s.own.Meet(s.findings.life)
}

func (s *Shipper) savedSinceRecovery() runs.Ranges {
	if met := s.j.State().Enrolment.Met; met.Life == s.findings.life {
		return runs.Between(met.Seq, runs.End)
	}
	return nil
}

// seenToLand is the events that the journal saw land, or that the plan for this epoch has judged.
func (s *Shipper) seenToLand() runs.Ranges {
	last := s.j.Reached()
	if state := s.j.State(); state.Enrolment.Life == s.findings.life {
		last = max(last, state.Carried)
	}
	return runs.Between(0, last)
}

// limitByBills lowers the limit to before the first event that cannot land with its own time.
func (s *Shipper) limitByBills(landed event.Seq, now clock.Now) error {
	v, err := s.judge(landed, false)
	if err != nil {
		return err
	}
	s.limit.lower(v.wait.Before(landed), s.whyWait(v.wait, v.asks))
	s.limit.lower(v.move.Before(landed), errors.New("an event's window closed without it before the cell was recovered"))
	s.limit.lower(v.never.Before(landed), errors.New("an event may have been billed before the cell was recovered"))
	if !s.owner || s.j.State().Seal != nil || s.findings.sealedBefore == event.Unset {
		return nil
	}
	s.j.Advance(now)
	floor, err := s.j.Bound(s.j.Saved().Seq)
	if floor < s.findings.sealedBefore {
		s.limit.lower(s.j.Saved().Seq, errUnjudged)
	}
	return err
}
