package intake

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A look at every host's clock is needed only while the time is unproven or challenged. Such looks are this far apart for each producer.
const clockPollEach = 50 * time.Microsecond

// tick does what is due by the time. It visits only the sessions whose alarms ring.
func (c *Core) tick(roundTrip time.Duration, now clock.Now) {
	t := c.term
	if !t.schedule.Due(now) {
		return
	}
	t.schedule.Tick(flow.Cell{
		Producers: c.crowd(), RoundTrip: roundTrip, Clock: t.cellClock, Window: c.id.Window,
		Watermark: c.applied.Watermark(), Published: c.id.Published,
	}, now)
	t.doubtingCopy = ""
	for _, s := range t.alarms.Ring(now.Boot) {
		c.visit(s, now)
	}
	if now.Boot-t.clocksPolledAt >= time.Duration(len(c.applied.Minimum()))*clockPollEach {
		t.clocksPolledAt = now.Boot
		t.clocks.Poll(t.hostClocks)
		t.clocks.RollCall(t.allHeardAt, now)
	}
	t.backlog.Tick(t.room == ample, t.queuedBytes, now)
}

// crowd is the number of producers for which the hosts are paced.
func (c *Core) crowd() int { return len(c.applied.Minimum()) + c.cfg.MoreHosts }

// visit does what is due for one session. A heartbeat also carries landed bounds and fences, which are in no hurry.
func (c *Core) visit(s *Session, now clock.Now) {
	t := c.term
	if s.send == nil {
		return
	}
	if s.applied == nil {
		c.reassure(s, now)
		t.visitBy(s, s.pulse.ReassureAt())
		return
	}
	if now.Boot >= s.heartbeatAt() {
		c.heartbeat(s, now)
	}
	if s.silent(now) {
		c.noteAbsence(s.applied, now)
	}
	if s.doubtsAsCopy() {
		t.doubtingCopy = s.applied.Host
	}
	c.liftBound(s)
	c.watchHoldUp(s, now)
	t.visitBy(s, s.nextVisit(now))
	c.remindOfRivals(s, now)
	c.breakJam(s)
}

func (t *leaderTerm) visitBy(s *Session, at time.Duration) { t.alarms.Set(s, &s.alarm, at) }

func (s *Session) heartbeatAt() time.Duration {
	return s.pulse.HeartbeatAt(s.pulse.Resting() && s.idle())
}

// nextVisit is when a welcomed session next needs a visit. A session in some unusual state gets one at every tick.
func (s *Session) nextVisit(now clock.Now) time.Duration {
	switch {
	case s.isDeferred, s.rivalled, s.doubtsAsCopy(), s.presence.holdUp != holdUp{}:
		return now.Boot
	case s.silent(now):
		return s.heartbeatAt()
	}
	return min(s.heartbeatAt(), s.pulse.SilentAt())
}
