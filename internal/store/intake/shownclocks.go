package intake

import (
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/enrol"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// noteShownClocks stores the wrong clocks in a report. A host repeats them, so they are dropped while they could crowd out hellos.
func (c *Core) noteShownClocks(s *Session, reported []*wire.ShownClock, now clock.Now) {
	if len(reported) == 0 || len(c.term.requests) >= maxRequests/2 {
		return
	}
	host := s.applied.Host
	if _, changed := enrol.MergeShown(c.applied.HostClocks(host).GetShown(), reported); !changed {
		return
	}
	c.submit(request{
		run: func(d *draft.Draft) error {
			enrol.NoteShown(d, host, reported)
			return nil
		},
		done: func(error, clock.Now) {},
	}, now)
}
