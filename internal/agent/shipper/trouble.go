package shipper

import (
	"errors"
	"fmt"
	"time"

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
	case s.state == stalled:
		r.trouble, r.detail = s.stall.trouble, s.stall.detail
	case s.j.Failed() != nil:
		r.trouble, r.detail = wire.Trouble_TROUBLE_DAMAGED, s.j.Failed().Error()
	case s.j.MarkFailure() != nil:
		r.trouble, r.detail = wire.Trouble_TROUBLE_DISK, "its journal cannot raise its bound: "+s.j.MarkFailure().Error()
	case s.j.SlowSync(now) > 0:
		r.trouble, r.detail = wire.Trouble_TROUBLE_DISK, fmt.Sprintf("a sync of its journal has taken %v", s.j.SlowSync(now).Round(100*time.Millisecond))
	case held:
		r.trouble, r.detail = wire.Trouble_TROUBLE_HOLD, "a hold taken at "+heldAt.String()+" has not been used"
	case s.j.ClockFault(now):
		off := now.Wall.Sub(s.j.Time(now)).Round(time.Second)
		r.trouble, r.detail = wire.Trouble_TROUBLE_CLOCK, fmt.Sprintf("the wall clock disagrees with the cell clock, and is %v from the time in use", off)
	case s.awaiting.reached:
		r.detail = s.awaiting.why.Error()
	case s.busy != nil:
		r.detail = s.busy.Error()
	}
	return r
}

// stallFor keeps the connection only to say why nothing comes.
func (s *Shipper) stallFor(cause error, now clock.Now) {
	s.state, s.problem = stalled, cause.Error()
	s.stall = stall{troubleOf(cause), s.problem, now.Boot + stallRetry}
}

// mayRetry reports whether a stall should end in a new connection. With no descriptor, the host could
// not make one, and the store would call it unreachable.
func (s *Shipper) mayRetry(now clock.Now) bool {
	if now.Boot >= s.stall.until && s.own.LacksDescriptors() {
		s.stall.until = now.Boot + Heartbeat
	}
	return now.Boot >= s.stall.until
}

func troubleOf(cause error) wire.Trouble {
	switch {
	case errors.Is(cause, errUnconfirmed), errors.Is(cause, errMayBeOutrun):
		return wire.Trouble_TROUBLE_UNCONFIRMED
	case errors.Is(cause, errBehindRefused): // it is not this epoch that should be declared lost
		return wire.Trouble_TROUBLE_DISK
	case disk.NoDescriptor(cause):
		return wire.Trouble_TROUBLE_DESCRIPTORS
	case errors.Is(cause, journal.ErrTimeUnknown):
		return wire.Trouble_TROUBLE_TIME_UNKNOWN
	}
	return wire.Trouble_TROUBLE_DAMAGED
}
