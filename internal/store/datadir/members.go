package datadir

import (
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/confchange"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

// MaxVoters limits the replicas of a cell, spares included.
const MaxVoters = 7

// Member is a Raft id and its address. A replica with an empty disk has a new id.
type Member struct {
	ID   uint64
	Addr string
}

// Membership is the cell's replicas after the entry Index. Its slices are never changed in place.
type Membership struct {
	Index    uint64
	Members  []Member
	Voters   []uint64
	Outgoing []uint64 `json:",omitempty"` // the voters before a joint change that is under way
	Learners []uint64 `json:",omitempty"`
	Invited  []string `json:",omitempty"` // addresses where an empty replica is to be taken in
	Removed  []string `json:",omitempty"` // the last addresses that an operator took out, so that a removal can be repeated
	// The fields below need level 2.
	Spares  []Spare  `json:",omitempty"`
	Demoted []uint64 `json:",omitempty"` // the outgoing voters that become learners when the joint change ends
}

// ChangeNote is the context of a Raft configuration change.
type ChangeNote struct {
	Add             Member `json:",omitzero"`
	Invite, Dismiss string `json:",omitempty"`
	Spare           Spare  `json:",omitzero"` // a new spare, or one that now stands in for a voter
}

// ConfState is the membership as Raft knows it.
func (m Membership) ConfState() *pb.ConfState {
	return &pb.ConfState{Voters: m.Voters, VotersOutgoing: m.Outgoing, Learners: m.Learners, LearnersNext: m.Demoted, AutoLeave: new(len(m.Outgoing) > 0)}
}

// Votes reports whether an id is a voter, counting the outgoing voters of a joint change.
func (m Membership) Votes(id uint64) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.Outgoing, id)
}

// Find returns the first member that matches.
func (m Membership) Find(match func(Member) bool) (Member, bool) {
	if i := slices.IndexFunc(m.Members, match); i >= 0 {
		return m.Members[i], true
	}
	return Member{}, false
}

// ByID returns the member with an id.
func (m Membership) ByID(id uint64) (Member, bool) {
	return m.Find(func(x Member) bool { return x.ID == id })
}

// At returns the member that has an address and one of the given ids.
func (m Membership) At(addr string, ids []uint64) (Member, bool) {
	return m.Find(func(x Member) bool { return x.Addr == addr && slices.Contains(ids, x.ID) })
}

// Addrs returns the addresses of the members and of the invited replicas, sorted.
func (m Membership) Addrs() []string {
	all := slices.Clone(m.Invited)
	for _, x := range m.Members {
		all = append(all, x.Addr)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// After returns the membership that follows an entry which changes it. apply makes the change in Raft.
func (m Membership) After(index uint64, data []byte, apply func(*pb.ConfChangeV2) *pb.ConfState) Membership {
	var change pb.ConfChangeV2
	var n ChangeNote
	err := proto.Unmarshal(data, &change)
	if err == nil && len(change.Context) > 0 {
		err = json.Unmarshal(change.Context, &n)
	}
	if err != nil {
		panic(fmt.Sprintf("datadir: entry %d is not a change of members: %v", index, err))
	}
	conf := apply(&change)
	next := Membership{Index: index, Voters: conf.Voters, Outgoing: conf.VotersOutgoing, Learners: conf.Learners, Demoted: conf.LearnersNext}
	for _, one := range append(slices.Clone(m.Members), n.Add) {
		if next.Votes(one.ID) || slices.Contains(next.Learners, one.ID) {
			next.Members = append(next.Members, one)
		}
	}
	next.Invited = slices.DeleteFunc(append(slices.Clone(m.Invited), n.Invite), func(addr string) bool {
		_, taken := next.Find(func(one Member) bool { return one.Addr == addr })
		return addr == "" || addr == n.Dismiss || taken
	})
	if next.Removed = m.Removed; n.Dismiss != "" {
		next.Removed = append([]string{n.Dismiss}, next.Removed[:min(len(next.Removed), MaxVoters)]...)
	}
	next.Spares = m.sparesAfter(n, next)
	return next
}

// OtherVoters returns the ids of all voters but self, including the outgoing voters.
func (m Membership) OtherVoters(self uint64) (ids []uint64) {
	for _, x := range m.Members {
		if x.ID != self && m.Votes(x.ID) {
			ids = append(ids, x.ID)
		}
	}
	return ids
}

// Only reports whether self is the only voter.
func (m Membership) Only(self uint64) bool { return slices.Equal(m.Voters, []uint64{self}) }

// Covered reports whether self and the missing voters cannot form a majority by themselves. A lone voter is always
// covered, since it has nobody to ask.
func (m Membership) Covered(self uint64, missing []uint64) bool {
	for _, voters := range [][]uint64{m.Voters, m.Outgoing} {
		unknown := 0
		for _, id := range voters {
			if id == self || slices.Contains(missing, id) {
				unknown++
			}
		}
		if unknown > len(voters)/2 && !slices.Equal(voters, []uint64{self}) {
			return false
		}
	}
	return true
}

// Replay is After for a replica's past, where there is no Raft node to make the change.
func (m Membership) Replay(index uint64, data []byte) Membership {
	return m.After(index, data, m.change)
}

// change does what a Raft node with these members would.
func (m Membership) change(cc *pb.ConfChangeV2) *pb.ConfState {
	changer := confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}
	t := &changer.Tracker
	var err error
	if t.Config, t.Progress, err = confchange.Restore(changer, m.ConfState()); err == nil {
		switch autoLeave, joint := cc.EnterJoint(); {
		case cc.LeaveJoint():
			t.Config, t.Progress, err = changer.LeaveJoint()
		case joint:
			t.Config, t.Progress, err = changer.EnterJoint(autoLeave, cc.Changes...)
		default:
			t.Config, t.Progress, err = changer.Simple(cc.Changes...)
		}
	}
	if err != nil {
		panic("datadir: a committed change does not fit the members: " + err.Error())
	}
	return t.ConfState()
}
