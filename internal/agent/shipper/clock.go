package shipper

import (
	"errors"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The time is decided only at a welcome. The delay of its reading is known, and the journal may be
// rewritten then. Any later doubt ends the connection.

// timeRetry is how long a host that does not know the time stays connected, if no reading helps.
const timeRetry = 30 * time.Second

var errTimeInDoubt = fmt.Errorf("the time must be checked again: %w", ErrReconnect)

func cellTime(down *wire.Down) journal.CellTime {
	return journal.CellTime{Time: event.Time(down.CellClock), Doubt: clock.Doubt(down.ClockDoubt)}
}

// settleTime reports whether the welcome may go on. If not, the shipper has stalled.
func (s *Shipper) settleTime(down *wire.Down, now clock.Now) bool {
	w, reading := down.Welcome, cellTime(down)
	reading.Delay = now.Boot - s.helloAt
	next := s.own.State().Next
	mayCarry := s.j == s.own && next != nil && next.Branch != nil
	if mayCarry && s.own.Borrowing() {
		return true // this welcome only takes the next step
	}
	err := s.checkPrecedents(w)
	if err == nil {
		err = s.own.Settle(reading, journal.ShiftLimits{
			Least: s.findings.sealedBefore, Landed: position(down.Standing), Guesses: guessesOf(w), MustBeHeard: s.unheard == nil,
		}, now)
		s.unheard, _ = errors.AsType[journal.Unheard](err)
	}
	if errors.Is(err, journal.ErrShifting) || errors.Is(err, errPrecedents) || s.unheard != nil { // no trouble: the next step comes with the next welcome
		s.state, s.stall = stalled, stall{detail: err.Error(), until: now.Boot}
		return false
	}
	if disk.IsFull(err) && mayCarry {
		return true // the new epoch shifts its events as they land
	}
	if disk.IsFull(err) && s.j == s.own && next == nil {
		if shifted := s.own.Shifted(now); shifted > position(down.Standing).Seq {
			s.cramped = limit{shifted, err} // landing those makes room for the rest
			return true
		}
	}
	unknown := errors.Is(err, journal.ErrTimeUnknown)
	// A new epoch that carries nothing begins all the same, so that events can be saved.
	if unknown && s.j == s.own && next != nil && next.Branch == nil {
		if failure := s.own.Begin(w.CellId, event.Epoch(w.Epoch), event.Time(w.EnrolFloor), now); failure != nil {
			err, unknown = failure, false
		}
	}
	if err != nil {
		s.stallFor(err, now)
	}
	if unknown {
		s.stall.until = now.Boot + timeRetry
	}
	return err == nil
}

// timeInDoubt reports whether nothing more may be sent before another welcome.
func (s *Shipper) timeInDoubt(now clock.Now) bool {
	if s.cramped.why != nil {
		return s.own.Shifted(now) < s.cramped.seq
	}
	return s.own.Unsettled(now)
}

// observeTime takes the reading in any later message.
func (s *Shipper) observeTime(down *wire.Down, now clock.Now) {
	reading := cellTime(down)
	if s.state != stalled || s.stall.trouble != wire.Trouble_TROUBLE_TIME_UNKNOWN {
		s.own.Observe(reading, now)
	} else if s.own.CanSettle(reading, now) {
		s.stall.until = min(s.stall.until, s.helloAt+Heartbeat)
	}
}

// testify adds what the host's clocks say to a report.
func (s *Shipper) testify(r *wire.Report, now clock.Now) {
	t, proven := s.own.Testimony(now)
	r.Clock, r.ClockSteady = int64(t), proven
}
