package shipper

import (
	"cmp"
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
	landed, billed             runs.Ranges
	words                      []*wire.Word
	unconfirmed, forked        bool
	held                       []*wire.HeldTenant
	partlyBilled               []*wire.PartlyBilled
}

func findingsOf(f *wire.Findings) findings {
	return findings{
		life: f.GetLife(), watermark: event.Time(f.GetWatermark()), published: event.Time(f.GetPublished()),
		sealedBefore: event.Time(f.GetSealedBefore()), billedBefore: event.Time(f.GetBilledBefore()),
		landed: runs.RangesOf(f.GetLanded()), billed: runs.RangesOf(f.GetBilled()),
		words: f.GetWords(), unconfirmed: f.GetUnconfirmed(), forked: f.GetForked(),
		held: f.GetHeld(), partlyBilled: f.GetPartlyBilled(),
	}
}

// branch asks for a new epoch, which carries every event that has not landed and still can.
func (s *Shipper) branch(why error, owesLoss bool) error {
	next, err := s.plan()
	if err != nil {
		return fmt.Errorf("%w; %w", why, err)
	}
	next.OwesLoss = owesLoss
	return cmp.Or(s.own.Prepare(next), fmt.Errorf("%w; going on under a new epoch: %w", why, ErrReconnect))
}

func (s *Shipper) plan() (*journal.Enrolment, error) {
	j, f := s.own, s.findings
	after := min(f.landed.Reach(0), j.Saved().Seq)
	unreadable, err := j.Unreadable(after)
	if err != nil {
		return nil, err
	}
	carry := runs.Between(after, runs.End).Without(f.landed).Without(unreadable).Without(j.State().Enrolment.Disputed)
	v, err := s.judge(after, true)
	if err != nil {
		return nil, err
	}
	if len(carry.Within(v.wait)) > 0 {
		return nil, s.whyWait(v)
	}
	next := &journal.Enrolment{Plan: journal.Plan{Life: f.life, Least: f.published}}
	next.Carry = carry.Without(v.never)
	next.Keep = next.Carry.Within(v.stay)
	next.KeepTimes = len(next.Keep) > 0
	next.Branch = &journal.Branch{Epoch: j.State().Epoch, Seq: next.Carry[0].After}
	next.KeepFrom, err = j.EarliestOf(next.Keep)
	return next, err
}
