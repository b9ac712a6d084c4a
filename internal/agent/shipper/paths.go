package shipper

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A host keeps a spare connection to each replica but the one that it ships through. A spare takes
// the next hello with no handshake, and meanwhile carries copies of backlog if the leader asks.
// A host that cannot reach the leader asks a follower to carry its connection.
const (
	// Missing spares are dialled about this often. The wait grows with the cell's pace, so that
	// their handshakes never crowd out those of hosts that have no connection at all.
	sparesEvery    = 4 * time.Second
	sparesPerPace  = 40
	carryAfterDial = 4 // times the patience with a dial; an election would have ended by then
)

var errLeaderInReach = fmt.Errorf("the leader can be reached again: %w", ErrReconnect)

// paths is what a shipper knows of the ways to its cell, beside the present connection.
type paths struct {
	rumour rumour

	// Of the present connection.
	carriedTo string // the leader, if a follower carries it
	inReach   bool   // a spare has since been opened to that leader
	members   []string
	copyTo    []string
	sparesAt  time.Duration
}

// rumour is a run of refusals that have all named one leader, with no long silence between them.
type rumour struct {
	leader      string
	first, last time.Duration
	missed      bool // the leader has failed to answer since the first
}

func (r *route) carryAfter() time.Duration { return carryAfterDial * r.dialPatience() }

// fresh is false after an outage of the host's own, which says nothing of the leader.
func (r *route) fresh(now time.Duration) bool {
	round := time.Duration(len(r.roster.Addrs())) * (r.dialPatience() + retryLongest)
	return now-r.rumour.last < round
}

// wantsCarrying reports whether the followers go on naming a leader that does not answer this host.
func (r *route) wantsCarrying(now time.Duration) bool {
	heard := r.rumour
	return heard.missed && heard.leader != r.current && heard.last-heard.first >= r.carryAfter() && r.fresh(now)
}

// hearPaths takes each message from the store.
func (r *route) hearPaths(down *wire.Down, now time.Duration) {
	if down.CarriedTo != "" {
		r.carriedTo = down.CarriedTo
	}
	if down.Welcome != nil {
		r.members = down.Welcome.Replicas
		r.sparesAt = now + r.jitter(sparesPeriod(paceIn(down)))
	}
	if len(down.Replicas) > 0 {
		r.members = down.Replicas
	}
	if len(r.copyTo) == 0 && len(down.CopyTo) > 0 {
		r.sparesAt = now
	}
	r.copyTo = down.CopyTo
}

func sparesPeriod(pace time.Duration) time.Duration { return sparesEvery + sparesPerPace*pace }

// endPaths ends an attempt or a connection.
func (r *route) endPaths(cause error, got reply, welcomed bool, now time.Duration) {
	heard := r.rumour
	switch {
	case errors.Is(cause, errLeaderInReach):
		r.current, heard = r.carriedTo, rumour{}
	case welcomed && r.carriedTo == "":
		heard = rumour{}
	case welcomed: // it is carried again at once
		heard.last = now
	case !got.came:
		heard.missed = heard.missed || r.current == heard.leader
	case got.leader == "": // an empty or removed replica names none
	case got.leader == heard.leader && r.fresh(now):
		heard.last = now
	default:
		heard = rumour{leader: got.leader, first: now, last: now}
	}
	r.paths = paths{rumour: heard}
}

// Spares returns, now and then, the replicas to which the host should have a spare. The driver
// dials those that it lacks, and closes its others.
func (r *route) Spares(now clock.Now) (addrs []string, due bool) {
	if r.members == nil || now.Boot < r.sparesAt {
		return nil, false
	}
	r.sparesAt = now.Boot + sparesPeriod(r.pace)/2 + r.jitter(sparesPeriod(r.pace))
	return slices.DeleteFunc(slices.Clone(r.members), func(addr string) bool { return addr == r.current }), true
}

// SpareOpened takes the news that a replica has completed a handshake.
func (r *route) SpareOpened(addr string) { r.inReach = r.inReach || addr == r.carriedTo }

// LeavesSpare reports whether a message that ends an attempt leaves its connection fit to be a spare.
func (r *route) LeavesSpare(down *wire.Down) bool {
	return down.GetRefusal().GetKind() == wire.RefusalKind_REFUSAL_NOT_LEADER && r.members == nil && r.carriedTo == ""
}

// Copy offers a message's block to the spares that the leader has named, and notes in the message
// which took it. Call it before the message is sent.
func (r *route) Copy(up *wire.Up, offer func(addr string, block []byte) bool) {
	if !up.GetBatch().GetBacklog() {
		return
	}
	for _, addr := range r.copyTo {
		if offer(addr, up.Batch.Block) {
			up.Batch.CopiedTo = append(up.Batch.CopiedTo, addr)
		}
	}
}
