package link

import (
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"
)

// handshakeSlots limits a Net's TLS handshakes that compute at once. When thousands of hosts connect
// together, theirs would otherwise fill the scheduler's queue ahead of the replicas' heartbeats.
// It goes by the processors that the program starts with, which under a CPU limit are fewer than the machine's.
var handshakeSlots = max(1, runtime.GOMAXPROCS(0)/2)

// Rank says how long a client's handshakes can wait at a crowded server. The client states it in its TLS hello, as an
// application protocol that the server never selects. A rank only ever puts its client further back.
type Rank string

const (
	// FirstRank is that of replicas, readers and operators, and of any client that states none.
	FirstRank Rank = ""
	// HostRank is that of a host that is looking for the leader.
	HostRank Rank = "plimsoll-host"
	// IdleRank is that of a host that is shipping, and wants an idle connection.
	IdleRank Rank = "plimsoll-idle"
)

// handshakeQueues has the queues that each rank's handshakes pass through, of which the last is the slots. A handshake keeps
// its place in each queue until it has a slot. So only a few of the hosts' thousands are ever ahead of a replica's.
type handshakeQueues map[Rank][]chan struct{}

func newHandshakeQueues(size int) handshakeQueues {
	slots, hosts, idle := make(chan struct{}, size), make(chan struct{}, size), make(chan struct{}, 1)
	return handshakeQueues{FirstRank: {slots}, HostRank: {hosts, slots}, IdleRank: {idle, hosts, slots}}
}

func (q handshakeQueues) slots() chan struct{} { return q[FirstRank][0] }

// A handshake that has waited this long for a slot is dropped, or the queue would end up holding only clients that have
// given up. A host waits for hostDialTimeout, with one handshake to each replica, so a whole cell can queue and none is wasted.
const (
	handshakeWait     = 300 * time.Millisecond
	hostHandshakeWait = 7 * time.Second
	hostDialTimeout   = 10 * time.Second
)

// Ranked returns a Net whose streams state a rank.
func (n *Net) Ranked(rank Rank) *Net {
	ranked := *n
	ranked.rank = rank
	return &ranked
}

func (q handshakeQueues) rankOf(protocols []string) Rank {
	if len(protocols) == 1 && q[Rank(protocols[0])] != nil {
		return Rank(protocols[0])
	}
	return FirstRank
}

// HandshakesWaiting reports whether hosts that look for the leader are queueing for handshakes with this Net.
func (n *Net) HandshakesWaiting() bool {
	hosts := n.handshakes[HostRank][0]
	return len(hosts) == cap(hosts)
}

var errCrowded = errors.New("too many handshakes are waiting")

// gatedListener accepts gatedConns.
type gatedListener struct {
	net.Listener
	reviewer *reviewer
	queues   handshakeQueues
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &gatedConn{Conn: &reviewedConn{Conn: conn, by: l.reviewer}, queues: l.queues}, nil
}

// gatedConn holds a slot from its client's hello until it next uses the network, so a slow or
// silent client keeps none.
type gatedConn struct {
	net.Conn
	queues  handshakeQueues
	holding atomic.Bool
}

// NetConn returns the connection that c wraps.
func (c *gatedConn) NetConn() net.Conn { return c.Conn }

func (c *gatedConn) takeSlot(rank Rank) error {
	wait := hostHandshakeWait
	if rank == FirstRank {
		wait = handshakeWait
	}
	if !awaitSlot(c.queues[rank], time.After(wait)) {
		_ = c.Close() // before TLS sends an alert, which the client would take for a refusal
		return errCrowded
	}
	c.holding.Store(true)
	return nil
}

// awaitSlot passes through the queues, and keeps its place only in the last. It reports false if late came first.
func awaitSlot(queues []chan struct{}, late <-chan time.Time) bool {
	select {
	case queues[0] <- struct{}{}:
	case <-late:
		return false
	}
	if len(queues) == 1 {
		return true
	}
	defer func() { <-queues[0] }()
	return awaitSlot(queues[1:], late)
}

func (c *gatedConn) freeSlot() {
	if c.holding.Load() && c.holding.Swap(false) {
		<-c.queues.slots()
	}
}

func (c *gatedConn) Read(p []byte) (int, error) {
	c.freeSlot()
	return c.Conn.Read(p)
}

func (c *gatedConn) Write(p []byte) (int, error) {
	c.freeSlot()
	return c.Conn.Write(p)
}

func (c *gatedConn) Close() error {
	c.freeSlot()
	return c.Conn.Close()
}
