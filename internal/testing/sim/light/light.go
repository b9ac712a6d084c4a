// Package light is a host with no journal, for loading a cell with more hosts than a machine could run.
//
// A light host sends real blocks over a real connection, at the times at which a shipper would. It keeps
// what has not landed in memory, and has no ids to look up, no grants and no idle connections. So it has no
// relays either, and finds a new leader only by asking. It cannot come back from a restart or a drop.
package light

import (
	"context"
	crand "crypto/rand"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/agent/shipper"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// batchEvents is how many waiting events are encoded without waiting for the host's turn. It keeps a block within its limits.
const batchEvents = 4096

// Host has the methods of a producer.Producer that the simulator's traffic needs.
type Host struct {
	cfg       producer.Config
	journalID []byte
	stop      context.CancelFunc
	stopped   chan struct{}
	hurry     chan struct{} // wakes the sender

	mu       sync.Mutex
	changed  chan struct{} // closed at the next news from the store; nil if nobody waits
	failure  error
	cellID   uint64
	epoch    event.Epoch
	floor    event.Time // no later event is stamped before it
	holds    []producer.Hold
	tokens   int
	waiting  []event.Event // not yet in a batch
	unlanded []*wire.Batch
	encoded  event.Seq // the last event in a batch
	sum      event.Sum // after that event
	landed   event.Seq

	numbering shipper.Numbering
}

// Open starts a host. It uses the config's Host, Replicas, Net, Clock, Ack and OnLanded.
func Open(cfg producer.Config) *Host {
	h := &Host{cfg: cfg, journalID: make([]byte, 16), stopped: make(chan struct{}), hurry: make(chan struct{}, 1)}
	_, _ = crand.Read(h.journalID) // it never fails
	var ctx context.Context
	ctx, h.stop = context.WithCancel(context.Background())
	go func() {
		defer close(h.stopped)
		err := h.ship(ctx)
		h.mu.Lock()
		defer h.mu.Unlock()
		h.failure = err
		h.announce()
	}()
	return h
}

// Close ends the connection.
func (h *Host) Close() error {
	h.stop()
	<-h.stopped
	return nil
}

// Append stamps the events that have no time, and queues them all. With ack landed it returns once they have landed.
func (h *Host) Append(ctx context.Context, events []event.Event) ([]producer.Saved, error) {
	saved := make([]producer.Saved, len(events))
	h.mu.Lock()
	now := max(h.cfg.Clock.Now().Wall, h.floor)
	for i, e := range events {
		if e.Time == event.Unset {
			e.Time = now
		}
		h.release(e.Hold)
		e.Hold = ""
		h.waiting = append(h.waiting, e)
		saved[i] = producer.Saved{Epoch: h.epoch, Seq: h.saved(), Time: e.Time}
	}
	if len(h.waiting) >= batchEvents {
		h.encode()
	}
	failure := h.failure
	h.mu.Unlock()
	if failure == nil && h.cfg.Ack == producer.AckLanded {
		failure = h.WaitLanded(ctx)
	}
	return saved, failure
}

// Hold keeps the bound at or below the present time. It never lapses.
func (h *Host) Hold(time.Duration) (producer.Hold, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tokens++
	hold := producer.Hold{Token: strconv.Itoa(h.tokens), Time: max(h.cfg.Clock.Now().Wall, h.floor)}
	h.holds = append(h.holds, hold)
	return hold, nil
}

// Release ends a hold.
func (h *Host) Release(token string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.release(token)
}

func (h *Host) release(token string) {
	if token != "" {
		h.holds = slices.DeleteFunc(h.holds, func(hold producer.Hold) bool { return hold.Token == token })
	}
}

// WaitEnrolled returns once the host has an epoch.
func (h *Host) WaitEnrolled(ctx context.Context) error {
	return h.until(ctx, func() bool { return h.epoch != 0 })
}

// WaitLanded returns once all that was appended has landed. Those events do not wait for the pace.
func (h *Host) WaitLanded(ctx context.Context) error {
	select {
	case h.hurry <- struct{}{}:
	default:
	}
	return h.until(ctx, func() bool { return h.landed == h.saved() })
}

// until waits for a condition, which is tested under the lock.
func (h *Host) until(ctx context.Context, reached func() bool) error {
	for {
		h.mu.Lock()
		if failure := h.failure; failure != nil || reached() {
			h.mu.Unlock()
			return failure
		}
		if h.changed == nil {
			h.changed = make(chan struct{})
		}
		changed := h.changed
		h.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// The methods below need the lock.

func (h *Host) announce() {
	if h.changed != nil {
		close(h.changed)
		h.changed = nil
	}
}

func (h *Host) saved() event.Seq { return h.encoded + event.Seq(len(h.waiting)) }

// bound is what the host can promise of the events that it has yet to be given.
func (h *Host) bound() event.Time {
	bound := h.cfg.Clock.Now().Wall.Add(-producer.DefaultGrace)
	if len(h.holds) > 0 {
		bound = min(bound, h.holds[0].Time)
	}
	h.floor = max(h.floor, bound)
	return h.floor
}

type scratch struct {
	builder event.Builder
	prints  []event.Fingerprint
	block   []byte
}

// scratches are shared, so that the hosts of a process encode in memory that is in the cache.
var scratches = sync.Pool{New: func() any { return new(scratch) }}

// encode makes a batch of the waiting events.
func (h *Host) encode() {
	s, _ := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.builder.Reset()
	for i := range h.waiting {
		s.builder.Add(&h.waiting[i])
	}
	s.prints = s.builder.Fingerprints(s.prints[:0])
	s.block = block.Append(s.block[:0], &s.builder.Columns)
	batch := h.boundAlone()
	h.sum = h.sum.After(h.encoded+1, s.prints)
	batch.Count, batch.Sum, batch.Block = uint32(len(h.waiting)), uint64(h.sum), slices.Clone(s.block)
	h.encoded, h.waiting = h.saved(), h.waiting[:0]
	h.unlanded = append(h.unlanded, batch)
}

func (h *Host) boundAlone() *wire.Batch {
	return &wire.Batch{FirstSeq: uint64(h.encoded + 1), SumBefore: uint64(h.sum), Sum: uint64(h.sum), Bound: int64(h.bound())}
}
