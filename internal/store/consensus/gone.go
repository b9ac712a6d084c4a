package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// This file spares the followers of a leader whose process has ended the wait for its silence. It changes only timing: a replica
// that is wrong wins no pre-vote while the others hear the leader, and follows again after minElection.

// conferFor lets the other followers find the same, and say where their logs end.
const conferFor = 2 * TickEvery

// loss is what a follower knows of a leader that is gone.
type loss struct {
	// Raft's messages from that leader's run, which may still be on their way, are dropped until deafUntil.
	run       uint64
	deafUntil time.Duration
	// conferring is true until an election has begun, or a leader has been heard.
	conferring bool
}

// Gone says that a connection to addr has closed, and that nothing listens there now.
func (c *Core) Gone(addr string, now clock.Now) {
	c.now = now
	p := c.peers[addr]
	if c.raft == nil || c.isLeader || c.leader == raft.None || p == nil || p.id != c.leader {
		return
	}
	c.lost = loss{run: p.run, deafUntil: now.Boot + c.stretch(minElection), conferring: true}
	c.campaignAt = now.Boot + c.stretch(conferFor)
	c.step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
	c.drain()
	c.greetAll()
}

func (c *Core) isFromLostLeader(m *peermsg.Message) bool {
	return m.Run == c.lost.run && c.now.Boot < c.lost.deafUntil
}

// awaitDisks puts off this replica's campaign. The last writes of a leader that is gone are no election's, and soon end.
func (c *Core) awaitDisks() {
	if c.lost.conferring {
		c.campaignAt, c.helloTimer = max(c.campaignAt, c.now.Boot+TickEvery), 0
	} else {
		c.putOffCampaign()
	}
}
