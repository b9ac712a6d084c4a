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

// describe says what holds the bound back, if anything does.
func (s *Shipper) describe(backlog uint64, now clock.Now) report {
	r := report{backlog: backlog}
	heldAt, held := s.j.HeldAt(now)
	switch {
	case s.stall != nil:
		r.trouble, r.detail = s.stall.trouble, s.stall.detail
	case s.j.Failed() != nil:
		r.trouble, r.detail = wire.Trouble_TROUBLE_DAMAGED, s.j.Failed().Error()
	case s.j.State().Enrolment.OwesLoss:
		r.trouble, r.detail = wire.Trouble_TROUBLE_DAMAGED, errGap.Error()
	case s.j.SlowSync(now) > 0:
		r.trouble, r.detail = wire.Trouble_TROUBLE_DISK, fmt.Sprintf("a sync of its journal has taken %v", s.j.SlowSync(now).Round(100*time.Millisecond))
	case held:
		r.trouble, r.detail = wire.Trouble_TROUBLE_HOLD, "a hold taken at "+heldAt.String()+" has not been used"
	case s.j.ClockFault(now):
		off := now.Wall.Sub(s.j.Time(now)).Round(time.Second)
		r.trouble, r.detail = wire.Trouble_TROUBLE_CLOCK, fmt.Sprintf("the wall clock disagrees with the cell clock, and is %v from the time in use", off)
	}
	if heldAt < event.MaxTime && r.trouble.Strands() {
		r.heldAt = heldAt
	}
	return r
}

func (s *Shipper) stallOn(trouble wire.Trouble, cause error, now clock.Now) {
	s.problem = cause.Error()
	s.stall = &stall{trouble, s.problem, now.Boot + stallRetry}
}

// stallFor names the trouble by its cause.
func (s *Shipper) stallFor(cause error, now clock.Now) {
	s.stallOn(troubleOf(cause, wire.Trouble_TROUBLE_DAMAGED), cause, now)
}

// troubleOf returns the trouble that an error stands for, if it has one of its own.
func troubleOf(cause error, otherwise wire.Trouble) wire.Trouble {
	switch {
	case errors.Is(cause, errUnconfirmed):
		return wire.Trouble_TROUBLE_UNCONFIRMED
	case disk.NoDescriptor(cause):
		return wire.Trouble_TROUBLE_DESCRIPTORS
	case errors.Is(cause, journal.ErrTimeUnknown):
		return wire.Trouble_TROUBLE_TIME_UNKNOWN
	case errors.Is(cause, errDoubt):
		return wire.Trouble_TROUBLE_ASKS
	}
	return otherwise
}
