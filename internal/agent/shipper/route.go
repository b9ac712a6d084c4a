package shipper

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
)

const (
	retryFirst   = 20 * time.Millisecond
	retryLast    = 200 * time.Millisecond
	retryLongest = 320 * time.Millisecond // dials are nearly all that a host does while it is cut off and idle
	retryDenied  = 2 * time.Second
	// A replica that did not answer is passed over for this long, even if others name it as leader: they may not yet know that it has failed.
	shunFor = time.Second

	// DialPatience is the least that an attempt waits for its connection.
	DialPatience = 250 * time.Millisecond
	maxHandshake = time.Second

	// Each host beyond uncrowdedHosts makes a replica slower to answer by crowdPerHost when all call at once.
	uncrowdedHosts         = 640
	crowdPerHost, maxCrowd = 60 * time.Microsecond, time.Second
)

// route chooses the replica to try, and when.
type route struct {
	roster  *roster.Roster
	turns   roster.Turns
	jitter  func(time.Duration) time.Duration
	idleTo  func(addr string) bool // as in Options
	current string
	reply   reply // to the present attempt
	hinted  bool  // the present attempt follows a hint
	paths
	announcements
	deafness deafness

	failures   int // attempts since the last welcome
	silent     int // attempts since the last answer
	lastSilent string

	hosts      int                      // in the cell, as a replica last said
	small      bool                     // the cell has welcomed this host, and is not crowded
	handshakes map[string]time.Duration // how long the last with each replica took; it doubles while they fail
	again      time.Duration            // paces deliberate reconnections
}

// reply is what a refusal has said of the way to the leader. It is zero if none came.
type reply struct {
	came   bool
	leader string
	asked  bool // it only answers a hello that asked for the cell
}

func newRoute(opt Options, cell uint64) route {
	r := route{roster: roster.New(roster.Target{Name: opt.Cell, Addrs: opt.Replicas}, cell), turns: roster.Turns{}, jitter: opt.Jitter, idleTo: opt.IdleTo, handshakes: map[string]time.Duration{}}
	if len(opt.Replicas) > 0 {
		r.current = opt.Replicas[0]
	}
	return r
}

// Members returns what Recall needs after a restart, which may be nil.
func (r *route) Members() []byte { return r.roster.Memory() }

// Recall takes what Members gave in an earlier run.
func (r *route) Recall(members []byte) { r.roster.Recall(members) }

// Handshake takes how long a replica that had accepted a connection took to complete it, or to fail.
func (r *route) Handshake(addr string, took time.Duration, failed bool) {
	if failed && took > DialPatience { // the replica had no time for it
		took = max(took, 2*r.handshakes[addr])
	}
	r.handshakes[addr] = min(took, maxHandshake)
}

// Crowd is about how long a replica takes to answer one message from each of so many hosts. It is zero in a small cell.
func Crowd(hosts int) time.Duration {
	return min(time.Duration(max(hosts-uncrowdedHosts, 0))*crowdPerHost, maxCrowd)
}

func (r *route) crowd() time.Duration { return Crowd(r.hosts) }

// slowness tells how crowded the present replica is. In a small cell, a slow one has failed instead.
func (r *route) slowness() time.Duration {
	if r.small {
		return 0
	}
	return r.handshakes[r.current]
}

// dialPatience grows in a crowded cell, where every replica is slow and moving on only adds handshakes.
func (r *route) dialPatience() time.Duration { return DialPatience + 2*max(r.crowd(), r.slowness()) }

// Asks reports whether the addresses must first say which cell they belong to.
func (r *route) Asks() bool { return r.roster.AwaitsName() }

// refusedBy notes who has refused. It returns an error if the refusal is not that of this host's cell.
func (r *route) refusedBy(refusal *wire.Refusal) error {
	r.reply = reply{came: true, asked: r.Asks()}
	err := r.roster.Heard(r.current, roster.Answer{Cell: refusal.CellId, Name: refusal.Cell, Members: refusal.Replicas})
	switch {
	case err == nil:
		r.reply.leader = refusal.Leader
	case roster.Mistaken(err) || r.roster.AllForeign():
		return fmt.Errorf("%w: %w; correct --store", ErrDenied, err)
	}
	return err
}

// moveOn chooses the next replica, and returns how long to wait before trying it.
func (r *route) moveOn(cause error, welcomed bool, now time.Duration) time.Duration {
	got := r.reply
	r.reply = reply{}
	r.endPaths(cause, got, welcomed, now)
	r.small = (r.small || welcomed) && r.crowd() == 0
	if welcomed {
		r.hinted = false
	}
	if errors.Is(cause, errBegun) {
		return 0 // a new epoch with no connection looks absent, and could be declared lost
	}
	if errors.Is(cause, ErrReconnect) {
		// A few in a row are normal. Two copies that keep displacing each other must not spin.
		r.again = max(r.again, now-4*retryLast) + retryLast
		return min(max(r.again-now, 0), retryLast)
	}
	if welcomed {
		r.failures, r.silent = 0, 0
	}
	r.rest(cause, got.came, now)
	r.failures++
	if r.announced != "" {
		return 0
	}

	// A hint is one step aside from the turns, so a leader's name that leads nowhere from here
	// cannot keep the host from another address of the same replica.
	r.hinted = !r.hinted && r.promising(got, now)
	if r.hinted {
		r.current = got.leader
		return 0
	}
	wait := r.backOff(cause)
	addrs := r.roster.Addrs()
	r.current = r.turns.Next(addrs, slices.Index(addrs, r.current)+1)
	return wait
}

// rest sends the present replica to the back of the turns.
func (r *route) rest(cause error, answered bool, now time.Duration) {
	switch {
	case errors.Is(cause, roster.ErrForeign):
		r.turns[r.current] = now + roster.RestForeign
	case !answered:
		r.roster.Missed(r.current)
		r.turns[r.current] = now + shunFor
		r.lastSilent = r.current
		r.silent++
	default:
		if r.silent >= r.roster.Size() { // none answered, so the fault was this host's own, and it is over
			for addr := range r.turns { // the rests end, and the order of turns stands
				r.turns[addr] -= shunFor
			}
			r.failures = 0
		}
		r.turns[r.current] = now + retryFirst
		r.silent = 0
	}
}

// promising reports whether a reply names a leader that is worth a try at once.
func (r *route) promising(got reply, now time.Duration) bool {
	switch got.leader {
	case "":
		return false
	case r.current:
		return got.asked
	case r.lastSilent: // in a crowd the host has waited that much longer for it, and an election takes no longer
		return now >= r.turns[got.leader]-r.crowd()
	}
	return true
}

func (r *route) backOff(cause error) time.Duration {
	if errors.Is(cause, ErrDenied) {
		return retryDenied
	}
	// Slow down gently: an election is over after a dozen tries.
	wait := min(retryFirst*time.Duration(1+r.failures/2), retryLongest)
	// During an election the whole cell is trying. A host that will hear the winner's announcement leaves room for the others.
	spread := wait/2 + r.crowd()/2
	if r.willHearLeader() {
		spread += r.crowd()
	}
	return wait/2 + r.jitter(spread)
}
