package shipper

import (
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Readers know an event by its host, epoch and seq. A recovered cell has forgotten which events had its
// last seqs, and those may have been a copy's. So a journal that is shown to have one sends again what it saw
// land, and takes a new epoch for the rest.

var errSeqMayBeUsed = errors.New("a copy of the journal may have used the next seq before the cell was recovered")

// errMayBeOutrun holds events back until the bills have had their say.
var errMayBeOutrun = errors.New("a copy of the journal may have used the next seq, so its events wait for `plimsoll cell recover` with `--confirm`")

// floorRetry is how often awaitFloor looks again.
const floorRetry = 500 * time.Millisecond

// noteOutrun looks for proof of a copy that the survivor forgot: the bills have its events, or the biller has closed
// windows past all that this journal promised. The second means nothing if the journal lacks the grant for all tenants, as
// the frontier then passes it anyway. The recovery's watermark may be too high, and only says that the bills might have proof.
func (s *Shipper) noteOutrun() error {
	state, f := s.own.State(), s.findings
	passed, outrun := state.Enrolment.Passed, state.Enrolment.Outrun
	begunBefore := state.Epoch != 0 && state.EnrolFloor < f.published && state.Enrolment.Life != f.life
	if promised := s.own.Promised(); passed.Life != f.life && begunBefore && promised < f.published {
		passed = journal.Passed{Life: f.life, Promised: promised, ByGrants: s.own.GrantTable().AllFrom() > promised}
	}
	proven := f.copied || !passed.ByGrants && passed.Promised < f.completeBefore
	return s.own.NoteOutrun(passed, outrun || s.wasPassed(passed) && proven)
}

func (s *Shipper) wasPassed(p journal.Passed) bool {
	return p != journal.Passed{} && p.Life == s.findings.life
}

// limitByCopies lowers the limit to before the first event whose seq a forgotten copy may have used.
func (s *Shipper) limitByCopies(landed event.Seq, now clock.Now) error {
	state, own := s.j.State(), max(landed, s.j.Reached())
	if shared := state.Enrolment.Shared; shared != nil && s.findings.published != event.Unset {
		s.limit.lower(max(own, *shared, state.Carried), errSeqMayBeUsed)
	}
	why := errSeqMayBeUsed
	switch {
	case state.Enrolment.Outrun && s.findings.copied: // it was no declared loss that let the windows close
		s.limit.lower(s.findings.landedBefore().Reach(own), why)
		return nil
	case state.Enrolment.Outrun:
	case s.findings.unconfirmed && s.wasPassed(state.Enrolment.Passed):
		why = errMayBeOutrun
	default:
		return nil
	}
	doubtful, err := s.lastInDoubt(landed, now)
	s.limit.lower(max(own, doubtful), why)
	return err
}

// landedBefore is the events that the bills show to have landed in an earlier life.
func (f findings) landedBefore() runs.Ranges {
	events := f.billed
	for _, part := range f.partlyBilled {
		events = events.With(runs.RangesOf(part.Events))
	}
	return events
}

// lastInDoubt is the last event that may belong to a window of the earlier life. The bills or an operator
// decide those first, since a new epoch would move them or make them wait.
func (s *Shipper) lastInDoubt(landed event.Seq, now clock.Now) (event.Seq, error) {
	f := s.findings
	if heldAt, _ := s.j.HeldAt(now); heldAt < f.sealedBefore {
		return s.j.Saved().Seq, nil
	}
	sealed, sealedErr := s.j.Earlier(landed, f.sealedBefore)
	unsure, unsureErr := s.j.Unsure(landed, f.sealedBefore)
	early, earlyErr := s.j.Earlier(landed, f.published+1)
	if f.billedBefore != event.Unset {
		unsure = unsure.Within(early)
	}
	last := landed
	for _, r := range sealed.With(unsure) {
		last = r.Through
	}
	return last, errors.Join(sealedErr, unsureErr, earlyErr)
}

// awaitFloor stalls an outrun journal for as long as a hold or a retry can be dated before the recovery's watermark.
// The new epoch would move such an event there. It reports whether it did.
func (s *Shipper) awaitFloor(now clock.Now) bool {
	if !s.owner || s.j != s.own || !errors.Is(s.limit.why, errSeqMayBeUsed) || s.own.State().Seal != nil || s.own.Failed() != nil {
		return false
	}
	s.own.Advance(now)
	if floor, err := s.own.Bound(s.own.Saved().Seq); err != nil || floor >= s.findings.published {
		return false
	}
	s.state, s.stall = stalled, stall{detail: "it waits for holds and retries from before the recovery", until: now.Boot + floorRetry}
	if _, held := s.own.HeldAt(now); held {
		s.stall.trouble = wire.Trouble_TROUBLE_HOLD
	}
	return true
}

// keepIfOutrun lets the events that leave an epoch only for their seqs keep their times, as they would have there.
func (s *Shipper) keepIfOutrun(r *journal.Rescue, keepFrom event.Time) (event.Time, error) {
	if !s.owner || !errors.Is(s.limit.why, errSeqMayBeUsed) {
		return keepFrom, nil
	}
	after := r.Carry[0].After
	passed, err := s.own.Earlier(after, max(s.findings.watermark, s.findings.billedBefore, s.findings.sealedBefore))
	if err != nil {
		return 0, err
	}
	toMove, err := s.own.Earlier(after, s.findings.published)
	if err != nil {
		return 0, err
	}
	granted, err := s.own.Ungranted(after, grants.StoredOf(nil))
	if err != nil {
		return 0, err
	}
	r.Keep = r.Keep.With(r.Carry.Within(toMove).Without(passed).Through(granted))
	return s.own.EarliestOf(r.Keep)
}
