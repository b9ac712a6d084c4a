// Package outbox carries the leader's messages from the replica's loop to the hosts' connections.
//
// One commit acknowledges hundreds of hosts, and a write nearly always returns at once. So a few shared goroutines do the
// writing, where one for each connection would cost a stack and a wake-up each. While no write blocks there is only one writer,
// since several would overflow the network device's queue, and each lost packet delays a host by 200 ms. The invariants are:
//
//  1. Put never waits for a connection.
//  2. A box's messages are written one at a time and in order. A welcome or a refusal is never dropped.
//  3. Writes that block delay other boxes by helpAfter for each doubling of their number.
package outbox

import (
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// More writers start if boxes are waiting, and fewer than steadyWrites have ended in helpAfter.
const helpAfter, steadyWrites = 2 * time.Millisecond, 16

// Outbox is safe for concurrent use. The zero Outbox is ready, and has no goroutine while it has nothing to write.
type Outbox struct {
	mu sync.Mutex
	// waiting has the boxes that have a message and no writer, in order of arrival.
	waiting []*Box
	writers int
	// written counts the writes that have ended since help was last scheduled.
	written int
	// watching is true while a call of help is due.
	watching bool
}

// Box has the messages for one session. It holds three at most: the welcome, the newest standing, and a refusal.
type Box struct {
	outbox *Outbox
	write  func(*wire.Down)

	// These are under the Outbox's lock. busy is true while the box is waiting or being written.
	messages []*wire.Down
	busy     bool
}

// NewBox returns a box whose messages go to write, which may block.
func (o *Outbox) NewBox(write func(*wire.Down)) *Box { return &Box{outbox: o, write: write} }

// Put queues a message. Unless it is a refusal, it replaces an unwritten message that is not the welcome.
func (b *Box) Put(down *wire.Down) {
	o := b.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if n := len(b.messages); n > 0 && b.messages[n-1].Welcome == nil && down.Refusal == nil {
		b.messages = b.messages[:n-1]
	}
	b.messages = append(b.messages, down)
	if !b.busy {
		b.busy = true
		o.enqueue(b)
	}
}

func (o *Outbox) enqueue(b *Box) {
	o.waiting = append(o.waiting, b)
	switch {
	case o.writers == 0:
		o.start(1)
	case !o.watching:
		o.watching, o.written = true, 0
		time.AfterFunc(helpAfter, o.help)
	}
}

func (o *Outbox) start(writers int) {
	o.writers += writers
	for range writers {
		go o.drain()
	}
}

// help doubles the writers if boxes still wait and the writers are held up.
func (o *Outbox) help() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.watching = len(o.waiting) > 0
	if !o.watching {
		return
	}
	if o.written < steadyWrites {
		o.start(min(o.writers, len(o.waiting)))
	}
	o.written = 0
	time.AfterFunc(helpAfter, o.help)
}

func (o *Outbox) drain() {
	for b, down := o.next(nil); b != nil; b, down = o.next(b) {
		b.write(down)
	}
}

// next gives back the box that a writer has just written to, and returns the next message to write. If the box
// that it returns is nil, the writer ends.
func (o *Outbox) next(written *Box) (*Box, *wire.Down) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if written != nil {
		o.written++
		written.busy = len(written.messages) > 0
		if written.busy {
			o.enqueue(written)
		}
	}
	if len(o.waiting) == 0 {
		o.writers--
		return nil, nil
	}
	b := o.waiting[0]
	o.waiting[0], o.waiting = nil, o.waiting[1:]
	down := b.messages[0]
	b.messages = slices.Delete(b.messages, 0, 1)
	return b, down
}
