package producer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const (
	// Beyond these an idle connection takes no copies, so that a slow follower holds up nothing.
	maxCopyBytes, maxCopies = 8 << 20, 256
	copyTimeout             = 10 * time.Second
)

// idle connections holds the connections that have no session, one at most to each replica.
type idleConns struct {
	net *link.Net
	// opened and announced pass news to the shipper. They are called from any goroutine, without mu.
	opened    func(addr string)
	announced func(addr string, a *wire.Announcement)

	mu      sync.Mutex
	to      map[string]*idleConn
	dialing map[string]bool
	running sync.WaitGroup
}

type idleConn struct {
	conn        *link.Conn
	copies      chan []byte // closed when the idle connection leaves idleConns.to
	copyBytes   atomic.Int64
	sent, heard chan struct{} // closed when the goroutines that send and listen have ended
	err         error         // why the listening ended; nil if a message has come
}

// leavesIdle is a refusal after which the connection is an idle connection.
type leavesIdle struct{ error }

func (l leavesIdle) Unwrap() error { return l.error }

func newIdleConns(net *link.Net, opened func(string), announced func(string, *wire.Announcement)) *idleConns {
	return &idleConns{net: net, opened: opened, announced: announced, to: map[string]*idleConn{}, dialing: map[string]bool{}}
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
	idle := &idleConn{conn: conn, copies: make(chan []byte, maxCopies), sent: make(chan struct{}), heard: make(chan struct{})}
	s.to[addr] = idle
	s.running.Go(idle.sendCopies)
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

// listen passes on a replica's announcements. It returns nil, and leaves the message unread, at the empty message that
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
		close(idle.copies)
	}
	return idle
}

func (idle *idleConn) sendCopies() {
	defer close(idle.sent)
	for block := range idle.copies {
		if idle.conn.SetWriteDeadline(time.Now().Add(copyTimeout)) != nil || idle.conn.Send(&wire.Up{Copy: block}) != nil {
			_ = idle.conn.Close() // which ends the listening
			return
		}
		idle.copyBytes.Add(-int64(len(block)))
	}
	_ = idle.conn.SetWriteDeadline(time.Time{}) // a closed connection fails at its next use
}

// offer queues a copy of a block if it can do so at once.
func (s *idleConns) offer(addr string, block []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	idle := s.to[addr]
	if idle == nil || len(idle.copies) == maxCopies || idle.copyBytes.Load() > maxCopyBytes {
		return false
	}
	idle.copyBytes.Add(int64(len(block)))
	idle.copies <- block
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
	for range idle.copies { // they were for a session that has ended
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
