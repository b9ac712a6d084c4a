// Package trunk carries hosts' live messages between a follower and the leader, many to a packet.
//
// Each replica of a large cell has a Relay, which keeps trunks open to the Hub of every other replica. So a new leader has them at
// once. Package relay has the protocol that makes up for what a trunk loses. The invariants are:
//
//  1. Nothing waits for a trunk. A message that finds its trunk gone or full is dropped.
//  2. A session is offered only a trunk that is alive, from a replica that is near. When a trunk ends, its sessions are told.
package trunk

import (
	"context"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// Service is the name under which a Hub is served.
const Service = "trunk"

const (
	// perPeer is the number of trunks from a relay to each hub. The leader checks each trunk's batches on one core.
	perPeer = 2
	// gatherFor is how long a message waits for others to share its frame.
	gatherFor = 2 * time.Millisecond
	// Each end sends a frame at least once in pulseEvery.
	pulseEvery     = 100 * time.Millisecond
	maxQueuedBytes = 8 << 20
	// envelopeBytes is about the memory of an envelope, without its message.
	envelopeBytes = 96
)

// pipe is one end of a trunk.
type pipe struct {
	conn *link.Conn
	wake chan struct{}

	mu          sync.Mutex
	next        *wire.TrunkFrame
	queuedBytes int
}

func newPipe(conn *link.Conn) *pipe {
	return &pipe{conn: conn, wake: make(chan struct{}, 1), next: new(wire.TrunkFrame)}
}

// put queues a message, and reports false if there is no room.
func (p *pipe) put(envelope *wire.Relayed) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queuedBytes > maxQueuedBytes {
		return false
	}
	p.next.Messages = append(p.next.Messages, envelope)
	p.queuedBytes += envelopeBytes + len(envelope.Message)
	p.raise()
	return true
}

func (p *pipe) ping(value int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.next.Ping = value
	p.raise()
}

func (p *pipe) raise() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// run sends what is queued and gives each frame that arrives to take, until ctx ends or the other end fails or is silent for so long.
func (p *pipe) run(ctx context.Context, silence time.Duration, take func(*wire.TrunkFrame)) {
	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = p.conn.Close() }) // which ends any send or receive
	sending.Go(func() {
		defer cancel()
		p.sendFrames(ctx)
	})
	for {
		frame := new(wire.TrunkFrame)
		if p.conn.ReadWithin(silence) != nil || p.conn.RecvSteadily(frame, silence, func() {}) != nil {
			return
		}
		take(frame)
	}
}

func (p *pipe) sendFrames(ctx context.Context) {
	for pulse := time.Tick(pulseEvery); ; {
		select {
		case <-p.wake:
			time.Sleep(gatherFor)
		case <-pulse:
		case <-ctx.Done():
			return
		}
		if p.conn.Send(p.takeFrame()) != nil {
			return
		}
	}
}

func (p *pipe) takeFrame() (frame *wire.TrunkFrame) {
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-p.wake: // it was raised for this frame
	default:
	}
	frame, p.next, p.queuedBytes = p.next, new(wire.TrunkFrame), 0
	return frame
}
