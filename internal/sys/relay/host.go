// Package relay keeps a session's messages in order while they take two paths.
//
// A leader pays for every packet. So a host of a large cell may send its live messages through a follower, which passes on those
// of thousands of hosts together. The session stays on the direct connection, which loses nothing. The relay may lose, delay or
// reorder any message. The invariants are:
//
//  1. The leader takes each of the host's messages once, in order.
//  2. A relayed message that the leader has not confirmed within Patience is sent again directly.
//  3. The host never takes a message of the leader's after a later one. It misses no refusal and no list of replicas.
//
// The package holds no goroutine, clock or socket. Its times are boot times.
package relay

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

const (
	// Patience is how long a host waits for the leader to confirm a relayed message.
	Patience = time.Second
	// A host whose patience has run out uses no relay for this long.
	shunFor = 10 * time.Second
	// At least one message goes directly in this time, so that the leader keeps the connection.
	directEvery = 10 * time.Second
	// MaxBytes limits a relayed message.
	MaxBytes = 64 << 10
)

// Host is the host's end of one session.
type Host struct {
	// sent is the number of the last Up.
	sent uint64
	// latest is from the newest Down, and is nil until the first offer.
	latest *wire.Relaying
	// unconfirmed has the last messages that were sent, if they were relayed and the leader may lack them. All went by one trunk.
	unconfirmed []relayed
	// directAt is when a message last went directly.
	directAt time.Duration
	// shunUntil is when a relay may be used again.
	shunUntil time.Duration
	// replicas is from a Down that was overtaken, until a later Down has been given it.
	replicas []string
}

type relayed struct {
	*wire.Relayed
	number uint64
	at     time.Duration
}

// Send numbers a message, and may hand it to pass, which reports whether it could queue the envelope for that replica.
// If Send returns true, the caller must send directly first the encoded messages in again, and then up.
func (h *Host) Send(up *wire.Up, now time.Duration, pass func(addr string, envelope *wire.Relayed) bool) (again [][]byte, direct bool) {
	mayRelay := h.mayRelay(now) && isLive(up)
	h.sent++
	up.Number = h.sent
	if mayRelay {
		data, err := proto.Marshal(up)
		envelope := &wire.Relayed{Trunk: h.latest.Trunk, Token: h.latest.Token, Message: data}
		if err == nil && len(data) <= MaxBytes && pass(h.latest.Via, envelope) {
			h.unconfirmed = append(h.unconfirmed, relayed{envelope, h.sent, now})
			return nil, false
		}
	}
	h.directAt = now
	return h.takeUnconfirmed(), true
}

// mayRelay is false while an earlier message may be on its way by another path.
func (h *Host) mayRelay(now time.Duration) bool {
	switch {
	case h.latest.GetVia() == "", now < h.shunUntil, now-h.directAt > directEvery:
		return false
	case len(h.unconfirmed) > 0:
		return h.unconfirmed[0].Trunk == h.latest.Trunk
	}
	return h.latest.Received == h.sent
}

// isLive reports whether a message is small, and will be answered as soon as it has been committed.
func isLive(up *wire.Up) bool {
	b := up.Batch
	return (b.GetCount() > 0 || up.Grants != nil) && !b.GetBacklog() && len(b.GetBlock()) < MaxBytes
}

func (h *Host) takeUnconfirmed() (again [][]byte) {
	for _, m := range h.unconfirmed {
		again = append(again, m.Message)
	}
	h.unconfirmed = nil
	return again
}

// Due returns how long it is, up to a limit, until Overdue has something.
func (h *Host) Due(now, limit time.Duration) time.Duration {
	switch {
	case len(h.unconfirmed) == 0:
		return limit
	case h.unconfirmed[0].Trunk != h.latest.Trunk:
		return 0
	}
	return min(max(h.unconfirmed[0].at+Patience-now, 0), limit)
}

// Overdue returns the encoded messages that must now be sent directly, because they are late or the leader has given up their trunk.
func (h *Host) Overdue(now time.Duration) (again [][]byte) {
	if h.Due(now, Patience) > 0 {
		return nil
	}
	if h.unconfirmed[0].Trunk == h.latest.Trunk {
		h.shunUntil = now + shunFor
	}
	return h.takeUnconfirmed()
}

// Grace returns how much longer than usual the leader may be silent. The leader counts a relayed answer as a heartbeat,
// and learns that the relay has lost the answer only when the host's Patience has run out.
func (h *Host) Grace() time.Duration {
	if h.latest.GetVia() == "" {
		return 0
	}
	return Patience
}

// Owns reports whether an envelope that a relay has delivered is for this session.
func (h *Host) Owns(envelope *wire.Relayed) bool {
	return h.latest != nil && envelope.Token == h.latest.Token
}

// Receive takes a message from either path, and reports whether the shipper should get it.
func (h *Host) Receive(down *wire.Down) bool {
	if down.Refusal != nil || down.Relaying == nil && h.latest == nil {
		return true
	}
	if len(down.Replicas) > 0 { // these come directly, and so in order
		h.replicas = down.Replicas
	}
	if down.Relaying.GetNumber() <= h.latest.GetNumber() {
		return false
	}
	h.latest, down.Replicas, h.replicas = down.Relaying, h.replicas, nil
	for len(h.unconfirmed) > 0 && h.unconfirmed[0].number <= h.latest.Received {
		h.unconfirmed[0], h.unconfirmed = relayed{}, h.unconfirmed[1:]
	}
	return true
}
