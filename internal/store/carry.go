package store

import (
	"context"
	"encoding/json"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// carriedService is the ship service for a host that cannot reach the leader. A follower opens it,
// sends the host's link.Peer in JSON, and then passes bytes both ways.
const carriedService = "carried"

// carry joins a host's connection to the leader, until either hangs up. It reports false, having
// sent the host nothing, if this replica knows no other leader or cannot reach it.
func (s *server) carry(ctx context.Context, conn *link.Conn, peer link.Peer, first *wire.Up) bool {
	status := s.replica.Status()
	if status.Leader == "" || status.Leader == status.Replica {
		return false
	}
	leader, err := s.Net.Dial(ctx, status.Leader, carriedService)
	if err != nil {
		return false
	}
	defer leader.Close()
	caller, err := json.Marshal(peer)
	if err != nil || leader.SendBytes(caller) != nil || leader.Send(first) != nil {
		return false
	}
	s.metrics.paths.carried.Inc()
	defer s.metrics.paths.carried.Dec()
	if send(conn, &wire.Down{CarriedTo: status.Leader}) == nil {
		link.Splice(conn, leader)
	}
	return true
}

// shipCarried serves a host whose connection a follower carries. It is never carried further.
func (s *server) shipCarried(ctx context.Context, conn *link.Conn, carrier link.Peer) {
	if conn.SetReadDeadline(time.Now().Add(helloTimeout)) != nil {
		return
	}
	var peer link.Peer
	caller, err := conn.RecvBytes(nil)
	if err != nil || json.Unmarshal(caller, &peer) != nil || !carrier.MayName(peer) {
		return
	}
	first, leave := s.enter(ctx, conn, peer)
	defer leave()
	if first != nil && s.permits(conn, peer, first.Hello) {
		s.converse(ctx, conn, peer, first.Hello)
	}
}
