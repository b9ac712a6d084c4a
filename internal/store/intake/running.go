package intake

import (
	"fmt"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Only a host knows which sandboxes are running on it, so the leader asks when an operator needs to know.

// census is a session's part in that. A question is named by the leader's boot-time clock.
type census struct {
	asked, answered time.Duration
	count           uint32
	names           string
}

func (c *census) take(r *wire.Running) {
	if r != nil {
		c.answered, c.count, c.names = time.Duration(r.Question), r.Count, draft.Clip(strings.Join(r.Names, ", "))
	}
}

// CheckIdle refuses a live producer on whose host sandboxes are running, since their stops could not
// be saved after a fence. It asks the host once for each value of since, and reports whether the
// answer has come. A producer that is not connected cannot be asked, and passes.
func (c *Core) CheckIdle(id event.Producer, since time.Duration, now clock.Now) (settled bool, err error) {
	if c.term == nil {
		return true, errNotLeader
	}
	s := c.term.connection(id, now)
	switch {
	case s == nil:
		return !c.term.young(len(c.applied.Minimum()), now), nil
	case s.applied.State != wire.State_STATE_LIVE:
		return true, nil
	case s.census.asked < since:
		s.census.asked = since
		c.tell(s, nil, now)
		return false, nil
	case s.census.answered < since:
		return false, nil
	case s.census.count == 0:
		return true, nil
	}
	return true, cell.Errorf(cell.Conflict, "%s: stop them first, as a retired host can save no reap and each would be billed to the end of its lease; or add --force",
		s.census.describe(id.Host))
}

func (c *census) describe(host string) string {
	if c.count == 1 {
		return fmt.Sprintf("%s is running 1 sandbox, %s", host, c.names)
	}
	return fmt.Sprintf("%s is running %d sandboxes, such as %s", host, c.count, c.names)
}

// young reports whether the leader is so new, or so lately paused, that a producer may be about to reconnect.
func (t *leaderTerm) young(producers int, now clock.Now) bool {
	return now.Boot-max(t.began, t.woke) < flow.ReconnectTime(producers)
}
