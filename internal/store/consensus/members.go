package consensus

import (
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/record"
)

// With fewer voters than safeVoters, the loss of any one stops the cell.
const safeVoters = 3

func (c *Core) learnRoster(m datadir.Membership) {
	if m.Index > c.roster.Index || len(c.roster.Members) == 0 {
		c.roster, c.helloTimer = m, 0
	}
}

func (c *Core) removed() bool {
	_, ok := c.roster.ByID(c.state.ID)
	return !ok && c.roster.Index > c.state.Joined
}

// provenCommit is the last change of members that the disk shows to be committed.
func (c *Core) provenCommit() uint64 {
	held := []uint64{0, 0}
	if c.holds(c.state.Changed) {
		held = []uint64{c.state.Changed.Index, c.state.Changed.Index}
	}
	for _, at := range c.state.Changing {
		if c.holds(at) {
			held = append(held, at.Index)
		}
	}
	slices.Sort(held)
	return held[len(held)-2]
}

func (c *Core) applyChange(e *pb.Entry) {
	if s := &c.state; e.GetIndex() > s.Changed.Index {
		s.Changed, c.dirty = c.applied, true
		s.Changing = slices.DeleteFunc(slices.Clone(s.Changing), func(at datadir.Position) bool { return at.Index <= s.Changed.Index })
	}
	if e.GetIndex() <= c.members.Index {
		return
	}
	next := c.members.After(e.GetIndex(), e.Data, func(change *pb.ConfChangeV2) *pb.ConfState { return c.raft.ApplyConfChange(change) })
	c.members, c.upkeep.Checkpoints.Timer = next, 0
	c.learnRoster(next)
	c.cfg.Log.Info("members changed", "index", next.Index, "replicas", next.Addrs(), "voters", len(next.Voters), "copying", len(next.Learners))
}

func single(kind pb.ConfChangeType, id uint64) *pb.ConfChangeSingle {
	return &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(id)}
}

// mayChangeMembers reports whether this replica leads, and no change of members is under way.
func (c *Core) mayChangeMembers() bool {
	return c.mayPropose() && c.applied.Index >= c.changeIndex && len(c.members.Outgoing) == 0
}

// changeMembers proposes a change, unless another is under way. Callers try again until they see its effect.
func (c *Core) changeMembers(n datadir.ChangeNote, changes ...*pb.ConfChangeSingle) {
	if !c.mayChangeMembers() {
		return
	}
	if len(changes) == 0 { // no changes at all would mean "leave the joint configuration"
		changes = append(changes, single(pb.ConfChangeUpdateNode, c.state.ID))
	}
	if c.raft.ProposeConfChange(&pb.ConfChangeV2{Changes: changes, Context: record.JSON(n)}) == nil {
		c.changeIndex = c.last.Index + 1
	}
	c.drain()
}

// tendMembers takes in the empty replicas at the cell's addresses, and makes them voters once
// they have copied the log. The voter that an empty replica replaces is dropped first. It can
// acknowledge nothing more, and while it is a voter, every restart gate waits for its report.
func (c *Core) tendMembers() {
	if c.markTimer.Due(c.now, time.Second) {
		c.recent, c.mark = c.mark, c.applied.Index
	}
	for _, addr := range c.members.Addrs() {
		p := c.peers[addr]
		if !c.leading || p == nil || !p.current || c.now.Boot-p.at > peerSilence {
			continue
		}
		_, isMember := c.members.ByID(p.id)
		learner, copying := c.members.At(addr, c.members.Learners)
		voter, voting := c.members.At(addr, c.members.Voters)
		switch {
		case voting && voter.ID != p.id && (p.blank && !isMember || copying && learner.ID == p.id):
			c.changeMembers(datadir.ChangeNote{Invite: addr}, single(pb.ConfChangeRemoveNode, voter.ID))
		case copying && learner.ID != p.id && p.blank != isMember: // the learner's disk is gone
			c.changeMembers(datadir.ChangeNote{Invite: addr}, single(pb.ConfChangeRemoveNode, learner.ID))
		case p.blank && !isMember:
			c.changeMembers(datadir.ChangeNote{Add: datadir.Member{ID: p.id, Addr: addr}}, single(pb.ConfChangeAddLearnerNode, p.id))
		case c.members.IsSpare(addr) || c.members.StandIn(addr) != "": // it gets a vote only by a swap
		case copying && learner.ID == p.id && p.Settled && c.progressOf(p.id).Match >= c.recent:
			c.changeMembers(datadir.ChangeNote{}, single(pb.ConfChangeAddNode, p.id))
		}
	}
}

func (c *Core) notLeader() error {
	return cell.Errorf(cell.Unavailable, "replica %s does not lead", c.cfg.Addr)
}

// Add moves towards having an ordinary voter at addr, which may be a spare's. Call it on the leader until it is not Unavailable.
func (c *Core) Add(addr string) error {
	if err := c.checkAddition(addr); err != nil {
		return err
	}
	if !slices.Contains(c.members.Addrs(), addr) {
		return c.invite(datadir.ChangeNote{Invite: addr})
	}
	_, copying := c.members.At(addr, c.members.Learners)
	switch r := c.describe(addr); {
	case r.Spare && (r.Votes || r.Ready && !r.Lags):
		c.changeMembers(datadir.ChangeNote{Spare: datadir.Spare{Addr: addr}}, single(pb.ConfChangeAddNode, c.memberAt(addr).ID))
		return cell.Errorf(cell.Unavailable, "the spare %s is becoming an ordinary voter", addr)
	case r.Votes && r.Up && !copying:
		return nil
	}
	return c.stillAdding(addr)
}

func (c *Core) checkAddition(addr string) error {
	if !c.leading {
		return c.notLeader()
	}
	if stated := c.refusedLevels[addr]; stated != 0 {
		return CheckLevel(addr, stated, c.cellLevel())
	}
	return nil
}

// invite makes a new address one of the cell's, so that tendMembers takes in the empty replica there.
func (c *Core) invite(n datadir.ChangeNote) error {
	if len(c.members.Addrs()) >= datadir.MaxVoters {
		return cell.Errorf(cell.Conflict, "a cell has at most %d replicas", datadir.MaxVoters)
	}
	c.changeMembers(n)
	return c.stillAdding(n.Invite)
}

// stillAdding says how far the replica at one of the cell's addresses has got.
func (c *Core) stillAdding(addr string) error {
	if learner, ok := c.members.At(addr, c.members.Learners); ok {
		return cell.Errorf(cell.Unavailable, "%s has copied the log up to entry %d of %d", addr, c.copiedBy(learner), c.last.Index)
	}
	return cell.Errorf(cell.Unavailable, "waiting for an empty replica at %s", addr)
}

// copiedBy is the last entry that a learner has.
func (c *Core) copiedBy(learner datadir.Member) uint64 {
	if p := c.heard(learner); p != nil {
		return p.Last.Index
	}
	return c.progressOf(learner.ID).Match
}

// Remove moves towards having no replica at addr. Call it on the leader until it is not Unavailable.
// Only with force does it leave too few voters to outlive the loss of one.
func (c *Core) Remove(addr string, force bool) error {
	if !c.leading {
		return c.notLeader()
	}
	switch all := c.members.Addrs(); {
	case slices.Contains(all, addr):
	case slices.Contains(c.members.Removed, addr):
		return nil
	default:
		return cell.Errorf(cell.NotFound, "the cell has no replica %.300q: name it as it is advertised, which is one of %s", addr, strings.Join(all, ", "))
	}
	var changes []*pb.ConfChangeSingle
	voters, up := 0, 0
	for _, m := range c.members.Members {
		if m.Addr == addr {
			changes = append(changes, single(pb.ConfChangeRemoveNode, m.ID))
		} else if c.members.Votes(m.ID) {
			voters++
			if m.ID == c.state.ID || c.heard(m).able() {
				up++
			}
		}
	}
	if up <= voters/2 {
		return cell.Errorf(cell.Conflict, "without %s the cell would have %d voting replicas with %d up and able to write, which is no majority", addr, voters, up)
	}
	spare, isSpare := c.members.SpareAt(addr)
	idle := isSpare && spare.StandsInFor == ""
	if len(changes) > 0 && !idle && voters < safeVoters && !force {
		return cell.Errorf(cell.Conflict, "without %s the cell would have %d of the %d voting replicas that it needs to outlive the loss of one: add another first, or give --force", addr, voters, safeVoters)
	}
	if addr != c.cfg.Addr {
		c.changeMembers(datadir.ChangeNote{Dismiss: addr}, changes...)
	} else if to, p := c.successor(anyPeer); p != nil {
		c.handOver(to, "being removed")
	}
	return cell.Errorf(cell.Unavailable, "%s is being removed", addr)
}

// established reports whether this replica is a spare, or is a voter and no longer just half way to being one.
// Until a swap has ended, the cell needs a majority of the old voters too.
func (c *Core) established() bool {
	m := c.members
	return m.IsSpare(c.cfg.Addr) || slices.Contains(m.Voters, c.state.ID) && (len(m.Outgoing) == 0 || slices.Contains(m.Outgoing, c.state.ID))
}
