// Package herald tells the hosts that have idle connections to a replica when that replica begins to lead.
//
// The invariants are:
//
//  1. A listener is told of the present term, whether it began to listen before or after the announcement.
//  2. A listener is never called twice at once, nor after its stop has returned.
package herald

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// perMillisecond limits the announcements, since thousands at once overflow the network device's queue. A lost one comes 200 ms late.
const perMillisecond = 64

// Herald is safe for concurrent use. The zero Herald has nothing to announce.
type Herald struct {
	mu        sync.Mutex
	present   *wire.Announcement // nil unless the replica leads
	listeners map[*listener]bool
}

type listener func(*wire.Announcement)

// Announce tells every listener that the replica leads. With nil, it notes that the replica has stopped leading.
func (h *Herald) Announce(a *wire.Announcement) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.present = a
	if a != nil {
		go h.tellAll(a, slices.Collect(maps.Keys(h.listeners)))
	}
}

// tellAll keeps to its rate even when it wakes late.
func (h *Herald) tellAll(a *wire.Announcement, listeners []*listener) {
	due := time.Now()
	for some := range slices.Chunk(listeners, perMillisecond) {
		time.Sleep(time.Until(due))
		due = due.Add(time.Millisecond)
		h.mu.Lock()
		for _, l := range some {
			if h.present == a && h.listeners[l] {
				(*l)(a)
			}
		}
		h.mu.Unlock()
	}
}

// Listen has tell called with each announcement, until stop. tell must not block.
func (h *Herald) Listen(tell func(*wire.Announcement)) (stop func()) {
	l := new(listener(tell))
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.listeners == nil {
		h.listeners = map[*listener]bool{}
	}
	if h.listeners[l] = true; h.present != nil {
		tell(h.present)
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.listeners, l)
	}
}
