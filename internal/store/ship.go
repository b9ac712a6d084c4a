package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/store/trunk"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const (
	helloTimeout = 5 * time.Second
	// The core stops counting on a silent host much sooner. This only frees the connection.
	shipTimeout = 30 * time.Second
	// A refused host has this long to read why and hang up. Closing first, with its batches
	// unread, would reset the connection and could discard the refusal.
	refusalTimeout = time.Second
)

// ship serves one host's connection, which is an idle connection whenever it has no session.
func (s *server) ship(ctx context.Context, conn *link.Conn, peer link.Peer) {
	up, leave := s.enter(ctx, conn, peer)
	defer leave()
	if up.GetIdle() {
		up = s.keepIdle(ctx, conn, up)
	}
	for up != nil && s.permits(conn, peer, up.Hello) {
		if up.Hello.Carry && s.carry(ctx, conn, peer, up) {
			return
		}
		if idle := s.converse(ctx, conn, peer, up.Hello); !idle {
			return
		}
		up = s.keepIdle(ctx, conn, up)
	}
}

// enter counts a host's connection until leave, and returns its first message, or nil to end it.
func (s *server) enter(ctx context.Context, conn *link.Conn, peer link.Peer) (first *wire.Up, leave func()) {
	first, release, err := s.admission.receive(ctx, conn, helloFrame, helloTimeout, func() {})
	if err != nil {
		return nil, func() {}
	}
	release()
	if s.hostsConnected.Add(1) > s.maxHosts {
		why := fmt.Sprintf("the replica takes %d hosts, and has that many: split the cell, or raise its limit on open files", s.maxHosts)
		s.turnAway(peer, conn, first.GetHello(), &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_BUSY, Message: why})
		first = nil
	}
	return first, func() { s.hostsConnected.Add(-1) }
}

// permits refuses a hello that the peer may not send.
func (s *server) permits(conn *link.Conn, peer link.Peer, hello *wire.Hello) bool {
	err := mayShip(peer, hello)
	if err != nil {
		s.turnAway(peer, conn, hello, &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_DENIED, Message: err.Error()})
	}
	return err == nil
}

// converse runs a session, and reports whether it has left the connection fit to be an idle connection.
// This goroutine reads, and the outbox's goroutines write.
func (s *server) converse(ctx context.Context, conn *link.Conn, peer link.Peer, hello *wire.Hello) (idle bool) {
	var session *intake.Session // only on the loop
	writer := &sessionWriter{server: s, conn: conn, peer: peer, host: hello.Host, answer: make(chan *wire.Down, 1)}
	take := func(up *wire.Up, release func()) {
		m := s.admission.check(*writer.checker.Load(), up)
		s.replica.Do(func(now clock.Now) {
			s.core.Receive(session, m, now)
			release()
		})
	}
	writer.paths = s.hub.Open(take, func() { s.replica.Do(func(now clock.Now) { s.core.Remind(session, now) }) })
	defer writer.paths.Close()
	answered, box := writer.answer, s.outbox.NewBox(writer.write)
	if !s.replica.Do(func(now clock.Now) { session = s.core.Open(hello, peer.Name, box.Put, now) }) {
		return false
	}
	defer s.replica.Do(func(clock.Now) { s.core.Close(session) })

	var answer *wire.Down
	select {
	case answer = <-answered:
	case <-ctx.Done():
	}
	if answer.GetWelcome() == nil {
		return answer.GetRefusal().GetKind() == wire.RefusalKind_REFUSAL_NOT_LEADER
	}
	s.readBatches(ctx, conn, writer.paths, session)
	return false
}

// sessionWriter sends one session's messages.
type sessionWriter struct {
	server *server
	conn   *link.Conn
	peer   link.Peer
	host   string
	paths  *trunk.Session
	// checker is set before the welcome is sent, and so before the host can send a batch by either path.
	checker atomic.Pointer[intake.Checker]
	// answer gets the welcome or refusal once that has been sent, or nil if the connection has failed first. It is nil afterwards.
	answer chan *wire.Down
	// members is the replicas as the host last heard them.
	members []string
}

func (w *sessionWriter) write(down *wire.Down) {
	switch {
	case !w.send(down):
		_ = w.conn.Close() // which ends the reading
		w.answered(nil)
	case down.Refusal != nil && w.answer == nil:
		time.AfterFunc(refusalTimeout, func() { _ = w.conn.Close() })
	case down.Refusal != nil, down.Welcome != nil:
		w.answered(down)
	}
}

func (w *sessionWriter) send(down *wire.Down) (sent bool) {
	if down.Refusal != nil {
		return w.server.refused(w.peer, w.conn, down)
	}
	if down.Welcome != nil {
		w.members = down.Welcome.Replicas
		checker := intake.NewChecker(event.Producer{Host: w.host, Epoch: event.Epoch(down.Welcome.Epoch)}, w.server.replica.Identity().Window)
		checker.Reserve, checker.Retain = w.server.reserve.Load(), w.server.Retain
		w.checker.Store(&checker)
	} else if present := w.server.replica.Status().Replicas; w.answer == nil && !slices.Equal(present, w.members) {
		down.Replicas, w.members = present, present
	}
	return w.paths.Send(down) || send(w.conn, down) == nil
}

func (w *sessionWriter) answered(down *wire.Down) {
	if w.answer != nil {
		w.answer <- down
		w.answer = nil
	}
}

func mayShip(peer link.Peer, hello *wire.Hello) error {
	switch {
	case hello == nil:
		return errors.New("the first message must be a hello")
	case peer.Is(link.Operator):
		return nil
	case hello.Fence:
		return fmt.Errorf("only an operator may fence and adopt a journal, and this is %v", peer)
	case hello.Host != peer.Name:
		return fmt.Errorf("%v may ship only as itself, not as %.300q", peer, hello.Host)
	}
	return nil
}

func (s *server) readBatches(ctx context.Context, conn *link.Conn, paths *trunk.Session, session *intake.Session) {
	arriving := func() { s.replica.Do(func(now clock.Now) { s.core.Arriving(session, now) }) }
	for {
		up, release, err := s.admission.receive(ctx, conn, largeFrame, shipTimeout, arriving)
		if err != nil {
			return
		}
		paths.Receive(up, release)
	}
}

// turnAway refuses a hello that the core has not seen, and tells the core that its host is up.
func (s *server) turnAway(peer link.Peer, conn *link.Conn, hello *wire.Hello, refusal *wire.Refusal) {
	s.refused(peer, conn, &wire.Down{Refusal: refusal})
	s.replica.Do(func(now clock.Now) { s.core.TurnedAway(hello, refusal, now) })
}

// refused records a refusal, and reports whether it was sent.
func (s *server) refused(peer link.Peer, conn *link.Conn, down *wire.Down) bool {
	kind := down.Refusal.Kind
	down.Refusal.CellId = s.replica.Status().CellID
	s.metrics.refusalsOf(kind).Inc()
	if kind == wire.RefusalKind_REFUSAL_DENIED || kind == wire.RefusalKind_REFUSAL_BAD_BATCH {
		s.Log.Warn("refused a host", "peer", peer.String(), "why", down.Refusal.Message)
	} else {
		s.Log.Debug("refused a host", "peer", peer.String(), "why", down.Refusal.Message)
	}
	return send(conn, down) == nil
}

func send(conn *link.Conn, down *wire.Down) error {
	if err := conn.WriteWithin(shipTimeout); err != nil {
		return err
	}
	return conn.Send(down)
}
