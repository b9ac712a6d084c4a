package intake

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// refusalMemory is how long a refusal shows that its host is up. A refused agent asks again every 2 s.
const refusalMemory = 10 * time.Second

// turnedAway is the last refusal of a host's agent. Such a host has no session, and would pass for dead.
type turnedAway struct {
	why     string
	heardAt time.Duration
}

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
}

// noteRefusal leaves out the kinds that are only a step on the way to a welcome.
func (c *Core) noteRefusal(host string, r *wire.Refusal, heardAt time.Duration) {
	lasts := r.Kind == wire.RefusalKind_REFUSAL_DENIED || r.Kind == wire.RefusalKind_REFUSAL_BAD_BATCH || r.Kind == wire.RefusalKind_REFUSAL_BUSY
	if t := c.term; t != nil && lasts && len(c.applied.Epochs(host)) > 0 && heardAt >= t.turnedAway[host].heardAt {
		t.turnedAway[host] = turnedAway{clip(r.Message), heardAt}
	}
}

// refusalOf returns why a host's agent has lately been turned away, if it has.
func (t *leaderTerm) refusalOf(host string, now clock.Now) (why string, ok bool) {
	last, ok := t.turnedAway[host]
	return last.why, ok && now.Boot-last.heardAt < refusalMemory
}

// lapseOf returns when a host's certificate expired, if it is being turned away for that.
func (c *Core) lapseOf(host string) (time.Time, bool) {
	if c.cfg.Lapsed == nil {
		return time.Time{}, false
	}
	return c.cfg.Lapsed(host)
}

// superseded reports whether the host of p has since enrolled a journal, so that its agent does not run p.
func (c *Core) superseded(p *ledger.Producer) bool {
	return slices.ContainsFunc(c.applied.Epochs(p.Host), func(e *ledger.Producer) bool { return e.Epoch > p.Epoch && !isDebt(e) })
}

// hostIsUp reports whether an agent of the host is in touch, whatever its epoch and whatever it is told.
func (c *Core) hostIsUp(host string, now clock.Now) bool {
	t := c.term
	for _, p := range c.applied.Epochs(host) {
		if at := t.presence[p.Producer]; at != nil && slices.ContainsFunc(at.sessions, func(s *Session) bool { return s.agentOf != "" && !s.silent(now) }) {
			return true
		}
	}
	_, refused := t.refusalOf(host, now)
	_, lapsed := c.lapseOf(host)
	return refused || lapsed || slices.ContainsFunc(t.greetings[host], func(s *Session) bool { return s.agentOf != "" })
}
