package shipper

import (
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Readers know an event by its host, epoch and seq. A recovered cell has forgotten which events had its
// last seqs, and those may have been a copy's. So a journal that may have a copy sends again what it saw
// land, and takes a new epoch for the rest.

var errSeqMayBeUsed = errors.New("a copy of the journal may have used the next seq before the cell was recovered")

// takeover is how long a store waits for a silent owner before it lets a copy speak for the epoch.
const takeover = 2 * time.Second

// floorRetry is how often awaitFloor looks again.
const floorRetry = 500 * time.Millisecond

// noteOwning takes a message that the store has sent to the owner of the epoch.
func (s *Shipper) noteOwning(down *wire.Down) {
	if s.owner && s.j == s.own && down.CellClock != 0 {
		s.ownedUntil = event.Time(down.CellClock).Add(s.resting + takeover)
	}
}

// noteOutrun looks for the sign of a copy that the survivor forgot: the watermark has passed all that this
// journal promised, and the time for which this process is known to have owned the epoch. A hold keeps the
// first far below the second. The sign means nothing if the journal lacks the grant for all tenants, as the
// frontier then passes it anyway.
func (s *Shipper) noteOutrun(w *wire.Welcome) error {
	state, published := s.own.State(), event.Time(w.Published)
	begunBefore := state.Epoch != 0 && state.EnrolFloor < published && state.Enrolment.Life != w.Findings.GetLife()
	if promised := s.own.Promised(); !begunBefore || max(promised, s.ownedUntil) >= published || s.own.GrantTable().AllFrom() > promised {
		return nil
	}
	return s.own.NoteOutrun()
}

// limitByCopies lowers the limit to before the first event whose seq a forgotten copy may have used.
func (s *Shipper) limitByCopies(landed event.Seq, now clock.Now) error {
	state, own := s.j.State(), max(landed, s.j.Reached())
	if shared := state.Enrolment.Shared; shared != nil && s.findings.published != event.Unset {
		s.limit.lower(max(own, *shared, state.Carried), errSeqMayBeUsed)
	}
	if !state.Enrolment.Outrun {
		return nil
	}
	doubtful, err := s.lastInDoubt(landed, now)
	s.limit.lower(max(own, doubtful), errSeqMayBeUsed)
	return err
}

// lastInDoubt is the last event that may belong to a window of the earlier life. The bills or an operator
// decide those first: the sign of a copy also follows from a --watermark that is too high, and a new epoch
// would then move them or make them wait for nothing.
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
