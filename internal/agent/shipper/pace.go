package shipper

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A cell pays for each message, so a host ships lazily: once in each pace, which the leader sets. Only a window's end,
// a grant, a seal and a caller who waits go sooner.
//
// A leader that is overloaded gets still fewer messages. While the oldest unacknowledged batch is older than lateAfter,
// the host sends only what cannot wait for the pace. Past BacklogAge it sends no live events at all, so its events become
// backlog, which goes in large blocks and only on the leader's credit.
const lateAfter = time.Second

// pacing is when one connection's messages go. Its times are boot times.
type pacing struct {
	// pace is the gap between live messages, and resting is how much later still heartbeats come, both ways.
	pace, resting time.Duration
	// stride is the period, by the cell clock, to which paced messages keep. It is a multiple of LiveEvery, or zero.
	stride time.Duration
	// cellAhead is the cell clock less the boot-time clock.
	cellAhead time.Duration

	heartbeatAt time.Duration
	pacedUntil  time.Duration // live events wait at least until then; zero before the first message
	liveAt      time.Duration // when the waiting live events go; zero if none wait
	hurriedAt   time.Duration // when they go because they are awaited; zero if none is
	hurried     event.Seq     // the last event that a caller waits for
	plannedLive bool          // the last call of Next asked to be called again by liveAt
	plannedRest time.Duration // the value of resting when Next last said how long to wait
}

func (p *pacing) hearPace(down *wire.Down, now clock.Now) {
	p.pace = min(time.Duration(down.PaceMs)*time.Millisecond, maxPace)
	p.stride = min(time.Duration(down.StrideMs)*time.Millisecond, p.pace).Truncate(LiveEvery)
	p.resting = min(time.Duration(down.RestMs)*time.Millisecond, maxRest).Truncate(max(p.stride, LiveEvery))
	// A delay on the way can only make a reading of the cell clock too low, so higher readings count at once and lower ones slowly.
	ahead := time.Duration(down.CellClock)*time.Microsecond - now.Boot
	p.cellAhead = max(ahead, min(p.cellAhead-(p.cellAhead-ahead)/16, ahead+LiveEvery))
}

// multipleAfter returns the first moment after a boot time at which the cell clock is a multiple of period.
func (p *pacing) multipleAfter(t, period time.Duration) time.Duration {
	return t + period - ((t+p.cellAhead)%period+period)%period
}

func (p *pacing) beatAfter(t time.Duration) time.Duration { return p.multipleAfter(t, LiveEvery) }

func (p *pacing) strideAfter(t time.Duration) time.Duration {
	return p.multipleAfter(t, max(p.stride, LiveEvery))
}

// quiet is the longest gap between this host's messages.
func (p *pacing) quiet() time.Duration { return Heartbeat + p.pace + p.resting }

// Hurry says that a caller waits for the events appended so far to land, so they do not wait for the pace. Call Next afterwards.
func (s *Shipper) Hurry() { s.hurried = s.own.Assigned() }

// WaitsForPace reports that a commit need not be followed by Next, since its events will go with those that already wait for the pace.
func (s *Shipper) WaitsForPace() bool { return s.plannedLive && !s.awaited() && !s.closing.held }

// awaited reports whether somebody waits for the unsent events to land.
func (s *Shipper) awaited() bool {
	return s.hurried > s.sent.Seq || s.own.State().Seal != nil || s.own.AcksLanded()
}

// untilLive returns how long the unsent live events wait. Zero or less means that they go now. beat says that a message is due anyway.
func (s *Shipper) untilLive(beat bool, now clock.Now) time.Duration {
	if s.liveAt == 0 {
		s.liveAt = s.strideAfter(max(now.Boot, s.pacedUntil))
	}
	if s.hurriedAt == 0 && s.awaited() {
		s.hurriedAt = s.beatAfter(now.Boot)
	}
	late := s.lateBy(now)
	switch {
	case late > BacklogAge:
		return s.quiet()
	case s.more, beat && (late <= lateAfter || s.closing.reached):
		return 0
	case s.hurriedAt != 0 && s.pace == 0 && len(s.inFlight) == 0: // in so small a cell, there is no burst to join
		return 0
	case s.hurriedAt != 0:
		return s.hurriedAt - now.Boot
	case late > lateAfter:
		return s.quiet()
	}
	return s.liveAt - now.Boot
}

// lateBy is the age of the oldest unacknowledged live batch, or zero.
func (s *Shipper) lateBy(now clock.Now) time.Duration {
	for _, f := range s.inFlight {
		if f.live > 0 {
			return now.Boot - f.sentAt
		}
	}
	return 0
}

// takeTurn notes a message that is about to be sent, and sets the times of the next. beat says that a heartbeat or a window's end was due.
func (s *Shipper) takeTurn(beat bool, now clock.Now) {
	switch {
	case s.pace == 0:
		s.pacedUntil = now.Boot
	case s.pacedUntil == 0: // hosts that connected together spread over the pace
		s.pacedUntil = now.Boot + s.opt.Jitter(s.pace)
	case beat && now.Boot < s.pacedUntil: // if a window's end moved the turns, they would bunch
		return
	default: // the margin keeps a message that is a little early from counting in the stride before
		s.pacedUntil = now.Boot + s.pace - max(s.stride, LiveEvery) + LiveEvery/4
	}
	s.heartbeatAt = s.strideAfter(max(now.Boot+Heartbeat-LiveEvery, s.pacedUntil))
}
