package shipper

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// findings is a wire.Findings: what the cell knows of the welcomed epoch's events.
type findings struct {
	life                       uint64
	watermark, published       event.Time
	sealedBefore, billedBefore event.Time
	billedFrom, lostBefore     event.Time
	completeBefore             event.Time // of the billed windows, those that wait for no more events
	landed, billed             runs.Ranges
	words                      []*wire.Word
	unconfirmed, forked        bool
	copied, hasConfirmed       bool
	held                       []*wire.HeldTenant
	earlier                    []*wire.EarlierFindings
	partlyBilled               []*wire.PartlyBilled
}

func findingsOf(f *wire.Findings) findings {
	return findings{
		life: f.GetLife(), watermark: event.Time(f.GetWatermark()), published: event.Time(f.GetPublished()),
		sealedBefore: event.Time(f.GetSealedBefore()), billedBefore: event.Time(f.GetBilledBefore()),
		completeBefore: event.Time(cmp.Or(f.GetIncompleteFrom(), f.GetBilledBefore())),
		billedFrom:     event.Time(f.GetBilledFrom()), lostBefore: event.Time(f.GetLostBefore()),
		landed: runs.RangesOf(f.GetLanded()), billed: runs.RangesOf(f.GetBilled()),
		words: f.GetWords(), unconfirmed: f.GetUnconfirmed(), forked: f.GetForked(), copied: f.GetCopied(),
		held: f.GetHeld(), partlyBilled: f.GetPartlyBilled(), earlier: f.GetEarlier(), hasConfirmed: f.GetHasConfirmed(),
	}
}

// branch asks for a new epoch, which carries every event that has not landed and still can.
func (s *Shipper) branch(why error, owesLoss bool) error {
	return s.branchWith(why, func(next *journal.Enrolment) { next.OwesLoss = owesLoss })
}

// branchWith is branch for a caller that adds to the request.
func (s *Shipper) branchWith(why error, amend func(*journal.Enrolment)) error {
	next, err := s.plan()
	if err != nil {
		return inSteps(fmt.Errorf("%w; %w", why, err))
	}
	amend(next)
	return cmp.Or(s.own.Prepare(next), fmt.Errorf("%w; going on under a new epoch: %w", why, ErrReconnect))
}

// inSteps has the next welcome go on with a backlog that has been read in part.
func inSteps(err error) error {
	if errors.Is(err, journal.ErrSurveying) && !errors.Is(err, ErrReconnect) {
		return fmt.Errorf("%w: %w", err, ErrReconnect)
	}
	return err
}

func (s *Shipper) plan() (*journal.Enrolment, error) {
	j, f := s.own, s.findings
	after := min(f.landed.Reach(0), j.Saved().Seq)
	unreadable, err := j.Survey(after)
	if err != nil {
		return nil, err
	}
	own, keepFrom, err := trial{j, f}.choose(runs.Between(after, runs.End).Without(f.landed), unreadable)
	if err != nil {
		return nil, err
	}
	if keepFrom, err = s.keepIfOutrun(&own, keepFrom); err != nil {
		return nil, err
	}
	plan := journal.Plan{Life: f.life, Least: f.published, Carry: own.Carry, Keep: own.Keep}
	plan.Branch = &journal.Branch{Epoch: own.Epoch, Seq: own.Carry[0].After}
	plan.Forsake = unreadable.Within(s.neverOwed()).Without(f.landed).Without(j.State().Enrolment.Disputed) // a repeat's id must stay known
	earlier, from, err := s.planEarlier()
	switch {
	case errors.Is(err, journal.ErrSurveying), err != nil && len(own.Carry.Through(j.State().Carried)) == 0: // or the carried events can go first
		return nil, err
	case err == nil && len(earlier.Carry) > 0 && len(own.Carry.Through(s.olderThan(earlier))) == 0:
		// Those that were saved after a carried event wait for a further epoch.
		plan.Earlier, keepFrom = j.State().SavedBefore(earlier, own.Carry[0].After+1), min(keepFrom, from)
	}
	if keepFrom != event.MaxTime {
		plan.KeepTimes, plan.KeepFrom = true, keepFrom
	}
	return &journal.Enrolment{Plan: plan}, nil
}

// olderThan is the last of the events that this epoch began with which must land before an earlier epoch's.
func (s *Shipper) olderThan(earlier journal.Rescue) event.Seq {
	return s.own.State().CarriedBefore(earlier.Epoch, earlier.Carry[0].After+1)
}

// planEarlier is choose for the oldest of the earlier epochs that has events which can still land.
func (s *Shipper) planEarlier() (journal.Rescue, event.Time, error) {
	for _, e := range s.findings.earlier {
		view := s.own.ViewOf(event.Epoch(e.Epoch))
		if view == nil {
			continue
		}
		missing := runs.RangesOf(e.Missing)
		unreadable, err := view.Unreadable(min(missing.Before(0), view.Saved().Seq))
		if err != nil {
			return journal.Rescue{}, 0, err
		}
		rescue, keepFrom, err := trial{view, findingsOf(e.Findings)}.choose(missing, unreadable)
		if err != nil || len(rescue.Carry) > 0 {
			return rescue, keepFrom, err
		}
	}
	return journal.Rescue{}, event.MaxTime, nil
}

// choose returns those of some unlanded events that a new epoch can carry, and the earliest time that
// it must keep, or MaxTime.
func (t trial) choose(unlanded, unreadable runs.Ranges) (r journal.Rescue, keepFrom event.Time, err error) {
	after := min(unlanded.Before(0), t.j.Saved().Seq)
	carry := unlanded.Without(unreadable).Without(t.j.State().Enrolment.Disputed)
	v, err := t.judge(after, true)
	if err != nil {
		return r, 0, err
	}
	if len(carry.Within(v.wait)) > 0 {
		return r, 0, t.whyWait(v)
	}
	r = journal.Rescue{Epoch: t.j.State().Epoch, Carry: carry.Without(v.never)}
	r.Keep = r.Carry.Within(v.stay)
	keepFrom, err = t.j.EarliestOf(r.Keep)
	return r, keepFrom, err
}
