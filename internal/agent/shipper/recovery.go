package shipper

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A recovered cell lacks events that an earlier life had sealed, and some of those were billed. None
// may be billed again, and no event may appear in a window that was sealed without it.
//
// The biller's record settles the windows that it had closed for an event's tenant:
//
//	                    billed               not billed
//	in a closed window  stays there          is moved to an open one, by a new epoch
//	later               never lands          see below
//
// A window that was closed at the cutoff, and is not complete, counts as closed only for the events that were billed. Its biller
// takes the others where they are, and a reader that goes by the watermark may already have done so.
//
// An event of any other sealed window stays there if the journal saw it land. The rest are in doubt,
// and wait for the recovery to be confirmed. Then they stay if the host has never forked or been
// declared lost, and are otherwise moved. An epoch that confirms only landed events counts as forked, because the
// earlier life may have dropped that epoch, and no operator would know to say so.
//
// A biller may keep no record. An event that may have been billed can then still stay in its sealed
// window. If it cannot, it waits for an operator's word, which stands in for the record.
//
// A record may begin late. The survivor has what was billed before that, unless an earlier recovery lost
// it. Such an event waits for that word too, and one that was given in the life before still counts.
//
// Until the recovery is confirmed, its watermark may yet be raised and its record replaced by a later
// one. So past the record's end, nothing is done that either would show to be wrong.

var (
	errUnconfirmed = errors.New("may have been billed before the cell was recovered")
	errUnjudged    = errors.New("an event that was saved since the welcome may belong to a window that has closed")
)

// trial is one epoch of the journal, and what the cell knows of its events.
type trial struct {
	j        *journal.Journal
	findings findings
}

// record is what is known of the bills, for some of a journal's events.
type record struct {
	billed  runs.Ranges
	closed  runs.Ranges // they would land in windows that are closed for their tenants
	unknown runs.Ranges // they may have been billed
}

// verdict sorts the events to which the usual rule does not apply.
type verdict struct {
	stay    runs.Ranges // they keep their times under a new epoch
	move    runs.Ranges
	never   runs.Ranges
	wait    runs.Ranges
	unknown runs.Ranges // as in the record
	forked  bool
}

// judge gives the verdict on the events after seq. branching says that the journal leaves its epoch.
func (t trial) judge(seq event.Seq, branching bool) (v verdict, err error) {
	f := t.findings
	if f.sealedBefore == event.Unset {
		return v, nil
	}
	t.j.NoteBilled(f.billed)
	sealed, err := t.j.Earlier(seq, f.sealedBefore)
	if err != nil {
		return v, err
	}
	inPlace, err := t.j.ShippedBefore(seq, f.sealedBefore, func(string) event.Time { return f.sealedBefore })
	if err != nil {
		return v, err
	}
	var passed runs.Ranges // by the watermark, so no new epoch can land them where they are
	if branching {
		passed, err = t.j.Earlier(seq, f.watermark)
		if err != nil {
			return v, err
		}
	}
	seen, forked := t.seenToLand(), f.forked || branching || t.j.AcksLanded()
	var r record
	if f.billedBefore == event.Unset || f.unconfirmed {
		if r, err = t.presumeRecord(seq, inPlace, forked); err != nil {
			return v, err
		}
	}
	var gap, ticketed runs.Ranges
	if unknown := r.unknown; f.billedBefore != event.Unset {
		if r, err = t.readRecord(seq); err != nil {
			return v, err
		}
		gap, ticketed, err = t.fillGap(seq, &r, forked)
		r.unknown = unknown.Without(r.closed).Without(r.billed)
	}

	open := sealed.Without(r.closed).Without(r.billed)
	v.stay = r.billed.Within(r.closed).With(open.Within(seen)).Without(passed)
	v.move = r.closed.Without(r.billed)
	v.never = r.billed.Without(v.stay)
	switch doubt := open.Without(seen); {
	case forked:
		v.move = v.move.With(doubt)
	case f.unconfirmed:
		v.wait = doubt
	}
	v.unknown, v.forked = r.unknown, forked
	staying := inPlace.Without(v.move).Without(passed)
	v.wait = v.wait.With(r.unknown.Without(staying))
	if len(gap) > 0 {
		v.wait, v.unknown = v.wait.With(gap), ticketed
	}
	// A copy or a loss may have let later windows close, and nothing has yet shown the watermark to be high enough.
	if f.forked && f.unconfirmed && f.billedBefore == event.Unset {
		v.wait = v.wait.With(runs.Between(seq, t.j.Saved().Seq).Without(seen).Without(t.savedSinceRecovery()))
	}
	return v, err
}

// readRecord applies the biller's record to the events after seq.
func (t trial) readRecord(seq event.Seq) (r record, err error) {
	f := t.findings
	held := make(map[string]event.Time, len(f.held))
	for _, h := range f.held {
		held[h.Tenant] = event.Time(h.Before)
	}
	closedFor := func(tenant string) event.Time {
		if before, isHeld := held[tenant]; isHeld {
			return before
		}
		return f.billedBefore
	}
	r.billed = f.billed
	for _, part := range f.partlyBilled {
		events := runs.RangesOf(part.Events)
		except := slices.Sorted(slices.Values(part.Except))
		billed, err := t.j.OfTenants(seq, events, func(tenant string) bool {
			_, excepted := slices.BinarySearch(except, tenant)
			return !excepted && closedFor(tenant) >= event.Time(part.LandedBefore)
		})
		if err != nil {
			return r, err
		}
		r.billed = r.billed.With(billed)
	}
	t.j.NoteBilled(r.billed)
	if r.closed, err = t.j.ShippedBefore(seq, f.billedBefore, closedFor); err != nil || f.completeBefore == f.billedBefore {
		return r, err
	}
	complete, err := t.j.ShippedBefore(seq, f.completeBefore, func(string) event.Time { return f.completeBefore })
	r.closed = r.closed.Within(complete.With(r.billed))
	return r, err
}

// fillGap adds to a record what an operator has said of the windows that it lacks. With no such word, it
// returns the events that may have been billed there, and those that the word is to speak for.
func (t trial) fillGap(seq event.Seq, r *record, forked bool) (gap, ticketed runs.Ranges, err error) {
	f := t.findings
	if f.billedFrom == event.Unset || f.lostBefore == event.Unset {
		return nil, nil, nil
	}
	gap, err = t.mayBeBilled(seq, min(f.billedFrom, f.lostBefore))
	if gap = gap.Without(r.billed).Without(f.landed); len(gap) == 0 || err != nil {
		return nil, nil, err
	}
	ticketed, err = t.mayBeBilled(seq, f.lostBefore) // as they were in the life before
	if err != nil {
		return nil, nil, err
	}
	if word := t.wordFor(ticketed.With(gap), forked, true); word != nil {
		r.billed = r.billed.With(gap.Through(event.Seq(word.Through)))
		return nil, nil, nil
	}
	return gap, ticketed.With(gap), nil
}

// mayBeBilled is the events after seq that may have been billed in the windows before a time.
func (t trial) mayBeBilled(seq event.Seq, before event.Time) (runs.Ranges, error) {
	sealed, sealedErr := t.j.Earlier(seq, before)
	unsure, unsureErr := t.j.Unsure(seq, before)
	return sealed.With(unsure.Without(t.seenToLand())).Without(t.savedSinceRecovery()), errors.Join(sealedErr, unsureErr)
}

// presumeRecord stands in for a record that the recovery was not given.
func (t trial) presumeRecord(seq event.Seq, inPlace runs.Ranges, forked bool) (record, error) {
	unknown, err := t.mayBeBilled(seq, t.findings.sealedBefore)
	if len(unknown) == 0 {
		return record{}, err
	}
	if forked { // a copy may have had the others billed in later windows
		inPlace = inPlace.Within(t.seenToLand())
	}
	if word := t.wordFor(unknown, forked, false); word != nil {
		billed := unknown.Through(event.Seq(word.Through))
		return record{billed: billed, closed: billed.Within(inPlace)}, err
	}
	return record{unknown: unknown}, err
}

// wordFor returns an operator's last word on some events, or nil. One of the life before says nothing of what that then billed.
func (t trial) wordFor(unknown runs.Ranges, forked, orEarlier bool) *wire.Word {
	for _, word := range slices.Backward(t.findings.words) {
		// Before a fork, 0 says only that no image has run, and so does not outlast one.
		fits := word.Ticket == t.ticket(unknown, forked) || word.Ticket == t.ticket(unknown, false) && word.Through > 0
		if fits && (orEarlier || !word.Earlier) {
			return word
		}
	}
	return nil
}

// ticket stands for the name of the last event that may have been billed. Copies that have the same one
// have the same events before it, so one word is right for them all.
func (t trial) ticket(unknown runs.Ranges, forked bool) uint32 {
	last := unknown[len(unknown)-1].Through
	name := t.j.State().Enrolment.Runs.From(last - 1)[0]
	ticket := uint32(name.Run) + uint32(name.Skip)
	if !forked {
		ticket += 1 << 31
	}
	return ticket
}

// nextStep is what an operator has yet to run in an unconfirmed recovery.
func (f findings) nextStep() string {
	if f.billedBefore != event.Unset {
		return "`plimsoll cell recover` with `--confirm`"
	}
	return "`plimsoll cell recover --bills` or `--confirm`"
}

// whyWait says what a verdict's events wait for, if any do.
func (t trial) whyWait(v verdict) error {
	if len(v.wait) == 0 {
		return nil
	}
	events := fmt.Sprintf("events %d to %d", v.wait[0].After+1, v.wait[len(v.wait)-1].Through)
	if t.findings.unconfirmed {
		return fmt.Errorf("%s %w, and wait for %s", events, errUnconfirmed, t.findings.nextStep())
	}
	hint := "the runbook says how to find SEQ"
	if !v.forked {
		hint = "SEQ is 0 if no image of this disk has run, and otherwise the runbook says how to find it"
	}
	return fmt.Errorf("%s %w, and wait for `plimsoll cell recover --billed %v/%d/SEQ`; %s",
		events, errUnconfirmed, t.j.Producer(), t.ticket(v.unknown, v.forked), hint)
}

// meetRecovery notes which events are too new for an earlier life to have billed.
func (s *Shipper) meetRecovery() error {
	if s.findings.sealedBefore == event.Unset {
		return s.own.Meet(0)
	}
	return s.own.Meet(s.findings.life)
}

func (t trial) savedSinceRecovery() runs.Ranges {
	if met := t.j.State().Enrolment.Met; met.Life == t.findings.life {
		return runs.Between(met.Seq, runs.End)
	}
	return nil
}

// seenToLand is the events that the journal saw land with the times that it has, or that the plan for this epoch has judged.
func (t trial) seenToLand() runs.Ranges {
	last := t.j.Reached()
	if state := t.j.State(); state.Enrolment.Life == t.findings.life {
		last = max(last, state.Carried)
	}
	return runs.Between(0, last).Without(t.j.State().Enrolment.Unshifted)
}

// limitByBills lowers the limit to before the first event that cannot land with its own time.
func (s *Shipper) limitByBills(landed event.Seq, now clock.Now) error {
	t := trial{s.j, s.findings}
	v, err := t.judge(landed, false)
	if err != nil {
		return err
	}
	s.limit.lower(v.wait.Before(landed), t.whyWait(v))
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
