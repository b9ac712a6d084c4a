package shipper

import (
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A recovered cell lacks events that were billed, and so their ids, until their journal has landed them again. Another
// journal of the host would land a retry of one in an open window. So its events with ids wait for as long as such an
// epoch has a bound in the sealed windows. That epoch holds the watermark meanwhile, so no bill is later for it.
// They also wait for a journal that the cell may have forgotten, until the bills show none, or the recovery is confirmed.
// If a wait ends without those ids, the journal marks the events that the biller would not list as possible retries.
//
// Two journals cannot wait for each other: each sends all that it has for the sealed windows, and goes on sending bounds.

// awaiting is such a wait. The zero value is none.
type awaiting struct {
	limit                 // the events up to there need not wait, and the next may
	reached bool          // it does
	until   time.Duration // when to ask the store again
}

// await begins the wait for another journal, if there is one. A journal that cannot raise its bound, as it is damaged or does
// not own its epoch, takes a new one to wait in.
func (s *Shipper) await(f *wire.Findings, landed event.Seq, now clock.Now) error {
	host := s.j.State().Host
	var until string
	switch {
	case s.j != s.own:
		return nil
	case f.GetAwaited() != 0:
		until = fmt.Sprintf("epoch %d of %s has landed those or is declared lost", f.Awaited, host)
	case f.GetAwaitsForgotten() && f.Forgotten:
		until = fmt.Sprintf("a journal of %s that the cell has forgotten is back, or `plimsoll cell recover --confirm`", host)
	case f.GetAwaitsForgotten():
		until = s.findings.nextStep()
	default:
		return nil
	}
	free := max(landed, s.j.Reached())
	sealed, err := s.j.Earlier(free, s.findings.sealedBefore)
	if err != nil {
		return err
	} else if len(sealed) > 0 {
		free = sealed[len(sealed)-1].Through
	}
	why := fmt.Errorf("its events with ids may be retries of billed ones that the recovered cell lacks, and wait until %s", until)
	pinned, err := s.j.HasHole(free)
	if err != nil {
		return err
	} else if s.owner && !pinned {
		s.awaiting = awaiting{limit: limit{free, why}, until: now.Boot + stallRetry}
		return nil
	}
	free, err = s.j.BeforeIDs(free)
	s.limit.lower(free, why)
	return err
}

// withhold lowers the end of a batch to before the first event that must wait.
func (s *Shipper) withhold(through event.Seq) (_ event.Seq, err error) {
	a := &s.awaiting
	if a.why == nil || through <= a.seq {
		return through, nil
	}
	if a.seq, err = s.j.BeforeIDs(a.seq); err == nil && a.seq == s.sent.Seq {
		a.reached, s.problem = true, a.why.Error()
	}
	return min(through, a.seq), err
}

// lookAgain ends the connection now and then during a wait, as only a welcome says that it is over.
func (s *Shipper) lookAgain(now clock.Now) error {
	if a := s.awaiting; a.reached && len(s.inFlight) == 0 && now.Boot >= a.until {
		return fmt.Errorf("%w: %w", a.why, ErrReconnect)
	}
	return nil
}
