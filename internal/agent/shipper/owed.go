package shipper

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A read of a bad sector can take long, so the events that were left behind are tried ever less often.
const firstReread, lastReread = time.Second, 5 * time.Minute

// rereading is when those are next tried.
type rereading struct {
	events  map[event.Epoch]runs.Ranges
	at, gap time.Duration
}

// keepLacked has the journal keep the events that the findings for an epoch do not show to be in the cell.
// They say nothing of any later epoch.
func (s *Shipper) keepLacked(epoch event.Epoch) {
	all, state := runs.Between(0, runs.End), s.own.State()
	lacked := map[event.Epoch]runs.Ranges{epoch: all.Without(s.findings.landed)}
	for _, e := range s.findings.earlier {
		lacked[event.Epoch(e.Epoch)] = runs.RangesOf(e.Missing)
	}
	for _, past := range state.Past {
		if past.Epoch > epoch {
			lacked[past.Epoch] = all
		}
	}
	if state.Epoch > epoch {
		lacked[state.Epoch] = all
	}
	s.own.KeepLacked(lacked)
}

// excused is the events of the present epoch for which the cell does not wait. That is all of them unless the journal owns
// an epoch in the minimum, since no declared loss could otherwise end a wait for them.
func (s *Shipper) excused(st *wire.Standing) runs.Ranges {
	if !s.owner || hasLeft(st) || s.j != s.own || s.own.State().Next != nil {
		return runs.Between(0, runs.End)
	}
	return s.findings.landed.With(s.neverOwed())
}

// keepOwed has the journal keep the events of earlier epochs that the welcome says are missing, unless
// their loss has been declared.
func (s *Shipper) keepOwed(now clock.Now) {
	owed := map[event.Epoch]runs.Ranges{}
	for _, e := range s.findings.earlier {
		epoch, missing := event.Epoch(e.Epoch), runs.RangesOf(e.Missing)
		if len(s.kin.stranded) > 0 {
			owed[epoch] = missing
		}
	}
	s.own.KeepOwed(owed)
	s.rereading = rereading{events: map[event.Epoch]runs.Ranges{}, at: now.Boot + firstReread, gap: firstReread}
	for epoch, missing := range owed { // the welcome itself deals with those that can be read
		if view := s.own.ViewOf(epoch); view != nil && !view.CanReadAny(missing) {
			s.rereading.events[epoch] = missing
		}
	}
}

// keepLeftOut has the journal keep the events of earlier epochs that the cell lacks, because an earlier life of the cell had
// landed them for bills that are closed. Landing them again would bill them twice. A later recovery's bills may not know of them.
func (s *Shipper) keepLeftOut() error {
	leftOut := map[event.Epoch]runs.Ranges{}
	for _, p := range s.own.State().Past {
		leftOut[p.Epoch] = p.LeftOut
	}
	missing := map[event.Epoch]runs.Ranges{}
	for _, e := range s.findings.earlier {
		epoch := event.Epoch(e.Epoch)
		missing[epoch] = runs.RangesOf(e.Missing).Within(findingsOf(e.Findings).landedBefore().With(leftOut[epoch]))
	}
	return s.own.KeepLeftOut(missing)
}

// LeftOut counts those of keepLeftOut that the journal still holds. It may read the disk.
func (s *Shipper) LeftOut() (events event.Seq) {
	for _, p := range s.own.State().Past {
		if len(p.LeftOut) > 0 && s.own.View(p).CanReadAny(p.LeftOut) {
			events += p.LeftOut.Count()
		}
	}
	return events
}

var errBehindRefused = errors.New("its later events wait, to keep their order, until the disk gives those or their loss is declared")

// limitByRefused holds back the events that were saved after one which the device refuses, as that may yet land.
// It costs no finality, since the epoch that owes it holds the watermark. A sealed journal's disk may be about to go, so that does not wait.
func (s *Shipper) limitByRefused() error {
	state := s.own.State()
	if state.Seal != nil {
		return nil
	}
	for _, e := range s.findings.earlier {
		epoch := event.Epoch(e.Epoch)
		// An epoch that the journal never had stands for the events of one that it had.
		owing := slices.IndexFunc(s.kin.owing, func(o event.Epoch) bool { return o == epoch || s.own.ViewOf(o) == nil })
		view := s.own.ViewOf(epoch)
		if owing < 0 || view == nil {
			continue
		}
		first, err := view.FirstRefused(runs.RangesOf(e.Missing))
		if err != nil {
			return err
		}
		if first != 0 {
			s.limit.lower(state.CarriedBefore(epoch, first), fmt.Errorf("epoch %d owes events that cannot be read, and %w", s.kin.owing[owing], errBehindRefused))
		}
	}
	return nil
}

// reread ends the connection once some can be read again. The next welcome has a new epoch carry them.
func (s *Shipper) reread(now clock.Now) error {
	r := &s.rereading
	if len(r.events) == 0 || s.j != s.own || now.Boot < r.at {
		return nil
	}
	if len(s.kin.owing) == 0 { // a copy has landed them, or their loss has been declared
		r.events = nil
		s.own.KeepOwed(nil)
	}
	r.gap = min(r.gap+r.gap/4, lastReread)
	r.at = now.Boot + r.gap
	for _, past := range s.own.State().Past {
		if missing := r.events[past.Epoch]; len(missing) > 0 && s.own.View(past).CanReadAny(missing) {
			return fmt.Errorf("events of epoch %d can be read again: %w", past.Epoch, ErrReconnect)
		}
	}
	return nil
}
