package relay

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Direct is the trunk of a message that takes the session's own connection.
const Direct uint64 = 0

// Offer is a relay that a host may use. The zero Offer is none.
type Offer struct {
	Via   string
	Trunk uint64
}

// Leader is the leader's end of one session.
type Leader struct {
	// Token is the secret that names the session.
	Token uint64

	// received is the number of the last Up that was taken, and told is that of the last Down. told is zero before the first offer.
	received, told uint64
	// trunk is the path of the host's last message, which came at heardAt.
	trunk   uint64
	heardAt time.Duration
}

// Receive takes a message that has come by a trunk, and reports whether it is the session's next. A host that knows no relays numbers no message.
func (l *Leader) Receive(up *wire.Up, trunk uint64, now time.Duration) bool {
	isNext := up.Number == l.received+1
	if isNext {
		l.received++
	}
	if isNext || trunk == Direct {
		l.trunk, l.heardAt = trunk, now
	}
	return isNext || up.Number == 0 && trunk == Direct
}

// Send adds the offer to a message, and returns the trunk that the message should take.
// Only the answer to a relayed message is relayed. Host.Grace allows for a relay that loses such answers.
func (l *Leader) Send(down *wire.Down, offer Offer, now time.Duration) (trunk uint64) {
	if down.Standing == nil || l.told == 0 && offer.Via == "" {
		return Direct
	}
	l.told++
	down.Relaying = &wire.Relaying{Number: l.told, Received: l.received, Via: offer.Via, Trunk: offer.Trunk, Token: l.Token}
	if l.trunk != offer.Trunk || now-l.heardAt > Patience/2 || len(down.Replicas) > 0 {
		return Direct
	}
	return l.trunk
}
