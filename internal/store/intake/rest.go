package intake

import (
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// idle reports whether the host has nothing to land, and nothing is asked of it.
func (s *Session) idle() bool {
	quiet := s.report.Trouble == wire.Trouble_TROUBLE_NONE && s.unlanded() == 0 && s.head.Seq == s.applied.Seq
	return quiet && s.owns() && s.head.State == wire.State_STATE_LIVE && len(s.challenges) == 0
}

// heartbeat is for a host that has had no acknowledgement for a while. Any other message ends its rest.
func (c *Core) heartbeat(s *Session, now clock.Now) {
	if s.idle() {
		c.tellToRest(s, nil, c.term.schedule.Rest(), now)
	} else {
		c.tell(s, nil, now)
	}
}
