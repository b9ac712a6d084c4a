package consensus

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/store/ballot"
)

// This file tells a replica that is short of cores from one that is gone, so that a saturated machine causes no election.

// graceForLeader is how much longer than usual this replica waits before it takes part in an election.
func (c *Core) graceForLeader() time.Duration {
	stalls, livedOn := c.delays.Typical(), time.Duration(0)
	for _, m := range c.roster.Members {
		p := c.peers[m.Addr]
		// Hellos that go on with no heartbeat among them do not come from a stalled loop.
		if p == nil || !p.Leader || p.Term != c.state.Term || (p.at-c.heardLeader).Abs() > peerSilence+ballot.Grace(0, p.Stalls, 0) {
			continue
		}
		stalls = max(stalls, p.Stalls)
		if c.cfg.Pulse != nil {
			livedOn = c.cfg.Pulse(m.Addr) - c.heardLeader
		}
	}
	return ballot.Grace(minElection, stalls, livedOn)
}

// excuseFollowers keeps a leader from stepping down for the silence of followers that are only stalled.
func (c *Core) excuseFollowers() {
	for _, m := range c.members.Members {
		p := c.peers[m.Addr]
		if p == nil || p.id != m.ID {
			continue
		}
		grace := ballot.Grace(minElection, max(c.delays.Typical(), p.Stalls), 0)
		if silence := c.now.Boot - p.at; silence > 2*helloEvery && silence < grace {
			c.step(promptToSend(m.ID, c.state.Term))
		}
	}
}

// graceForWrite is how much of a write's time a shortage of cores may explain. A write waits for a core after each of its system calls.
func (c *Core) graceForWrite() time.Duration { return ballot.Grace(0, c.delays.Typical(), 0) }

func (c *Core) cpuSinceTick() time.Duration {
	if c.cfg.CPU == nil {
		return 0
	}
	before := c.cpuAtTick
	c.cpuAtTick = c.cfg.CPU()
	return c.cpuAtTick - before
}
