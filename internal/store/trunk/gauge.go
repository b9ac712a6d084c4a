package trunk

import (
	"sync"
	"time"
)

const (
	// A replica is near once a round trip to it has been this short. A longer one would delay the callers who wait for a landing.
	shortTrip = 2*gatherFor + 8*time.Millisecond
	// A trunk is withdrawn once every round trip in slowFor has been over longTrip. A burst or a garbage collection is briefer.
	longTrip, slowFor = 50 * time.Millisecond, 2 * time.Second
	// A slow trip is remembered for long enough that its trunk could fail and be dialled again.
	slowLasts = 5 * time.Second
)

// neighbours has the latest round trips to each near replica, on any of its trunks. The zero value is ready.
//
// If all of them are slow, the fault is probably the hub's own. Its hosts would be no quicker on their own connections,
// and their packets would keep it too slow for any trunk to be offered again. So it keeps its trunks.
type neighbours struct {
	mu     sync.Mutex
	byAddr map[string]*neighbour
}

type neighbour struct{ quickAt, slowAt time.Duration }

// judge notes a round trip to a replica, and reports whether that shows its trunk to be worth using.
func (n *neighbours) judge(addr string, trip, now time.Duration) (fit bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	own := n.byAddr[addr]
	if own == nil {
		if trip > shortTrip {
			return false
		}
		if own = new(neighbour); n.byAddr == nil {
			n.byAddr = map[string]*neighbour{}
		}
		n.byAddr[addr] = own
	}
	if trip <= longTrip {
		own.quickAt = now
		return true
	}
	own.slowAt = now
	for _, other := range n.byAddr {
		switch {
		case other == own:
		case now-other.quickAt < slowFor/2:
			return false
		case other.slowAt > other.quickAt && now-other.slowAt < slowLasts:
			fit = true
		}
	}
	return fit
}

// gauge judges a trunk by its round trips. A ping is the time at which it was sent, and the relay echoes it.
type gauge struct {
	addr            string // of the relay
	neighbours      *neighbours
	wasFit          bool
	pingedAt, fitAt time.Duration
}

// echoed takes a frame's ping, which is zero if the frame has none. It reports whether the trunk should now be offered.
func (g *gauge) echoed(ping, now time.Duration) (offer bool) {
	if ping == 0 || !g.neighbours.judge(g.addr, now-ping, now) {
		return false
	}
	offer = !g.wasFit
	g.wasFit, g.fitAt = true, now
	return offer
}

// pingDue reports whether the caller must now send a ping.
func (g *gauge) pingDue(now time.Duration) bool {
	if now-g.pingedAt < pulseEvery {
		return false
	}
	g.pingedAt = now
	return true
}

func (g *gauge) isSlow(now time.Duration) bool { return g.wasFit && now-g.fitAt > slowFor }
