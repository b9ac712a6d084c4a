package store

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/wire"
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

// hostConn is one host's connection. It has a goroutine only while it is in the middle of a large or slow message, or of a hello.
// At other times it is parked, and the poller gives its messages to its role.
type hostConn struct {
	*server
	ctx  context.Context
	conn *link.Conn
	peer link.Peer
	// carried is true if the connection comes through a follower. It is then never idle, and never carried further.
	carried bool
	// role is nil before the first message and after the last. Only the connection's reader uses it.
	role role
	end  func()
}

// role is what a connection is being used for: a session, or an idle connection.
type role interface {
	// silence is how long the host may send nothing, or zero for ever.
	silence() time.Duration
	// takeSmall takes a message without waiting for any host. It returns false, having done nothing, if it cannot.
	takeSmall(up *wire.Up) bool
	// takeNext waits for a message. If that ends the role it returns false, and any hello that came.
	takeNext() (hello *wire.Up, goesOn bool)
	stop()
}

// ship serves one host's connection, which is an idle connection whenever it has no session.
func (s *server) ship(ctx context.Context, conn *link.Conn, peer link.Peer, end func()) {
	(&hostConn{server: s, ctx: ctx, conn: conn, peer: peer, end: end}).serve()
}

// serve reads on this goroutine until the connection is parked or has ended.
func (h *hostConn) serve() {
	parked := false
	defer func() {
		if h.logPanic(recover()); !parked {
			h.stopRole()
			h.end()
		}
	}()
	for !parked && h.takeNext() {
		parked = h.conn.Park(h.role.silence(), h.takeSmall, h.serve)
	}
}

// takeNext waits for a message, and reports whether the connection goes on.
func (h *hostConn) takeNext() bool {
	if h.role == nil {
		h.begin(h.enter())
	} else if hello, goesOn := h.role.takeNext(); !goesOn {
		h.stopRole()
		// The host waits for this word as it would for a handshake.
		if hello != nil && h.conn.Send(new(wire.Down)) == nil {
			h.greet(hello)
		}
	}
	return h.role != nil
}

func (h *hostConn) takeSmall(message []byte) (taken bool) {
	defer func() {
		if h.logPanic(recover()) {
			_ = h.conn.Close()
			taken = true
		}
	}()
	up := new(wire.Up)
	return proto.Unmarshal(message, up) == nil && h.role.takeSmall(up)
}

// logPanic keeps a fault in one host's messages from ending the others' connections.
func (h *hostConn) logPanic(cause any) (panicked bool) {
	if cause != nil {
		h.Log.Error("a host's connection panicked", "peer", h.peer.String(), "panic", cause, "stack", string(debug.Stack()))
	}
	return cause != nil
}

func (h *hostConn) stopRole() {
	if h.role != nil {
		h.role.stop()
		h.role = nil
	}
}

// enter counts the connection until its end, and returns its first message, or nil to end it.
func (h *hostConn) enter() *wire.Up {
	if h.conn.Adopt() != nil {
		return nil
	}
	first, release, err := h.admission.receive(h.ctx, h.conn, helloFrame, helloTimeout, false, func() {})
	if err != nil {
		return nil
	}
	release()
	end := h.end
	h.end = func() {
		h.hostsConnected.Add(-1)
		hostsInProcess.Add(-1)
		end()
	}
	hostsInProcess.Add(1)
	if h.hostsConnected.Add(1) > h.maxHosts {
		why := fmt.Sprintf("the replica takes %d hosts, and has that many: split the cell, or raise its limit on open files", h.maxHosts)
		h.turnAway(first.GetHello(), &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_BUSY, Message: why})
		return nil
	}
	return first
}

// begin gives the connection the role that its first message asks for, if any.
func (h *hostConn) begin(first *wire.Up) {
	if first.GetIdle() && !h.carried {
		h.beginIdle(first)
	} else if first != nil {
		h.greet(first)
	}
}

// greet answers a hello, and gives the connection the role that follows, if any.
func (h *hostConn) greet(up *wire.Up) {
	if !h.permits(up.Hello) || up.Hello.Carry && !h.carried && h.carry(up) {
		return
	}
	answer := h.beginSession(up.Hello)
	if answer.GetWelcome() != nil {
		return
	}
	h.stopRole()
	h.conn.Flush()
	if answer.GetRefusal().GetKind() == wire.RefusalKind_REFUSAL_NOT_LEADER && !h.carried {
		h.beginIdle(up)
	}
}

// permits refuses a hello that the peer may not send.
func (h *hostConn) permits(hello *wire.Hello) bool {
	err := mayShip(h.peer, hello)
	if err != nil {
		h.turnAway(hello, &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_DENIED, Message: err.Error()})
	}
	return err == nil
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

// turnAway refuses a hello that the core has not seen, and tells the core that its host is up.
func (h *hostConn) turnAway(hello *wire.Hello, refusal *wire.Refusal) {
	h.refused(&wire.Down{Refusal: refusal})
	h.replica.Do(func(now clock.Now) { h.core.TurnedAway(hello, refusal, now) })
	h.conn.Flush()
}

// refused records a refusal, and reports whether it was sent.
func (h *hostConn) refused(down *wire.Down) bool {
	kind := down.Refusal.Kind
	down.Refusal.CellId = h.replica.Status().CellID
	h.metrics.refusalsOf(kind).Inc()
	if kind == wire.RefusalKind_REFUSAL_DENIED || kind == wire.RefusalKind_REFUSAL_BAD_BATCH {
		h.Log.Warn("refused a host", "peer", h.peer.String(), "why", down.Refusal.Message)
	} else {
		h.Log.Debug("refused a host", "peer", h.peer.String(), "why", down.Refusal.Message)
	}
	return h.conn.Send(down) == nil
}
