package shipper

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// ErrLeft ends the last connection: the journal is sealed, landed and out of the minimum.
var ErrLeft = errors.New("the journal has landed and left")

// errShared sends a file copy to an epoch of its own, once what it shares with the original has landed.
var errShared = errors.New("this journal began as an unsealed copy, and the original may hold more events")

// clearance says that a search, made at one seq, found none of this journal's events in other epochs.
type clearance struct {
	hostView
	seq event.Seq
}

// hostView tells one set of a host's epochs from another, as within a life they are only added.
type hostView struct {
	life   uint64
	own    uint32
	epochs int
}

func viewOf(w *wire.Welcome) hostView { return hostView{w.Life, w.Epoch, len(w.Epochs)} }

func (s *Shipper) welcome(down *wire.Down, now clock.Now) error {
	w, st := down.Welcome, down.Standing
	state := s.j.State()
	if state.CellID != 0 && w.CellId != state.CellID || state.Next == nil && event.Epoch(w.Epoch) != state.Epoch {
		return fmt.Errorf("%w: it welcomed epoch %d of cell %x, and this is epoch %d of cell %x", ErrDenied, w.Epoch, w.CellId, state.Epoch, state.CellID)
	}
	s.roster.Joined(w.CellId, w.Replicas)
	s.welcomed, s.life, s.limit, s.problem = true, life{w.Life, event.Time(w.SealedBefore)}, journal.End, ""
	s.closing.window = time.Duration(w.WindowSeconds) * time.Second
	s.heartbeatAt, s.reportAt = now.Boot, now.Boot-Heartbeat
	if !s.settleTime(down, now) {
		return nil
	}
	if s.replay != nil {
		return s.resumeReplay(w, st, now)
	}
	err := s.resume(w, st, now)
	if err == nil || errors.Is(err, ErrReconnect) || errors.Is(err, ErrLeft) {
		return err
	}
	s.stallFor(err, now)
	return nil
}

// resume compares the journal with its standing, and decides how to go on.
func (s *Shipper) resume(w *wire.Welcome, st *wire.Standing, now clock.Now) error {
	j := s.j
	if j.Flush(); j.State().Next != nil {
		if err := j.Begin(w.CellId, event.Epoch(w.Epoch), event.Time(w.EnrolFloor), now); errors.Is(err, journal.ErrCarrying) {
			return fmt.Errorf("%w: %w", err, ErrReconnect)
		} else if errors.Is(err, journal.ErrStalePlan) {
			return cmp.Or(j.Prepare(nil), fmt.Errorf("%w: %w", err, ErrReconnect)) // search again
		} else if err != nil {
			return err
		}
		// Another copy has begun the same epoch. A journal that has just begun it needs no mark to know that.
		if j.State().Seal == nil && s.aboveCeiling(w, st) {
			if err := j.BecomeCopy(); err != nil {
				return err
			}
		}
	}
	if err := s.beginReplay(w, now); err != nil {
		return err
	}
	s.stranded = stranded(w)
	at := position(st)
	agrees, fork, err := s.compare(w, st, now)
	if err == nil && s.opt.Adopt {
		err = j.Seal() // after comparing, which can tell more of a journal that is not sealed
	}
	switch {
	case err != nil:
		return err
	case agrees && hasLeft(st) && j.State().Seal != nil && at.Seq == j.Saved().Seq:
		s.landed(st)
		return s.leave()
	case fork != nil || s.limit == at.Seq:
		return s.beginSearch(w, st, agrees, fork, now)
	}
	if err := s.checkGaps(w); err != nil {
		return err
	}
	if j.State().Enrolment.OwesLoss {
		s.problem = errGap.Error()
	}
	s.sent, s.promised = at, event.Time(st.Bound)
	s.landed(st)
	if st.State == wire.State_STATE_FENCED {
		if err := j.Seal(); err != nil {
			return err
		}
	}
	if err = s.stopAtOld(w, at.Seq); err == nil {
		err = s.stopAtUnsure(w, at.Seq)
	}
	if errors.Is(err, errBilled) || errors.Is(err, errUnbilled) {
		return s.beginSearch(w, st, true, err, now)
	}
	return err
}

// compare reports whether the journal holds what has landed, and why it cannot go on under its
// epoch, if it cannot. It lowers the limit to the next place where that must be asked again.
func (s *Shipper) compare(w *wire.Welcome, st *wire.Standing, now clock.Now) (agrees bool, fork, err error) {
	at, saved := position(st), s.j.Saved().Seq
	if at.Seq > saved {
		return false, fmt.Errorf("%d events have landed, and the journal has only %d", at.Seq, saved), nil
	}
	probe, err := s.j.Probe(at.Seq)
	// Inside damage there is no checksum to compare, and what has landed may be another copy's.
	known := probe.Known || at == s.j.Verified().Position
	switch {
	case err != nil:
		return false, nil, err
	case probe.Known && probe.Sum != at.Sum:
		return false, fmt.Errorf("the journal differs from what has landed, at or before event %d", at.Seq), nil
	case hasLeft(st):
		return known, fmt.Errorf("%v was %s, and its journal is back", s.j.Producer(), stateName(st)), nil
	case probe.Damage != nil:
		return known, probe.Damage, nil
	case s.outrun(w, st):
		// The ceiling now rises, so the next handshake could not tell.
		return true, fmt.Errorf("the landed bound, %v, is later than any that this journal has given", event.Time(st.Bound)), s.j.BecomeCopy()
	}
	if err := s.checkHolds(st, now); err != nil {
		return true, err, nil
	}
	if bound := event.Time(st.Bound); probe.Earliest < bound {
		// A copy has promised that bound. It may share the events before the first that breaks it.
		if s.limit, err = s.lastAbove(at.Seq, bound); err != nil || s.limit == at.Seq {
			return true, fmt.Errorf("event %d is earlier than the landed bound, %v", at.Seq+1, bound), err
		}
	}
	if shared := s.j.State().Enrolment.Shared; shared != nil {
		if s.limit = min(s.limit, *shared); at.Seq >= *shared {
			return true, errShared, nil
		}
	}
	s.stopAtBranches(w, at.Seq, saved)
	return true, nil, nil
}

// outrun reports whether the landed bound shows that this is an old image, whose original went on
// and may have saved events that it never sent. A journal that has lost its mark cannot tell.
//
// Copies of a sealed journal give bounds of their own, but send the seal with the last event. So
// for those the bound shows something only if every event has landed and the epoch has not left.
func (s *Shipper) outrun(w *wire.Welcome, st *wire.Standing) bool {
	state := s.j.State()
	if state.Seal != nil && (!state.Enrolment.Sealable() || event.Seq(st.Seq) < state.Seal.Seq) {
		return false
	}
	return s.j.Verified().Life != 0 && s.aboveCeiling(w, st)
}

func (s *Shipper) aboveCeiling(w *wire.Welcome, st *wire.Standing) bool {
	return event.Time(st.Bound) > max(s.j.Ceiling(), event.Time(w.EnrolFloor))
}

// checkHolds fails if a copy's bound has passed a live hold. A branch starts at the watermark, and
// so can keep the hold if that is lower.
func (s *Shipper) checkHolds(st *wire.Standing, now clock.Now) error {
	if held, _ := s.j.HeldAt(now); held < event.Time(st.Bound) {
		return fmt.Errorf("a hold taken at %v is earlier than the landed bound, %v", held, event.Time(st.Bound))
	}
	return nil
}

// stopAtBranches lowers the limit to where another epoch may hold some of the waiting events.
//
// A recovery forgets searches, so a doubtful branch can share events with any epoch of its host.
// The higher epoch then goes first: it leaves out what the lower ones have landed, and they wait.
func (s *Shipper) stopAtBranches(w *wire.Welcome, landed, saved event.Seq) {
	searched, carrying := s.cleared.hostView == viewOf(w), landed < s.carried()
	for _, e := range w.Epochs {
		b := e.Branch
		switch seq := event.Seq(b.GetSeq()); {
		case b == nil || e.Epoch < w.Epoch || s.isOwn(event.Epoch(e.Epoch)) && e.Epoch > w.Epoch:
		case e.Epoch == w.Epoch && b.Doubtful && carrying, e.Epoch > w.Epoch && (b.Doubtful || carrying):
			if !searched && landed < saved {
				s.limit = landed
			}
		case b.Epoch == w.Epoch && landed <= seq && seq < saved && (!searched || s.cleared.seq != seq):
			s.limit = min(s.limit, seq)
		}
	}
}

// doubtful reports whether the welcomed epoch is a doubtful branch.
func doubtful(w *wire.Welcome) bool {
	return slices.ContainsFunc(w.Epochs, func(e *wire.HostEpoch) bool { return e.Epoch == w.Epoch && e.Branch.GetDoubtful() })
}

// lastAbove is the seq before the first event after from that is below the bound.
func (s *Shipper) lastAbove(from event.Seq, bound event.Time) (event.Seq, error) {
	return s.lastWithin(from, bound, event.MaxTime)
}

// lastWithin is the seq before the first event after from whose time is outside [lo, hi], or else End.
func (s *Shipper) lastWithin(from event.Seq, lo, hi event.Time) (event.Seq, error) {
	last, found := journal.End, errors.New("found")
	err := s.j.Walk(from, func(first event.Seq, _ int, c *event.Columns) error {
		if c != nil {
			if i := slices.IndexFunc(c.Times, func(t event.Time) bool { return t < lo || t > hi }); i >= 0 {
				last = first + event.Seq(i) - 1
				return found
			}
		}
		return nil
	})
	if errors.Is(err, found) {
		err = nil
	}
	return last, err
}

func (s *Shipper) leave() error {
	if !s.opt.Rejoin {
		s.left = true
		return ErrLeft
	}
	if err := s.j.Prepare(&journal.Enrolment{Landed: s.j.Saved()}); err != nil {
		return err
	}
	s.opt.Rejoin = false
	return fmt.Errorf("rejoining: %w", ErrReconnect)
}

// stranded lists the epochs that the welcomed one descends from and that have not left.
func stranded(w *wire.Welcome) (epochs []event.Epoch) {
	parent := w.Epoch
	for _, e := range slices.Backward(w.Epochs) {
		if e.Epoch != parent {
			continue
		}
		if e.Epoch != w.Epoch && !hasLeft(e.Standing) {
			epochs = append(epochs, event.Epoch(e.Epoch))
		}
		parent = e.GetBranch().GetEpoch()
	}
	return epochs
}
