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
	// Beyond these a spare takes no copies, so that a slow follower holds up nothing.
	maxCopyBytes, maxCopies = 8 << 20, 256
	copyTimeout             = 10 * time.Second
)

// spares holds the connections that have no session, one at most to each replica.
type spares struct {
	net    *link.Net
	opened func(addr string) // as in the shipper; called from any goroutine

	mu      sync.Mutex
	to      map[string]*spare
	dialing map[string]bool
	running sync.WaitGroup
}

type spare struct {
	conn        *link.Conn
	copies      chan []byte // closed when the spare leaves spares.to
	copyBytes   atomic.Int64
	sent, heard chan struct{} // closed when the goroutines that send and listen have ended
	err         error         // why the listening ended; nil if a message has come
}

// leavesSpare is a refusal after which the connection is a spare.
type leavesSpare struct{ error }

func (l leavesSpare) Unwrap() error { return l.error }

func newSpares(net *link.Net, opened func(string)) *spares {
	return &spares{net: net, opened: opened, to: map[string]*spare{}, dialing: map[string]bool{}}
}

// keep dials those of the addresses that have no spare, and closes the spares to any others.
func (s *spares) keep(ctx context.Context, addrs []string) {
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

func (s *spares) dial(ctx context.Context, addr string) {
	conn, err := s.net.Dial(ctx, addr, wire.ShipService)
	if err == nil {
		s.open(ctx, addr, conn)
		s.opened(addr)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.dialing, addr)
}

// open makes a spare of a connection that has sent nothing.
func (s *spares) open(ctx context.Context, addr string, conn *link.Conn) {
	_ = conn.Send(&wire.Up{Spare: true}) // a failure also ends the listening
	s.add(ctx, addr, conn)
}

// add takes a connection over, until ctx ends.
func (s *spares) add(ctx context.Context, addr string, conn *link.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.to[addr] != nil || conn.SetReadDeadline(time.Time{}) != nil {
		_ = conn.Close() // it has no session
		return
	}
	sp := &spare{conn: conn, copies: make(chan []byte, maxCopies), sent: make(chan struct{}), heard: make(chan struct{})}
	s.to[addr] = sp
	s.running.Go(sp.sendCopies)
	s.running.Go(func() {
		defer close(sp.heard)
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		_, sp.err = conn.NextSize() // a replica says nothing before a hello, so this waits for the end
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.to[addr] == sp {
			_ = s.remove(addr).conn.Close() // it has failed
		}
	})
}

// remove needs the lock.
func (s *spares) remove(addr string) *spare {
	sp := s.to[addr]
	if sp != nil {
		delete(s.to, addr)
		close(sp.copies)
	}
	return sp
}

func (sp *spare) sendCopies() {
	defer close(sp.sent)
	for block := range sp.copies {
		if sp.conn.SetWriteDeadline(time.Now().Add(copyTimeout)) != nil || sp.conn.Send(&wire.Up{Copy: block}) != nil {
			_ = sp.conn.Close() // which ends the listening
			return
		}
		sp.copyBytes.Add(-int64(len(block)))
	}
	_ = sp.conn.SetWriteDeadline(time.Time{}) // a closed connection fails at its next use
}

// offer queues a copy of a block if it can do so at once.
func (s *spares) offer(addr string, block []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	sp := s.to[addr]
	if sp == nil || len(sp.copies) == maxCopies || sp.copyBytes.Load() > maxCopyBytes {
		return false
	}
	sp.copyBytes.Add(int64(len(block)))
	sp.copies <- block
	return true
}

// greet sends a hello on the spare to addr, and returns its connection once the replica has begun
// to answer. It returns nil if there is no spare, or if it has failed or outlasted the patience.
func (s *spares) greet(addr string, hello *wire.Up, patience time.Duration) *link.Conn {
	s.mu.Lock()
	sp := s.remove(addr)
	s.mu.Unlock()
	if sp == nil {
		return nil
	}
	late := time.AfterFunc(patience, func() { _ = sp.conn.Close() })
	for range sp.copies { // they were for a session that has ended
	}
	<-sp.sent
	if sp.conn.Send(hello) != nil {
		_ = sp.conn.Close() // which ends the listening
	}
	<-sp.heard
	if !late.Stop() || sp.err != nil {
		_ = sp.conn.Close() // the dial that follows says more
		return nil
	}
	return sp.conn
}
