package store

import (
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/poll"
)

// writeAlone is how long one goroutine writes before another helps it. Several at once can overflow the
// network device's queue, and each lost packet delays a host by 200 ms.
const writeAlone = 20 * time.Millisecond

// post writes to hosts for the replica's loop, in rounds. No write waits for a host, so one host delays no other.
// The zero post is ready, and has no goroutine while it has nothing to write.
type post struct {
	mu      sync.Mutex
	due     []*box
	writing bool
}

// box has the messages for one connection, which are written one at a time and in order. Each replaces
// the last, if that is only a standing or a relayed answer. So few wait for a host that is slow to read.
type box struct {
	post  *post
	conn  interface{ WhenSent(func()) bool }
	write func(*wire.Down)
	// again is b.fallDue, made once.
	again func()

	// These are under the post's lock. busy is true from when the box gets a message until it is found empty.
	messages []*wire.Down
	busy     bool
}

func (p *post) newBox(conn interface{ WhenSent(func()) bool }, write func(*wire.Down)) *box {
	b := &box{post: p, conn: conn, write: write}
	b.again = b.fallDue
	return b
}

func (b *box) put(down *wire.Down) {
	b.post.mu.Lock()
	if n := len(b.messages) - 1; n >= 0 && b.messages[n].Welcome == nil && b.messages[n].Announcement == nil && down.Refusal == nil {
		b.messages = b.messages[:n]
	}
	wasBusy := b.busy
	b.messages, b.busy = append(b.messages, down), true
	b.post.mu.Unlock()
	if !wasBusy {
		b.fallDue()
	}
}

func (b *box) fallDue() {
	p := b.post
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.due = append(p.due, b); !p.writing {
		p.writing = true
		go p.writeAll()
	}
}

func (p *post) writeAll() {
	for round := p.nextRound(); len(round) > 0; round = p.nextRound() {
		poll.Spread(round, writeAlone, (*box).writeNext)
	}
}

func (p *post) nextRound() (round []*box) {
	p.mu.Lock()
	defer p.mu.Unlock()
	round, p.due = p.due, nil
	p.writing = len(round) > 0
	return round
}

// writeNext writes the box's first message, once the kernel has taken the one before.
func (b *box) writeNext() {
	if b.conn.WhenSent(b.again) {
		return
	}
	b.post.mu.Lock()
	down := b.messages[0]
	b.messages = slices.Delete(b.messages, 0, 1)
	b.post.mu.Unlock()

	b.write(down)

	b.post.mu.Lock()
	more := len(b.messages) > 0
	b.busy = more
	b.post.mu.Unlock()
	if more {
		b.fallDue()
	}
}
