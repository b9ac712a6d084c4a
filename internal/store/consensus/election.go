package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/ballot"
	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/raftlog"
)

const (
	minElection = 400 * time.Millisecond // the first follower campaigns after this much silence
	// After this much silence a follower grants votes. It is a little less than minElection, so
	// that the first to campaign is not refused.
	leaderLease = minElection - 2*TickEvery
	// Each follower campaigns this long after the one before it.
	campaignTurn = 150 * time.Millisecond
	// A gap this long between ticks was our own pause, so silence during it proves nothing.
	ownPause = 150 * time.Millisecond
)

// election is who leads. The Core times campaigns itself, and ticks Raft only as leader. That lets the
// restart gate forbid campaigns, and lets the timeouts come from Config.Rand.
type election struct {
	// leader is the id of the leader, or raft.None. It last changed at ledAt.
	leader uint64
	ledAt  time.Duration
	// isLeader is true while Raft takes this replica for the leader. leading is true from App.Lead to App.Follow, which is
	// only once the replica has also applied every entry of earlier terms.
	isLeader, leading bool

	// lastTick is when the election was last ticked, and heardLeader is when a leader was last heard.
	lastTick, heardLeader time.Duration
	// campaignAt is when this replica will campaign if it is the first in turn, unless it hears a leader first.
	campaignAt time.Duration
	// raftTickAt is when a leader's Raft is next ticked.
	raftTickAt time.Duration
	// delays is how late the recent ticks have been.
	delays ballot.Delays
	// cpuAtTick is what Config.CPU gave at the last tick.
	cpuAtTick time.Duration
	// wokeAt is when the last long pause of this process ended.
	wokeAt time.Duration
	// handOverWait is when a leader may next try to hand over.
	handOverWait chore.Timer
	// handedOver is a leader's request that this replica take over, until the request has been acted on or dropped.
	handedOver *pb.Message
	// stopping is true once Stop has been called. It outlasts a restart of Raft.
	stopping bool
	// owesVote is true if the replica led when it was asked to stop, so that its successor may need its vote.
	owesVote bool
	lost     loss
}

func (c *Core) resetElection() {
	c.heardLeader, c.lost.conferring = c.now.Boot, false
	c.putOffCampaign()
}

func (c *Core) putOffCampaign() {
	least := c.stretch(minElection)
	spread := least
	if c.leader != raft.None { // the followers take turns, so only a campaign that has failed needs chance to part them
		spread = TickEvery
	}
	c.campaignAt = c.now.Boot + least + time.Duration(c.cfg.Rand.Int64N(int64(spread)))
	if c.outpaced() { // it would only hand over again, which is a second election
		c.campaignAt += least
	}
}

// turnHasCome reports whether the voters that should campaign before this one have had their time.
func (c *Core) turnHasCome() bool {
	if c.now.Boot < c.campaignAt {
		return false
	}
	var others []ballot.Voter
	for _, m := range c.roster.Members {
		if p := c.heard(m); p != nil && !p.Leader && c.roster.Votes(m.ID) {
			others = append(others, ballot.Voter{ID: m.ID, Last: p.Last, Hosts: p.Hosts, Fit: p.Fit, Reluctant: p.Reluctant})
		}
	}
	self := ballot.Voter{ID: c.state.ID, Last: c.last, Hosts: c.hosts(), Fit: true, Reluctant: c.reluctant()}
	place := ballot.Place(self, others, len(c.roster.Voters))
	grace := c.graceForLeader()
	turn := c.stretch(campaignTurn) + grace/4
	if c.lost.conferring {
		grace = 0
	}
	return c.now.Boot >= c.campaignAt+grace+time.Duration(place)*turn
}

func (c *Core) hosts() int64 {
	if c.cfg.Hosts == nil {
		return 0
	}
	return c.cfg.Hosts()
}

// reluctant reports whether this replica would soon give the lead up.
func (c *Core) reluctant() bool {
	return c.outpaced() || c.links.ownLoss || c.links.judge.Resting(c.now.Boot)
}

func (c *Core) observe(soft *raft.SoftState) {
	changed := soft.Lead != c.leader
	c.leader, c.isLeader = soft.Lead, soft.RaftState == raft.StateLeader
	if !changed {
		return
	}
	c.cfg.Log.Info("leader changed", "leader", c.addrOf(c.leader), "term", c.state.Term)
	c.ledAt, c.barriers.retry, c.helloTimer = c.now.Boot, 0, 0
	switch {
	case c.leading:
		c.abdicate()
	case !c.isLeader:
		c.app.Follow(c.addrOf(c.leader), c.now)
	}
}

func (c *Core) abdicate() {
	if c.leading {
		c.leading, c.proposed, c.proposedBytes = false, nil, 0
		c.resetElection()
		c.app.Follow("", c.now)
	}
}

func (c *Core) onRaft(in *peermsg.Message) {
	m := in.Raft
	if c.raft == nil || c.gate != nil || m.GetTo() != c.state.ID || m.GetFrom() != in.ID || ledIn(c.peers[in.From].LeftTerm, m) || c.isFromLostLeader(in) {
		return
	}
	current := m.GetTerm() >= c.state.Term
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		if !c.state.Fence.Admits(m.GetTerm(), datadir.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
			return
		}
		vote, term := c.state.Vote, c.state.Term
		c.step(m)
		c.drain()
		if c.state.Vote == m.GetFrom() && (vote != c.state.Vote || term != c.state.Term) {
			c.resetElection()
		}
		return
	case pb.MsgTimeoutNow:
		c.handedOver = m
		return
	case pb.MsgHeartbeat:
		if current && m.GetCommit() > c.last.Index {
			// The leader counts entries that are not here. Only a new term resets its count.
			c.raiseTerm(m.GetTerm() + 1)
			return
		}
	case pb.MsgApp:
		if c.congested() || len(m.Entries) > 0 && c.refusesForBudget(raftlog.DataBytes(m.Entries)) {
			return
		}
	case pb.MsgReadIndex:
		if !c.leading { // see tendBarriers
			return
		}
	case pb.MsgVoteResp:
		if c.waitsForSave(m) {
			c.queued.replies = append(c.queued.replies, m)
			return
		}
	case pb.MsgHeartbeatResp:
		c.peers[in.From].answeredAt = c.now.Boot
	case pb.MsgAppResp, pb.MsgPreVoteResp, pb.MsgReadIndexResp:
	default:
		return
	}
	if current && (m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgApp) {
		c.resetElection()
	}
	c.step(m)
	c.drain()
}

// raiseTerm leaves every term before the given one. A leader steps down.
func (c *Core) raiseTerm(term uint64) {
	switch {
	case term <= c.state.Term:
	case c.raft == nil:
		c.state.Term, c.state.Vote, c.dirty = term, raft.None, true
	default:
		c.step(enterTerm(term))
		c.drain()
	}
}

// fit reports whether this replica could lead. One whose log lacks a change of members that a peer
// has told of would count the votes of the wrong replicas.
func (c *Core) fit() bool {
	return c.raft != nil && c.gate == nil && !c.stopping && !c.removed() && c.writeErr == nil && c.members.Votes(c.state.ID) &&
		c.applied.Index >= c.restored.Index && c.last.Index >= c.roster.Index && c.state.Fence.Admits(c.state.Term+1, c.last) && !c.blockedByDamage()
}

// mayCampaign also waits for committed entries to be applied, as Raft would read them to look for changes of members.
func (c *Core) mayCampaign() bool { return c.fit() && c.applied.Index >= c.commit }

// woke is when the last pause ended that was long enough to pass for another's silence. Input may come before the first tick.
func (c *Core) woke() time.Duration {
	if c.now.Boot-c.lastTick > peerSilence {
		return c.now.Boot
	}
	return c.wokeAt
}

func (c *Core) tickElection() {
	gap := c.now.Boot - c.lastTick
	if c.lastTick > 0 {
		c.delays.Note(ballot.Weigh(gap-TickEvery, c.cpuSinceTick()), c.now.Boot)
	}
	c.wokeAt, c.lastTick = c.woke(), c.now.Boot
	// A pause on either side makes peers seem far away for a moment. No timer outlasts that.
	c.campaignAt = min(c.campaignAt, c.now.Boot+3*c.stretch(minElection))
	c.raftTickAt = min(c.raftTickAt, c.now.Boot+c.stretch(TickEvery))
	c.considerResigning(gap > ownPause)
	if c.isLeader {
		c.tickLeader()
		c.considerHandOver()
		return
	}
	grace := c.graceForLeader()
	if gap > ownPause+grace { // the grace already allows for shorter pauses, which may never stop coming
		c.heardLeader = max(c.heardLeader, c.now.Boot-leaderLease+ownPause)
		c.campaignAt = max(c.campaignAt, c.now.Boot+ownPause)
	}
	if c.leader != raft.None && c.now.Boot-c.heardLeader >= c.stretch(leaderLease)+grace {
		c.step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
	}
	if c.leader == raft.None && c.electionAwaitsDisks() {
		c.awaitDisks()
	}
	if c.turnHasCome() && c.mayCampaign() && !c.benched() && !c.givesWay() {
		c.resetElection()
		_ = c.raft.Campaign() // never fails
	}
}

// tickLeader passes a tick on to Raft, or skips it if the followers are far away. Raft counts
// ticks to send heartbeats, and to step down when too few are answered.
func (c *Core) tickLeader() {
	if c.now.Boot < c.raftTickAt {
		return
	}
	c.raftTickAt = c.now.Boot + c.stretch(TickEvery) - TickEvery
	c.excuseFollowers()
	c.raft.Tick()
	c.drain()
}

func (c *Core) acceptHandOver() {
	if m := c.handedOver; m != nil && (m.GetTerm() != c.state.Term || !c.fit()) {
		c.handedOver = nil
	} else if m != nil && c.mayCampaign() {
		c.handedOver = nil
		c.resetElection()
		c.step(m)
	}
}

func (c *Core) handOver(to datadir.Member, why string) {
	if c.raft.BasicStatus().LeadTransferee == raft.None {
		c.cfg.Log.Info("handing over the lead", "to", to.Addr, "because", why)
		c.raft.TransferLeader(to.ID)
	}
}

// Stop prepares for the end of the process: the replica campaigns no more, and hands over if it
// leads. Call it until it reports that there is nothing left to wait for.
func (c *Core) Stop() (ready bool) {
	if !c.stopping {
		c.stopping, c.owesVote = true, c.isLeader
		c.considerHandOver()
	}
	if c.isLeader {
		_, p := c.successor(anyPeer)
		return p == nil
	}
	return !c.owesVote || c.leader != raft.None
}
