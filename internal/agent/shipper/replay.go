package shipper

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// replayed is the highest earlier epoch that has been tried in one life of the cell.
type replayed struct {
	life  uint64
	epoch event.Epoch
	again time.Duration // when a postponed one is tried again; zero if none is
}

func needsReplay(p *journal.Past, st *wire.Standing) bool {
	return !hasLeft(st) && (st == nil || event.Seq(st.Seq) < p.Landed.Seq || p.Retired)
}

// beginReplay turns to an earlier epoch of this journal if a recovered cell has lost some of it.
func (s *Shipper) beginReplay(w *wire.Welcome, now clock.Now) error {
	if now.Boot < s.replayed.again {
		return nil
	}
	s.replayed.again = 0
	for _, past := range s.own.State().Past {
		var st *wire.Standing
		for _, e := range w.Epochs {
			if event.Epoch(e.Epoch) == past.Epoch {
				st = e.Standing
			}
		}
		if needsReplay(&past, st) && (s.replayed.life != w.Life || s.replayed.epoch < past.Epoch) {
			s.own.Disconnected()
			s.replayed = replayed{life: w.Life, epoch: past.Epoch}
			s.replay, s.j = &past, s.own.View(past)
			return fmt.Errorf("the cell has lost part of epoch %d, which will be sent again: %w", past.Epoch, ErrReconnect)
		}
	}
	return nil
}

func (s *Shipper) resumeReplay(w *wire.Welcome, st *wire.Standing, now clock.Now) error {
	at := position(st)
	if !needsReplay(s.replay, st) || at.Seq > s.replay.Landed.Seq {
		return s.endReplay("has landed again")
	}
	probe, err := s.j.Probe(at.Seq)
	if err != nil {
		return err
	}
	if probe.Sum != at.Sum || probe.Damage != nil && at.Seq < s.replay.Landed.Seq {
		// It stays in the minimum, where it stalls by name.
		return s.endReplay(fmt.Sprintf("cannot be sent again from event %d", at.Seq+1))
	}
	if bound := event.Time(st.Bound); probe.Earliest < bound {
		if last, err := s.lastAbove(at.Seq, bound); err != nil {
			return err
		} else if last < s.replay.Landed.Seq {
			return s.endReplay(fmt.Sprintf("cannot be sent again, as event %d is earlier than its bound", last+1))
		}
	}
	if last, err := s.lastWithin(at.Seq, event.Unset, s.own.Horizon(now)); err != nil {
		return err
	} else if last < s.replay.Landed.Seq {
		return s.postponeReplay(fmt.Sprintf("the copy that corrected the time of event %d", last+1), now)
	}
	s.sent, s.limit = at, s.replay.Landed.Seq
	if s.stopAtBranches(w, at.Seq, s.limit); s.limit == at.Seq && at.Seq < s.replay.Landed.Seq {
		return s.beginSearch(w, st, true, nil, now)
	}
	switch err := s.stopAtUnsure(w, at.Seq); {
	case errors.Is(err, errUnconfirmed):
		return s.postponeReplay("the recovery to be confirmed", now)
	case errors.Is(err, errBilled):
		return s.endReplay(fmt.Sprintf("cannot be sent again, as another copy had event %d billed", at.Seq+1))
	case err != nil:
		s.stallFor(err, now)
	}
	s.landed(st)
	return nil
}

// postponeReplay lets the present epoch ship meanwhile, as the one waited for may be waiting for it.
func (s *Shipper) postponeReplay(blocker string, now clock.Now) error {
	s.replayed.epoch, s.replayed.again = s.replay.Epoch-1, now.Boot+stallRetry
	return s.endReplay("must wait for " + blocker)
}

// carried is how many of the events being shipped may have come from an earlier epoch.
func (s *Shipper) carried() event.Seq {
	if s.replay != nil && s.replay.Enrolment.Branch != nil {
		return s.replay.Landed.Seq
	}
	return s.j.State().Carried
}

// isOwn reports whether an epoch is or was this journal's. Those share none of the events it sends.
func (s *Shipper) isOwn(epoch event.Epoch) bool {
	state := s.own.State()
	return epoch == state.Epoch || slices.ContainsFunc(state.Past, func(p journal.Past) bool { return p.Epoch == epoch })
}

// leftBehind is how many of an epoch's events came before the journal branched from it.
func (s *Shipper) leftBehind(epoch event.Epoch) event.Seq {
	for _, p := range s.own.State().Past {
		if p.Epoch == epoch {
			return p.Landed.Seq
		}
	}
	return 0
}

func (s *Shipper) endReplay(outcome string) error {
	epoch := s.replay.Epoch
	s.replay, s.j = nil, s.own
	return fmt.Errorf("epoch %d %s: %w", epoch, outcome, ErrReconnect)
}
