package consensus

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
)

const (
	maxVoters = 7
	// With fewer voters than this, the loss of any one stops the cell.
	safeVoters = 3
)

// member is a Raft id and its address. An empty disk has a new id.
type member struct {
	ID   uint64
	Addr string
}

// membership is the cell's replicas after the entry Index. Its slices are never changed in place.
type membership struct {
	Index    uint64
	Members  []member
	Voters   []uint64
	Outgoing []uint64 `json:",omitempty"` // the voters before a joint change that is under way
	Learners []uint64 `json:",omitempty"`
	Invited  []string `json:",omitempty"` // addresses where an empty replica is to be taken in
	Removed  []string `json:",omitempty"` // the last addresses that an operator took out, so that a removal can be repeated
}

// note is the context of a Raft configuration change.
type note struct {
	Add             member `json:",omitzero"`
	Invite, Dismiss string `json:",omitempty"`
}

func (m membership) confState() *pb.ConfState {
	return &pb.ConfState{Voters: m.Voters, VotersOutgoing: m.Outgoing, Learners: m.Learners, AutoLeave: new(len(m.Outgoing) > 0)}
}

func (m membership) votes(id uint64) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.Outgoing, id)
}

func (m membership) find(match func(member) bool) (member, bool) {
	if i := slices.IndexFunc(m.Members, match); i >= 0 {
		return m.Members[i], true
	}
	return member{}, false
}

func (m membership) byID(id uint64) (member, bool) {
	return m.find(func(x member) bool { return x.ID == id })
}

// at returns the one of ids that has an address.
func (m membership) at(addr string, ids []uint64) (member, bool) {
	return m.find(func(x member) bool { return x.Addr == addr && slices.Contains(ids, x.ID) })
}

// addrs returns the addresses of members and invited replicas, sorted.
func (m membership) addrs() []string {
	all := slices.Clone(m.Invited)
	for _, x := range m.Members {
		all = append(all, x.Addr)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (c *Core) learnRoster(m membership) {
	if m.Index > c.roster.Index || len(c.roster.Members) == 0 {
		c.roster, c.helloTimer = m, 0
	}
}

func (c *Core) removed() bool {
	_, ok := c.roster.byID(c.state.ID)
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
		s.Changing = slices.DeleteFunc(slices.Clone(s.Changing), func(at position) bool { return at.Index <= s.Changed.Index })
	}
	if e.GetIndex() <= c.members.Index {
		return
	}
	next := c.members.after(e.GetIndex(), e.Data, func(change *pb.ConfChangeV2) *pb.ConfState { return c.raft.ApplyConfChange(change) })
	c.members, c.checkpointTimer = next, 0
	c.learnRoster(next)
	c.cfg.Log.Info("members changed", "index", next.Index, "replicas", next.addrs(), "voters", len(next.Voters), "copying", len(next.Learners))
}

// after returns the members that follow an entry which changes them.
func (m membership) after(index uint64, data []byte, apply func(*pb.ConfChangeV2) *pb.ConfState) membership {
	var change pb.ConfChangeV2
	var n note
	err := proto.Unmarshal(data, &change)
	if err == nil && len(change.Context) > 0 {
		err = json.Unmarshal(change.Context, &n)
	}
	if err != nil {
		panic(fmt.Sprintf("consensus: entry %d is not a change of members: %v", index, err))
	}
	conf := apply(&change)
	next := membership{Index: index, Voters: conf.Voters, Outgoing: conf.VotersOutgoing, Learners: conf.Learners}
	for _, one := range append(slices.Clone(m.Members), n.Add) {
		if next.votes(one.ID) || slices.Contains(next.Learners, one.ID) {
			next.Members = append(next.Members, one)
		}
	}
	next.Invited = slices.DeleteFunc(append(slices.Clone(m.Invited), n.Invite), func(addr string) bool {
		_, taken := next.find(func(one member) bool { return one.Addr == addr })
		return addr == "" || addr == n.Dismiss || taken
	})
	if next.Removed = m.Removed; n.Dismiss != "" {
		next.Removed = append([]string{n.Dismiss}, next.Removed[:min(len(next.Removed), maxVoters)]...)
	}
	return next
}

func single(kind pb.ConfChangeType, id uint64) *pb.ConfChangeSingle {
	return &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(id)}
}

// changeMembers proposes a change, unless another is under way. Callers try again until they see its effect.
func (c *Core) changeMembers(n note, changes ...*pb.ConfChangeSingle) {
	if !c.mayPropose() || c.applied.Index < c.changeIndex || len(c.members.Outgoing) > 0 {
		return
	}
	if len(changes) == 0 { // no changes at all would mean "leave the joint configuration"
		changes = append(changes, single(pb.ConfChangeUpdateNode, c.state.ID))
	}
	if c.raft.ProposeConfChange(&pb.ConfChangeV2{Changes: changes, Context: mustJSON(n)}) == nil {
		c.changeIndex = c.last.Index + 1
	}
	c.drain()
}

// tendMembers takes in the empty replicas at the cell's addresses, and makes them voters once
// they have copied the log. The voter that an empty replica replaces is dropped first. It can
// acknowledge nothing more, and while it is a voter, every restart gate waits for its report.
func (c *Core) tendMembers() {
	if c.markTimer.due(c.now, time.Second) {
		c.recent, c.mark = c.mark, c.applied.Index
	}
	for _, addr := range c.members.addrs() {
		p := c.peers[addr]
		if !c.leading || p == nil || !p.current || c.now.Boot-p.at > peerSilence {
			continue
		}
		_, isMember := c.members.byID(p.id)
		learner, copying := c.members.at(addr, c.members.Learners)
		voter, voting := c.members.at(addr, c.members.Voters)
		switch {
		case voting && voter.ID != p.id && (p.blank && !isMember || copying && learner.ID == p.id):
			c.changeMembers(note{Invite: addr}, single(pb.ConfChangeRemoveNode, voter.ID))
		case copying && learner.ID != p.id && p.blank != isMember: // the learner's disk is gone
			c.changeMembers(note{Invite: addr}, single(pb.ConfChangeRemoveNode, learner.ID))
		case p.blank && !isMember:
			c.changeMembers(note{Add: member{p.id, addr}}, single(pb.ConfChangeAddLearnerNode, p.id))
		case copying && learner.ID == p.id && p.Settled && c.progressOf(p.id).Match >= c.recent:
			c.changeMembers(note{}, single(pb.ConfChangeAddNode, p.id))
		}
	}
}

func (c *Core) notLeader() error {
	return cell.Errorf(cell.Unavailable, "replica %s does not lead", c.cfg.Addr)
}

// Add moves towards having a voter at addr. Call it on the leader until it is not Unavailable.
func (c *Core) Add(addr string) error {
	if !c.leading {
		return c.notLeader()
	}
	if stated := c.refusedLevels[addr]; stated != 0 {
		return CheckLevel(addr, stated, c.cellLevel())
	}
	if learner, ok := c.members.at(addr, c.members.Learners); ok {
		return cell.Errorf(cell.Unavailable, "%s has copied the log up to entry %d of %d", addr, c.progressOf(learner.ID).Match, c.last.Index)
	}
	if voter, ok := c.members.at(addr, c.members.Voters); ok && (voter.ID == c.state.ID || c.heard(voter) != nil) {
		return nil
	}
	if all := c.members.addrs(); !slices.Contains(all, addr) {
		if len(all) >= maxVoters {
			return cell.Errorf(cell.Conflict, "a cell has at most %d replicas", maxVoters)
		}
		c.changeMembers(note{Invite: addr})
	}
	return cell.Errorf(cell.Unavailable, "waiting for an empty replica at %s", addr)
}

// Remove moves towards having no replica at addr. Call it on the leader until it is not Unavailable.
// Only with force does it leave too few voters to outlive the loss of one.
func (c *Core) Remove(addr string, force bool) error {
	if !c.leading {
		return c.notLeader()
	}
	switch all := c.members.addrs(); {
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
		} else if c.members.votes(m.ID) {
			voters++
			if m.ID == c.state.ID || c.heard(m).able() {
				up++
			}
		}
	}
	if up <= voters/2 {
		return cell.Errorf(cell.Conflict, "without %s the cell would have %d voting replicas with %d up and able to write, which is no majority", addr, voters, up)
	}
	if len(changes) > 0 && voters < safeVoters && !force {
		return cell.Errorf(cell.Conflict, "without %s the cell would have %d of the %d voting replicas that it needs to outlive the loss of one: add another first, or give --force", addr, voters, safeVoters)
	}
	if addr != c.cfg.Addr {
		c.changeMembers(note{Dismiss: addr}, changes...)
	} else if to, p := c.successor(anyPeer); p != nil {
		c.handOver(to, "being removed")
	}
	return cell.Errorf(cell.Unavailable, "%s is being removed", addr)
}

// established reports whether this replica is a voter, and no longer just half way to being one.
// Until a swap has ended, the cell needs a majority of the old voters too.
func (c *Core) established() bool {
	m := c.members
	return slices.Contains(m.Voters, c.state.ID) && (len(m.Outgoing) == 0 || slices.Contains(m.Outgoing, c.state.ID))
}
