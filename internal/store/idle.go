package store

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/trunk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// idleWriter sends on an idle connection for several goroutines.
type idleWriter struct {
	mu   sync.Mutex
	conn *link.Conn // nil once the connection is no longer idle
}

func (w *idleWriter) write(down *wire.Down) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.conn != nil && send(w.conn, down) != nil {
		_ = w.conn.Close() // which ends the reading
	}
}

func (w *idleWriter) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.conn = nil
}

// keepIdle serves a host's connection that has no session, and takes the copies of blocks and the relayed messages that
// come on it. It returns the next hello, or nil if the connection has ended.
// last is the message that left the connection idle.
func (s *server) keepIdle(ctx context.Context, conn *link.Conn, last *wire.Up) *wire.Up {
	writer, stopAnnouncing := &idleWriter{conn: conn}, func() {}
	if last.Listens && !last.Hello.GetAsk() {
		stopAnnouncing = s.herald.Listen(func(a *wire.Announcement) { writer.write(&wire.Down{Announcement: a}) })
	}
	host := &trunk.Host{Tell: s.outbox.NewBox(writer.write).Put}
	up := s.awaitHello(ctx, conn, host)
	s.relay.Forget(host)
	stopAnnouncing()
	writer.stop()
	// The host waits for this word as it would for a handshake.
	if up == nil || send(conn, new(wire.Down)) != nil {
		return nil
	}
	return up
}

func (s *server) awaitHello(ctx context.Context, conn *link.Conn, host *trunk.Host) *wire.Up {
	for {
		// An idle connection may be silent for months. TCP's keep-alive finds a host that is gone.
		if conn.SetReadDeadline(time.Time{}) != nil {
			return nil
		}
		if _, err := conn.NextSize(); err != nil {
			return nil
		}
		up, release, err := s.admission.receive(ctx, conn, largeFrame, shipTimeout, func() {})
		switch {
		case err != nil:
			return nil
		case up.Hello != nil:
			release()
			return up
		case up.Relayed != nil:
			s.relay.Pass(host, up.Relayed)
			release()
		case len(up.Copy) == 0:
			release()
		case !s.replica.KeepCopy(up.Copy, release):
			return nil
		}
	}
}

// trunkPeers returns the replicas to which this one should keep trunks.
func (s *server) trunkPeers() []string {
	if s.hostsConnected.Load() < int64(cmp.Or(s.RelayFrom, DefaultRelayFrom)) {
		return nil
	}
	return s.replica.Status().Replicas
}
