// Package ballot times a cell's elections: how long replicas wait for a silent leader, and in which order they then campaign.
// It holds no goroutine, clock or socket. Nothing here bears on safety, which Raft and the restart gate keep whatever the timing.
package ballot

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
)

// Voter is what a voter that is up has said of itself.
type Voter struct {
	ID        uint64
	Last      datadir.Position // the end of its log
	Hosts     int64            // the hosts that hold a connection to it, and so need no handshake if it leads
	Fit       bool             // it could lead
	Reluctant bool             // it would soon give the lead up, because of its disk or its links
}

// Place returns how many of the others should campaign before self. All replicas work out the same order from the same
// hellos, so the first can campaign at once with no risk of a split vote. voters counts the cell's voters, up or not.
func Place(self Voter, others []Voter, voters int) int {
	all := append([]Voter{self}, others...)
	most := slices.MaxFunc(all, func(a, b Voter) int { return cmp.Compare(a.Hosts, b.Hosts) }).Hosts
	// The lowest key campaigns first.
	key := func(v Voter) []int64 {
		missing := most - v.Hosts
		if !FarFewer(v.Hosts, most) {
			missing = 0
		}
		return []int64{oneIf(votesFor(v, all) <= voters/2), oneIf(v.Reluctant), missing, int64(v.ID)}
	}
	place := 0
	for _, other := range others {
		if other.Fit && slices.Compare(key(other), key(self)) < 0 {
			place++
		}
	}
	return place
}

// FarFewer compares two counts of hosts. It overlooks a small difference, since hosts come and go, and the replicas must agree.
func FarFewer(hosts, than int64) bool { return than-hosts > than/16 }

// votesFor counts the voters whose logs would let them vote for a candidate.
func votesFor(candidate Voter, all []Voter) (votes int) {
	for _, v := range all {
		if !candidate.Last.Before(v.Last) {
			votes++
		}
	}
	return votes
}

func oneIf(b bool) int64 {
	if b {
		return 1
	}
	return 0
}
