package trunk

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/relay"
)

// relaySilence is how long a frozen follower can hold up its hosts' messages.
const relaySilence = 500 * time.Millisecond

var started = time.Now()

func now() time.Duration { return time.Since(started) }

// Hub is a replica's end of the trunks that come to it. It is safe for concurrent use, and the zero Hub is ready.
type Hub struct {
	// Delivered, if set, is called once the sessions have taken the messages of a frame.
	Delivered func()

	neighbours neighbours

	mu       sync.RWMutex
	offered  []*arrival
	sessions map[uint64]*Session // by token
}

// arrival is a trunk that has come to the hub.
type arrival struct {
	relay.Offer
	*pipe
}

// Serve runs a trunk from another replica of the cell.
func (h *Hub) Serve(ctx context.Context, conn *link.Conn, _ link.Peer) {
	var first wire.TrunkFrame
	if conn.ReadWithin(hubSilence) != nil || conn.Recv(&first) != nil || first.Trunk == relay.Direct || !conn.MayBeFrom(first.Replica) {
		return
	}
	a := &arrival{relay.Offer{Via: first.Replica, Trunk: first.Trunk}, newPipe(conn)}
	defer h.withdraw(a)
	trips := gauge{addr: first.Replica, neighbours: &h.neighbours}
	a.run(ctx, relaySilence, func(frame *wire.TrunkFrame) {
		at := now()
		if trips.echoed(time.Duration(frame.Ping), at) {
			h.offer(a)
		}
		if trips.pingDue(at) {
			a.ping(int64(at))
		}
		h.deliver(a, frame.Messages)
		if trips.isSlow(at) {
			_ = conn.Close() // the relay dials again
		}
	})
}

func (h *Hub) offer(a *arrival) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.offered = append(h.offered, a)
}

// withdraw tells the sessions that may have messages on a trunk that it has ended.
func (h *Hub) withdraw(a *arrival) {
	var using []*Session
	h.mu.Lock()
	if i := slices.Index(h.offered, a); i >= 0 {
		h.offered = slices.Delete(h.offered, i, i+1)
		for _, s := range h.sessions {
			if s.offered == a {
				using = append(using, s)
			}
		}
	}
	h.mu.Unlock()
	for _, s := range using {
		s.remind()
	}
}

func (h *Hub) deliver(a *arrival, envelopes []*wire.Relayed) {
	for _, envelope := range envelopes {
		h.mu.RLock()
		s := h.sessions[envelope.Token]
		h.mu.RUnlock()
		// A message that is dropped here comes again directly, and is refused there if it is malformed.
		if up := new(wire.Up); s != nil && proto.Unmarshal(envelope.Message, up) == nil {
			s.receive(up, a.Trunk, func() {})
		}
	}
	if h.Delivered != nil {
		h.Delivered()
	}
}

// Session joins the two paths of one session.
type Session struct {
	hub    *Hub
	remind func()

	// taking is held from the moment that a message is found to be the next until take has returned.
	taking sync.Mutex
	take   func(up *wire.Up, release func())

	mu    sync.Mutex
	order relay.Leader
	// offered is the trunk that the host was last offered. Send sets it under the hub's read lock.
	offered *arrival
}

// Open adds a session. take gets each of the host's messages once and in order, and must call release. remind should have the
// host sent its standing.
func (h *Hub) Open(take func(up *wire.Up, release func()), remind func()) *Session {
	var token [8]byte
	_, _ = rand.Read(token[:]) // never fails
	s := &Session{hub: h, take: take, remind: remind, order: relay.Leader{Token: binary.BigEndian.Uint64(token[:])}}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.sessions == nil {
		h.sessions = map[uint64]*Session{}
	}
	h.sessions[s.order.Token] = s
	return s
}

// Close removes the session.
func (s *Session) Close() {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	delete(s.hub.sessions, s.order.Token)
}

// Receive takes a message from the session's own connection.
func (s *Session) Receive(up *wire.Up, release func()) {
	if !s.receive(up, relay.Direct, release) {
		release()
		s.remind() // the host has missed the answer to the first copy
	}
}

// TryReceive is Receive for a caller that cannot wait, and has its own way to take the message. It returns false,
// having done nothing, if another message of the session is being taken.
func (s *Session) TryReceive(up *wire.Up, take func()) bool {
	if !s.taking.TryLock() {
		return false
	}
	defer s.taking.Unlock()
	if s.isNext(up, relay.Direct) {
		take()
	} else {
		s.remind()
	}
	return true
}

func (s *Session) receive(up *wire.Up, trunk uint64, release func()) (taken bool) {
	s.taking.Lock()
	defer s.taking.Unlock()
	if taken = s.isNext(up, trunk); taken {
		s.take(up, release)
	}
	return taken
}

func (s *Session) isNext(up *wire.Up, trunk uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.order.Receive(up, trunk, now())
}

// Send adds an offer to a message. It reports whether it has also sent the message, or else the caller must. Calls must not overlap.
func (s *Session) Send(down *wire.Down) (sent bool) {
	var offer relay.Offer
	s.hub.mu.RLock()
	s.offered = nil
	// The leader's own share of the hosts is that of a relay.
	if i := int(s.order.Token % uint64(len(s.hub.offered)+perPeer)); i < len(s.hub.offered) {
		s.offered = s.hub.offered[i]
		offer = s.offered.Offer
	}
	s.hub.mu.RUnlock()

	s.mu.Lock()
	trunk := s.order.Send(down, offer, now())
	s.mu.Unlock()
	if trunk == relay.Direct {
		return false
	}
	data, err := proto.Marshal(down)
	return err == nil && s.offered.put(&wire.Relayed{Token: s.order.Token, Message: data})
}
