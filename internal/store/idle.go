package store

import (
	"cmp"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/trunk"
)

// idleRole is that of a host's connection that has no session. It takes copies of blocks and relayed messages, until a hello comes.
type idleRole struct {
	*hostConn
	host           trunk.Host
	stopAnnouncing func()

	// mu is held during a write, so that none follows stop.
	mu      sync.Mutex
	stopped bool
}

// beginIdle takes the message that left the connection idle.
func (h *hostConn) beginIdle(last *wire.Up) {
	r := &idleRole{hostConn: h, stopAnnouncing: func() {}}
	box := h.post.newBox(h.conn, r.write)
	h.role, r.host.Tell = r, box.put
	if last.Listens && !last.Hello.GetAsk() {
		r.listen()
	}
}

// listen tells the host if this replica leads, now or later.
func (r *idleRole) listen() {
	r.stopAnnouncing()
	r.stopAnnouncing = r.herald.Listen(func(a *wire.Announcement) { r.host.Tell(&wire.Down{Announcement: a}) })
}

// An idle connection may be silent for months. TCP's keep-alive finds a host that is gone.
func (r *idleRole) silence() time.Duration { return 0 }

func (r *idleRole) write(down *wire.Down) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.stopped && r.conn.Send(down) != nil {
		_ = r.conn.Close() // which ends the reading
	}
}

func (r *idleRole) takeSmall(up *wire.Up) bool {
	return up.Hello == nil && r.take(up, func() {})
}

func (r *idleRole) takeNext() (hello *wire.Up, goesOn bool) {
	if _, err := r.conn.NextSize(); err != nil { // with no deadline
		return nil, false
	}
	up, release, err := r.admission.receive(r.ctx, r.conn, largeFrame, shipTimeout, false, func() {})
	if err != nil {
		return nil, false
	} else if up.Hello != nil {
		release()
		return up, false
	}
	return nil, r.take(up, release)
}

// take returns false if the replica has stopped.
func (r *idleRole) take(up *wire.Up, release func()) bool {
	switch {
	case up.Relayed != nil:
		r.relay.Pass(&r.host, up.Relayed)
	case len(up.Copy) > 0:
		return r.replica.KeepCopy(up.Copy, release)
	case up.Listens:
		r.listen()
	}
	release()
	return true
}

func (r *idleRole) stop() {
	r.relay.Forget(&r.host)
	r.stopAnnouncing()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stopped = true
}

// trunkPeers returns the replicas to which this one should keep trunks.
func (s *server) trunkPeers() []string {
	if s.hostsConnected.Load() < int64(cmp.Or(s.RelayFrom, DefaultRelayFrom)) {
		return nil
	}
	return s.replica.Status().Replicas
}
