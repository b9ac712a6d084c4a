package flow

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// A host that has been told nothing for heartbeatAfter, plus its pace and rest, is sent a heartbeat.
	heartbeatAfter = 140 * time.Millisecond
	// A host that waits for its welcome is sent an empty message once in reassureEvery. That is well within the
	// host's patience, so the host waits for as long as the replicas' disks take.
	reassureEvery = 500 * time.Millisecond
	// SilentAfter is how long a session may be silent, beyond its rest, and still count as connected.
	SilentAfter = 2 * time.Second
)

// Pulse is the timing of one session's messages. All of its times are boot times.
type Pulse struct {
	// heardAt is when the host was last heard, and toldAt is when it was last sent a message.
	heardAt, toldAt time.Duration
	// pace and rest are what the host was last told.
	pace, rest time.Duration
	// excused is the longest rest that the host can have been keeping to since it was last heard.
	excused time.Duration
	// slowUntil is when the host stops counting as being on a slow link.
	slowUntil time.Duration
}

// NewPulse returns the Pulse of a session whose hello has just come.
func NewPulse(now clock.Now) Pulse { return Pulse{heardAt: now.Boot, toldAt: now.Boot} }

// Heard notes a whole message from the host.
func (p *Pulse) Heard(now clock.Now) { p.heardAt, p.excused = now.Boot, p.rest }

// Arriving notes some bytes of a message that is slow to arrive whole.
func (p *Pulse) Arriving(now clock.Now) { p.heardAt, p.slowUntil = now.Boot, now.Boot+SilentAfter }

// Told notes a message to the host, which gave the host this pace and rest.
func (p *Pulse) Told(pace, rest time.Duration, now clock.Now) {
	p.toldAt, p.pace, p.rest = now.Boot, pace, rest
	p.excused = max(p.excused, rest)
}

// Reassure reports whether a host that waits for its welcome is due an empty message. If so, the caller must send one.
func (p *Pulse) Reassure(now clock.Now) bool {
	if now.Boot-p.toldAt < reassureEvery {
		return false
	}
	p.toldAt = now.Boot
	return true
}

// ReassureAt is when Reassure will next be true.
func (p *Pulse) ReassureAt() time.Duration { return p.toldAt + reassureEvery }

// Resting reports whether the last message let the host rest.
func (p *Pulse) Resting() bool { return p.rest > 0 }

// HeartbeatAt is when the next heartbeat is due. A host's rest is cut short once the host is no longer idle.
func (p *Pulse) HeartbeatAt(idle bool) time.Duration {
	at := p.toldAt + heartbeatAfter + p.pace
	if idle {
		at += p.rest
	}
	return at
}

// HeardAt is when the host was last heard.
func (p *Pulse) HeardAt() time.Duration { return p.heardAt }

// SilentAt is when the session stops counting as connected, unless the host is heard before then.
func (p *Pulse) SilentAt() time.Duration { return p.heardAt + SilentAfter + p.excused }

// Excused is the longest rest that the host can have been keeping to since it was last heard.
func (p *Pulse) Excused() time.Duration { return p.excused }

// SlowLink reports whether a message from the host was lately slow to arrive.
func (p *Pulse) SlowLink(now clock.Now) bool { return now.Boot < p.slowUntil }
