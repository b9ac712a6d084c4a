package shipper

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A host keeps an idle connection to each replica but the one that it ships through. An idle connection takes
// the next hello with no handshake, and meanwhile carries copies of backlog if the leader asks.
// A host that cannot reach the leader asks a follower to carry its connection.
const (
	// Missing idle connections are dialled once in dialIdleEvery, and dialIdlePerHost more for each host of the cell.
	// So their handshakes take a replica about a core and a half at most.
	dialIdleEvery, dialIdlePerHost = time.Second, 600 * time.Microsecond
	carryAfterDial                 = 4 // times the patience with a dial; an election would have ended by then
)

var errLeaderInReach = fmt.Errorf("the leader can be reached again: %w", ErrReconnect)

// paths is what a shipper knows of the ways to its cell, beside the present connection.
type paths struct {
	rumour rumour

	// Of the present connection.
	carriedTo  string // the leader, if a follower carries it
	inReach    bool   // an idle connection has since been opened to that leader
	members    []string
	copyTo     []string
	dialIdleAt time.Duration
}

// deafness is about a path to the leader that passes hellos and loses batches, as one with a wrong MTU does.
type deafness struct {
	before       bool          // a connection has ended for that, and no batch has gone that way since
	carriedUntil time.Duration // until then, a handshake with the leader does not show that the path is mended
}

const carriedWhenDeaf = time.Minute

var (
	errBatchUnheard = fmt.Errorf("the leader has not heard this connection since its last batch: %w", ErrReconnect)
	errLeaderDeaf   = errors.New("the leader hears this host's hellos and not its batches, as on a path with a wrong MTU")
	errCarrierDeaf  = errors.New("this host's batches do not reach the leader through the follower that carries them")
)

// checkHeard ends a connection on which the leader has missed a batch. If the next fares no better, a follower is asked to carry.
// A follower may share the bad path, so one that loses a batch is left for the next.
func (s *Shipper) checkHeard(down *wire.Down, now time.Duration) error {
	if !down.Unheard || len(s.members) < 2 {
		return nil
	}
	waiting := slices.IndexFunc(s.inFlight, func(f flight) bool { return f.end.Seq > position(down.Standing).Seq })
	switch {
	case waiting < 0, down.Refusal == nil && now-s.inFlight[waiting].sentAt < 3*BaseSilence+s.patience.allowance(): // the host may have been paused
		return nil
	case s.carriedTo != "":
		return errCarrierDeaf
	case s.deafness.before:
		return errLeaderDeaf
	}
	s.deafness.before = true
	return errBatchUnheard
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
	return heard.missed && heard.leader != r.current && r.fresh(now) && (heard.last-heard.first >= r.carryAfter() || now < r.deafness.carriedUntil)
}

// hearPaths takes each message from the store.
func (r *route) hearPaths(down *wire.Down, now time.Duration) {
	if down.Hosts > 0 {
		r.hosts = int(down.Hosts)
	}
	if down.CarriedTo != "" {
		r.carriedTo = down.CarriedTo
	}
	if down.Welcome != nil {
		r.members = down.Welcome.Replicas
		r.dialIdleAt = now + r.jitter(r.dialIdlePeriod())
		r.welcomedIn(down.Term)
	}
	if len(down.Replicas) > 0 {
		r.members = down.Replicas
	}
	if len(r.copyTo) == 0 && len(down.CopyTo) > 0 {
		r.dialIdleAt = now
	}
	r.copyTo = down.CopyTo
}

func (r *route) dialIdlePeriod() time.Duration {
	return dialIdleEvery + time.Duration(r.hosts)*dialIdlePerHost
}

// endPaths ends an attempt or a connection.
func (r *route) endPaths(cause error, got reply, welcomed bool, now time.Duration) {
	heard := r.rumour
	switch {
	case errors.Is(cause, errLeaderInReach):
		r.current, heard = r.carriedTo, rumour{}
	case errors.Is(cause, errLeaderDeaf):
		heard = rumour{leader: r.current, first: now, last: now, missed: true}
		r.deafness.carriedUntil = now + carriedWhenDeaf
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

// IdleWanted returns, now and then, the replicas to which the host should have an idle connection. The driver
// dials those that it lacks, and closes its others.
func (r *route) IdleWanted(now clock.Now) (addrs []string, due bool) {
	if r.members == nil || now.Boot < r.dialIdleAt {
		return nil, false
	}
	r.dialIdleAt = now.Boot + r.dialIdlePeriod()/2 + r.jitter(r.dialIdlePeriod())
	return slices.DeleteFunc(slices.Clone(r.members), func(addr string) bool { return addr == r.current }), true
}

// IdleOpened takes the news that a replica has completed a handshake.
func (r *route) IdleOpened(addr string) { r.inReach = r.inReach || addr == r.carriedTo }

// LeavesIdle reports whether a message that ends an attempt leaves its connection fit to be an idle connection.
func (r *route) LeavesIdle(down *wire.Down) bool {
	return down.GetRefusal().GetKind() == wire.RefusalKind_REFUSAL_NOT_LEADER && r.members == nil && r.carriedTo == ""
}

// Copy offers a message's block to the idle connections that the leader has named, and notes in the message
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
