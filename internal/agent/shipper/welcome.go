package shipper

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/compare"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// ErrLeft ends the last connection: the journal is sealed, landed and out of the minimum.
var ErrLeft = errors.New("the journal has landed and left")

var errBegun = fmt.Errorf("has begun: %w", ErrReconnect)

// limit is the last event that may be sent on this connection.
type limit struct {
	seq event.Seq
	why error // the next may not
}

func (l *limit) lower(seq event.Seq, why error) {
	if seq < l.seq {
		*l = limit{seq, why}
	}
}

func (s *Shipper) welcome(down *wire.Down, now clock.Now) error {
	w := down.Welcome
	if err := s.chooseEpoch(w); err != nil {
		return err
	}
	s.findings = findingsOf(w.Findings)
	s.keepLacked(event.Epoch(w.Epoch))
	if w.Findings.GetLacksBilled() {
		s.own.NoteBilledGone(s.findings.sealedBefore)
	}
	if err := s.own.RaiseLevel(wire.LevelOf(down.Level)); err != nil {
		return err
	}
	if err := s.own.NoteEndedLives(down.EndedLives); err != nil {
		return err
	}
	s.roster.Joined(w.CellId, w.Replicas)
	s.state, s.problem, s.lastPace = shipping, "", s.pace
	s.owner = w.Role == wire.Role_ROLE_OWNER
	s.closing.window = time.Duration(w.WindowSeconds) * time.Second
	s.heartbeatAt, s.reportAt = now.Boot, now.Boot-Heartbeat
	if w.Role == wire.Role_ROLE_COPY {
		if err := s.yield(down); err != nil {
			return err
		}
	}
	s.own.Excuse(s.excused(down.Standing))
	s.inherit(w)
	if err := s.noteOutrun(); err != nil {
		return err
	}
	if !s.settleTime(down, now) {
		return nil
	}
	err := inSteps(s.resume(w, down.Standing, now))
	if err == nil || errors.Is(err, ErrReconnect) || errors.Is(err, ErrLeft) {
		return err
	}
	s.stallFor(err, now)
	return nil
}

// yield takes the store's word that the journal is a copy, unless that came only of the names that a backup
// gave to its events. This must be decided before the ceiling rises.
func (s *Shipper) yield(down *wire.Down) error {
	if landedAs, err := runs.TableOf(down.Welcome.Findings.GetLandedAs()); err == nil && s.j == s.own {
		s.own.Flush()
		if renamed, err := s.own.TakeNames(landedAs, position(down.Standing)); renamed || err != nil {
			return cmp.Or(err, fmt.Errorf("a backup has landed this journal's events under other names: %w", ErrReconnect))
		}
	}
	return s.own.Disown()
}

// chooseEpoch turns to the epoch that the store has welcomed. After a recovery, that may be an earlier one.
func (s *Shipper) chooseEpoch(w *wire.Welcome) error {
	state, epoch := s.own.State(), event.Epoch(w.Epoch)
	if slices.Contains(state.EndedLives, w.Life) {
		return fmt.Errorf("%s leads a life of the cell that `plimsoll cell recover` has ended: stop and empty the replicas of that life", s.current)
	}
	if w.Findings.GetLife() != s.life {
		s.life = w.Findings.GetLife()
		clear(s.givenUp)
	}
	past := s.own.ViewOf(epoch)
	switch {
	case state.CellID != 0 && w.CellId != state.CellID:
	case past != nil:
		s.j = past
		return nil
	case state.Next != nil || epoch == state.Epoch:
		return nil
	}
	return fmt.Errorf("%w: it welcomed epoch %d of cell %x, and this is epoch %d of cell %x", ErrDenied, epoch, w.CellId, state.Epoch, state.CellID)
}

// resume decides how to go on. It returns nil to ship.
func (s *Shipper) resume(w *wire.Welcome, st *wire.Standing, now clock.Now) error {
	s.own.Flush()
	if err := s.meetRecovery(); err != nil {
		return err
	}
	if s.j.State().Next != nil {
		if err := s.begin(w, now); err != nil {
			return err
		}
	}
	if s.opt.Adopt || s.mustSeal(st, now) {
		if err := s.own.Seal(); err != nil {
			return err
		}
	}
	if s.owner {
		if err := s.own.Own(); err != nil {
			return err
		}
	}
	at := position(st)
	var agreed journal.Position
	if w.Agrees {
		agreed = at
	}
	if s.j == s.own {
		if err := s.checkNames(w.Findings, agreed); err != nil {
			return err
		}
	}
	if err := s.checkIDs(w, st, now); err != nil {
		return err
	}
	if s.recalling.beside {
		return s.sendOnlyBounds(w, st)
	}
	if s.j == s.own {
		s.keepOwed(now)
		if err := s.keepLeftOut(); err != nil {
			return err
		}
	}
	earlier, _, err := s.planEarlier()
	if err != nil {
		return err
	}
	if len(earlier.Carry) == 0 && s.finished(w, st) {
		if w.Agrees {
			s.landed(st)
		}
		return s.leave()
	}
	s.limit = limit{event.Seq(w.Reach), s.whyNotFurther(st)}
	s.limitBusyCopy(w, at.Seq)
	if s.j == s.own {
		s.limit.lower(s.own.Compared(), errUncompared)
	}
	if s.cramped.why != nil {
		s.limit.lower(s.cramped.seq, s.cramped.why)
	}
	if len(earlier.Carry) > 0 {
		s.limit.lower(s.olderThan(earlier), fmt.Errorf("the cell lacks events of epoch %d", earlier.Epoch))
	}
	if err := s.limitByRefused(); err != nil {
		return err
	}
	if err := s.findLimit(st, now); err != nil {
		return err
	}
	if len(earlier.Carry) == 0 { // or others may be waiting for those
		if err := s.await(w.Findings, at.Seq, now); err != nil {
			return err
		}
	}
	if err := s.welcomeGrants(w, at.Seq); err != nil {
		return err
	}
	if s.limit.seq <= at.Seq && !s.mayIdle(at.Seq) {
		if s.awaitFloor(now) {
			return nil
		}
		return s.cannotGoOn(w, st)
	}
	if len(earlier.Carry) == 0 { // or those would be moved too
		if leaving, err := s.leaveJam(w.Jam, st, now); leaving || err != nil {
			return err
		}
	}
	s.sent, s.promised, s.recalling.readings = at, event.Time(st.Bound), 0
	s.landed(st)
	return s.changeAck(now)
}

// mustSeal reports whether the journal has been told to seal, and has not. A fence may be for when it is idle.
// That of an original's adoption is not meant for a copy, which will go on under an epoch of its own.
func (s *Shipper) mustSeal(st *wire.Standing, now clock.Now) bool {
	fenced := s.j == s.own && st.State == wire.State_STATE_FENCED && s.own.State().Seal == nil
	fenced = fenced && (!st.Adopted || s.own.State().Enrolment.Shared == nil)
	if s.busy = nil; fenced && st.IfIdle {
		busy := s.own.Busy(now)
		retries := s.own.ExpectsRetries(now) // also when busy, since the call notes that the journal is attending
		s.busy = cmp.Or(busy, retries)
	}
	return fenced && s.busy == nil
}

// begin starts the epoch that was asked for. Unless it is the first, the store has more to say of it.
func (s *Shipper) begin(w *wire.Welcome, now clock.Now) error {
	first := s.own.State().Epoch == 0
	err := s.own.Begin(w.CellId, event.Epoch(w.Epoch), event.Time(w.EnrolFloor), now)
	switch {
	case errors.Is(err, journal.ErrCarrying):
		return fmt.Errorf("%w: %w", err, ErrReconnect)
	case errors.Is(err, journal.ErrStalePlan):
		return cmp.Or(s.own.Withdraw(true), fmt.Errorf("%w: %w", err, ErrReconnect))
	case err != nil || first:
		return err
	}
	return fmt.Errorf("epoch %d %w", w.Epoch, errBegun)
}

// checkNames ends the connection unless the events that the findings take for landed are the journal's own.
func (s *Shipper) checkNames(f *wire.Findings, agreed journal.Position) (err error) {
	s.comparison, err = s.compared.Begin(s.own, f, agreed)
	if s.comparison != nil {
		return fmt.Errorf("another copy has landed events with this journal's names, and they must be compared: %w", ErrReconnect)
	}
	if errors.Is(err, compare.ErrRenamed) {
		return fmt.Errorf("%w: %w", err, ErrReconnect)
	}
	return err
}

// Compare takes a frame of a comparing attempt. It returns an error once that is over, however it went.
// No commit job may be under way.
func (s *Shipper) Compare(frame *wire.ReadFrame, now clock.Now) error {
	if s.own.Flush(); s.comparison == nil {
		return s.recall(frame, now)
	}
	over, err := s.comparison.Take(frame)
	switch {
	case !over:
		return nil
	case err == nil:
		return fmt.Errorf("the journal has been compared with the log: %w", ErrReconnect)
	case errors.Is(err, compare.ErrRenamed):
		return fmt.Errorf("%w: %w", err, ErrReconnect)
	}
	return err
}

// finished reports whether the journal is sealed, its epoch has left, and nothing of it is missing.
//
// A drop tells readers that usage may be missing. So a host that is to retire does not finish under a dropped epoch:
// it enrols another epoch, and retires that. An adopter has only to land the events, and a rejoin enrols an epoch anyway.
func (s *Shipper) finished(w *wire.Welcome, st *wire.Standing) bool {
	if st.State == wire.State_STATE_DROPPED && !s.opt.Adopt && !s.opt.Rejoin {
		return false
	}
	unlanded := runs.Between(0, s.j.Saved().Seq).Without(s.findings.landed)
	return s.j == s.own && s.j.State().Seal != nil && hasLeft(st) && len(unlanded) == 0 && !s.witnessSawMore(w, st)
}

// witnessSawMore reports whether the epoch has left or was closed without events that this journal is known to lack.
func (s *Shipper) witnessSawMore(w *wire.Welcome, st *wire.Standing) bool {
	lacked := runs.Between(event.Seq(st.Seq), s.j.State().Enrolment.Witnessed)
	return w.Role == wire.Role_ROLE_GUEST && len(lacked.Without(s.neverOwed())) > 0
}

// findLimit lowers the limit to before the first event that cannot be sent under the welcomed epoch.
func (s *Shipper) findLimit(st *wire.Standing, now clock.Now) error {
	at, bound := position(st), event.Time(st.Bound)
	if s.limit.seq <= at.Seq {
		return nil
	}
	probe, err := s.j.Probe(at.Seq)
	switch {
	case err != nil:
		return err
	case probe.Damage != nil:
		s.limit.lower(at.Seq, probe.Damage)
	case probe.Sum != at.Sum:
		s.limit.lower(at.Seq, fmt.Errorf("the journal differs from what has landed, at or before event %d", at.Seq))
	}
	if err := s.checkHolds(st, now); err != nil {
		s.limit.lower(at.Seq, err)
	}
	early, err := s.j.Earlier(at.Seq, bound)
	if err != nil {
		return err
	}
	s.limit.lower(early.Before(at.Seq), fmt.Errorf("an event is earlier than the landed bound, %v", bound))
	s.limit.lower(s.j.State().Enrolment.Disputed.Before(at.Seq), errors.New("an event may have landed under another name"))
	if err := s.limitByBills(at.Seq, now); err != nil {
		return err
	}
	return s.limitByCopies(at.Seq, now)
}

func (s *Shipper) whyNotFurther(st *wire.Standing) error {
	switch {
	case hasLeft(st):
		return fmt.Errorf("%v was %s, and its journal is back", s.j.Producer(), stateName(st))
	case s.owner:
		return errors.New("a copy of the journal has landed the next event under another epoch")
	}
	return fmt.Errorf("this is a copy of the journal of %v, and another may hold more events", s.j.Producer())
}

// mayIdle reports whether an owner whose limit is reached can go on sending bounds: it has no event
// yet, and the next that it saves only calls for another handshake.
func (s *Shipper) mayIdle(landed event.Seq) bool {
	return s.owner && landed == s.j.Saved().Seq && slices.Contains([]error{errUnjudged, errUncompared, errSeqMayBeUsed, errMayBeOutrun}, s.limit.why)
}

// cannotGoOn deals with an epoch under which the next event cannot be sent.
func (s *Shipper) cannotGoOn(w *wire.Welcome, st *wire.Standing) error {
	switch {
	case troubleOf(s.limit.why) == wire.Trouble_TROUBLE_UNCONFIRMED, errors.Is(s.limit.why, errBehindRefused):
		return s.limit.why
	case errors.Is(s.limit.why, errUncompared):
		s.recalling.readings = 0
		return fmt.Errorf("%w: %w", s.limit.why, ErrReconnect)
	case s.j != s.own:
		s.givenUp[s.j.State().Epoch] = true
		return fmt.Errorf("epoch %d cannot be sent again: %w: %w", s.j.State().Epoch, s.limit.why, ErrReconnect)
	}
	if err := s.noteLastLandings(w, st); err != nil {
		return err
	}
	return s.branch(s.limit.why, s.witnessSawMore(w, st))
}

// noteLastLandings records how far an epoch that has left had landed, which its journal may never have heard.
// The next epoch would otherwise read the cell's log for the ids of those events.
func (s *Shipper) noteLastLandings(w *wire.Welcome, st *wire.Standing) error {
	if !hasLeft(st) || !w.Agrees || event.Seq(st.Seq) <= s.j.Reached() {
		return nil
	}
	probe, err := s.j.Probe(event.Seq(st.Seq))
	if err == nil && probe.Known && probe.Sum == event.Sum(st.Sum) {
		s.landed(st)
	}
	return err
}

// checkHolds fails if the landed bound has passed a live hold. A new epoch starts at the watermark,
// and so can keep the hold if that is lower.
func (s *Shipper) checkHolds(st *wire.Standing, now clock.Now) error {
	if held, _ := s.j.HeldAt(now); s.owner && held < event.Time(st.Bound) {
		return fmt.Errorf("a hold taken at %v is earlier than the landed bound, %v", held, event.Time(st.Bound))
	}
	return nil
}

func (s *Shipper) leave() error {
	if !s.opt.Rejoin {
		s.state = left
		return ErrLeft
	}
	if err := s.own.Prepare(new(journal.Enrolment)); err != nil {
		return err
	}
	s.opt.Rejoin = false
	return fmt.Errorf("rejoining: %w", ErrReconnect)
}
