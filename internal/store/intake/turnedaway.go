package intake

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// agentOf returns the host whose agent sent a hello, which is none for an adopter.
func agentOf(hello *wire.Hello) string {
	if hello.GetFence() {
		return ""
	}
	return hello.GetHost()
}

// TurnedAway takes a refusal that was sent before any session. The hello may be nil.
func (c *Core) TurnedAway(hello *wire.Hello, r *wire.Refusal, now clock.Now) {
	c.noteRefusal(agentOf(hello), r, now.Boot)
	if c.term == nil {
		return
	}
	c.term.heardHello(hello, nil, now)
	if r.Kind == wire.RefusalKind_REFUSAL_BUSY {
		c.term.overloaded(now)
	}
}

// noteRefusal remembers that a host was turned away, if the ledger has that host.
func (c *Core) noteRefusal(host string, r *wire.Refusal, heardAt time.Duration) {
	if c.term != nil && len(c.applied.Epochs(host)) > 0 {
		c.term.refusals.Note(host, r.Kind, draft.Clip(r.Message), heardAt)
	}
}
