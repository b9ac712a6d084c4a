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
func (h *hostConn) carry(first *wire.Up) bool {
	status := h.replica.Status()
	if status.Leader == "" || status.Leader == status.Replica {
		return false
	}
	leader, err := h.Net.Dial(h.ctx, status.Leader, carriedService)
	if err != nil {
		return false
	}
	defer leader.Close()
	caller, err := json.Marshal(h.peer)
	if err != nil || leader.SendBytes(caller) != nil || leader.Send(first) != nil {
		return false
	}
	h.metrics.paths.carried.Inc()
	defer h.metrics.paths.carried.Dec()
	if h.conn.Send(&wire.Down{CarriedTo: status.Leader}) == nil {
		link.Splice(h.conn, leader)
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
	ended := make(chan struct{})
	(&hostConn{server: s, ctx: ctx, conn: conn, peer: peer, carried: true, end: func() { close(ended) }}).serve()
	<-ended
}
