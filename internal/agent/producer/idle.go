package producer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const (
	// Beyond these an idle connection takes no messages, so that a slow follower holds up nothing.
	maxQueuedBytes, maxQueued = 8 << 20, 256
	idleSendTimeout           = 10 * time.Second
)

// idle connections holds the connections that have no session, one at most to each replica.
type idleConns struct {
	net *link.Net
	// opened, announced and relayed pass news to the shipper. They are called from any goroutine, without mu.
	opened    func(addr string)
	announced func(addr string, a *wire.Announcement)
	relayed   func(*wire.Relayed)

	mu      sync.Mutex
	to      map[string]*idleConn
	dialing map[string]bool
	running sync.WaitGroup
}

type idleConn struct {
	conn        *link.Conn
	queued      chan *wire.Up // closed when the idle connection leaves idleConns.to
	queuedBytes atomic.Int64
	sent, heard chan struct{} // closed when the goroutines that send and listen have ended
	err         error         // why the listening ended; nil if a message has come
}

// leavesIdle is a refusal after which the connection is an idle connection.
type leavesIdle struct{ error }

func (l leavesIdle) Unwrap() error { return l.error }

func newIdleConns(net *link.Net, opened func(string), announced func(string, *wire.Announcement), relayed func(*wire.Relayed)) *idleConns {
	return &idleConns{net: net, opened: opened, announced: announced, relayed: relayed, to: map[string]*idleConn{}, dialing: map[string]bool{}}
}

// keep dials those of the addresses that have no idle connection, and closes the idle connections to any others.
func (s *idleConns) keep(ctx context.Context, addrs []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for addr := range s.to {
		if !slices.Contains(addrs, addr) {
			_ = s.remove(addr).conn.Close() // it has no session
		}
	}
	for _, addr := range addrs {
		if s.to[addr] == nil && !s.dialing[addr] {
			s.dialing[addr] = true
			s.running.Go(func() { s.dial(ctx, addr) })
		}
	}
}

func (s *idleConns) dial(ctx context.Context, addr string) {
	conn, err := s.net.Ranked(link.IdleRank).Dial(ctx, addr, wire.ShipService)
	if err == nil {
		s.open(ctx, addr, conn)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.dialing, addr)
}

// open makes an idle connection of a connection that has sent nothing.
func (s *idleConns) open(ctx context.Context, addr string, conn *link.Conn) {
	_ = conn.Send(&wire.Up{Idle: true, Listens: true}) // a failure also ends the listening
	s.add(ctx, addr, conn)
	s.opened(addr)
}

// add takes a connection over, until ctx ends.
func (s *idleConns) add(ctx context.Context, addr string, conn *link.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.to[addr] != nil || conn.SetReadDeadline(time.Time{}) != nil {
		_ = conn.Close() // it has no session
		return
	}
	idle := &idleConn{conn: conn, queued: make(chan *wire.Up, maxQueued), sent: make(chan struct{}), heard: make(chan struct{})}
	s.to[addr] = idle
	s.running.Go(idle.sendQueued)
	s.running.Go(func() {
		defer close(idle.heard)
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		idle.err = s.listen(addr, conn)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.to[addr] == idle {
			_ = s.remove(addr).conn.Close() // it has failed
		}
	})
}

// listen passes on a replica's announcements and the messages that it relays. It returns nil, and leaves the message unread, at the empty message that
// acknowledges a hello.
func (s *idleConns) listen(addr string, conn *link.Conn) error {
	for {
		if size, err := conn.NextSize(); err != nil || size == 0 {
			return err
		}
		var down wire.Down
		if err := conn.Recv(&down); err != nil {
			return err
		}
		if down.Announcement != nil {
			s.announced(addr, down.Announcement)
		}
		if down.Relayed != nil {
			s.relayed(down.Relayed)
		}
	}
}

// has reports whether there is an idle connection to addr.
func (s *idleConns) has(addr string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.to[addr] != nil
}

// remove needs the lock.
func (s *idleConns) remove(addr string) *idleConn {
	idle := s.to[addr]
	if idle != nil {
		delete(s.to, addr)
		close(idle.queued)
	}
	return idle
}

func (idle *idleConn) sendQueued() {
	defer close(idle.sent)
	for up := range idle.queued {
		if idle.conn.SetWriteDeadline(time.Now().Add(idleSendTimeout)) != nil || idle.conn.Send(up) != nil {
			_ = idle.conn.Close() // which ends the listening
			return
		}
		idle.queuedBytes.Add(-int64(proto.Size(up)))
	}
	_ = idle.conn.SetWriteDeadline(time.Time{}) // a closed connection fails at its next use
}

// offer queues a copy of a block if it can do so at once.
func (s *idleConns) offer(addr string, block []byte) bool {
	return s.queue(addr, &wire.Up{Copy: block})
}

// pass does the same for a message that the replica is to relay.
func (s *idleConns) pass(addr string, envelope *wire.Relayed) bool {
	return s.queue(addr, &wire.Up{Relayed: envelope})
}

func (s *idleConns) queue(addr string, up *wire.Up) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	idle := s.to[addr]
	if idle == nil || len(idle.queued) == maxQueued || idle.queuedBytes.Load() > maxQueuedBytes {
		return false
	}
	idle.queuedBytes.Add(int64(proto.Size(up)))
	idle.queued <- up
	return true
}

// greet sends a hello on the idle connection to addr, and returns its connection once the replica has begun
// to answer. It returns nil if there is no idle connection, or if it has failed or outlasted the patience or turn.
func (s *idleConns) greet(turn context.Context, addr string, hello *wire.Up, patience time.Duration) *link.Conn {
	s.mu.Lock()
	idle := s.remove(addr)
	s.mu.Unlock()
	if idle == nil {
		return nil
	}
	turn, cancel := context.WithTimeout(turn, patience)
	defer cancel()
	keep := closeWith(turn, idle.conn)
	for range idle.queued { // they were for a session that has ended
	}
	<-idle.sent
	if idle.conn.Send(hello) != nil {
		_ = idle.conn.Close() // which ends the listening
	}
	<-idle.heard
	if !keep() || idle.err != nil {
		_ = idle.conn.Close() // the dial that follows says more
		return nil
	}
	return idle.conn
}
