package store

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// keepIdle serves a host's connection that has no session, and takes the copies of blocks that
// come on it. It returns the next hello, or nil if the connection has ended.
// last is the message that left the connection idle.
func (s *server) keepIdle(ctx context.Context, conn *link.Conn, last *wire.Up) *wire.Up {
	stopAnnouncing := func() {}
	if last.Listens && !last.Hello.GetAsk() {
		stopAnnouncing = s.herald.Listen(func(a *wire.Announcement) {
			_ = send(conn, &wire.Down{Announcement: a}) // a failure also ends the reading
		})
	}
	up := s.awaitHello(ctx, conn)
	stopAnnouncing()
	// The host waits for this word as it would for a handshake.
	if up == nil || send(conn, new(wire.Down)) != nil {
		return nil
	}
	return up
}

func (s *server) awaitHello(ctx context.Context, conn *link.Conn) *wire.Up {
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
		case len(up.Copy) == 0:
			release()
		case !s.replica.KeepCopy(up.Copy, release):
			return nil
		}
	}
}
