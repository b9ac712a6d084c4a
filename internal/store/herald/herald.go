// Package herald tells the hosts that have idle connections to a replica when that replica begins to lead.
//
// The invariants are:
//
//  1. A listener is told of the present term, whether it began to listen before or after the announcement.
//  2. A listener that blocks delays neither the replica's loop nor another listener.
//  3. A listener is never called twice at once, nor after its stop has returned.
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

type listener struct {
	mu   sync.Mutex
	tell func(*wire.Announcement) // nil once the listener has stopped
}

// Announce tells every listener that the replica leads. With nil, it notes that the replica has stopped leading.
func (h *Herald) Announce(a *wire.Announcement) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.present = a
	if a != nil {
		go h.tellAll()
	}
}

func (h *Herald) tellAll() {
	h.mu.Lock()
	a, listeners := h.present, slices.Collect(maps.Keys(h.listeners))
	h.mu.Unlock()
	for i, l := range listeners {
		if l.start(a); (i+1)%perMillisecond == 0 {
			time.Sleep(time.Millisecond)
		}
	}
}

// Listen has tell called with each announcement, until stop.
func (h *Herald) Listen(tell func(*wire.Announcement)) (stop func()) {
	l := &listener{tell: tell}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.listeners == nil {
		h.listeners = map[*listener]bool{}
	}
	h.listeners[l] = true
	l.start(h.present)
	return func() {
		h.mu.Lock()
		delete(h.listeners, l)
		h.mu.Unlock()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.tell = nil
	}
}

// start tells the listener on a goroutine of its own, unless a is nil.
func (l *listener) start(a *wire.Announcement) {
	if a == nil {
		return
	}
	go func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.tell != nil {
			l.tell(a)
		}
	}()
}
