package trunk

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/relay"
)

const (
	reviewEvery, redialAfter = time.Second, 500 * time.Millisecond
	// hubSilence only frees the connection. It is the hub that takes hosts off a trunk.
	hubSilence = 3 * time.Second
)

// Relay is a replica's end of its trunks to the other replicas. It is safe for concurrent use, and the zero Relay is ready to Run.
type Relay struct {
	// Passed counts the hosts' messages that have been queued for a trunk.
	Passed atomic.Int64

	mu    sync.Mutex
	pipes map[uint64]*pipe // by trunk
	hosts map[uint64]*Host // by the token that each last gave
}

// Run keeps trunks to the replicas that peers returns, until ctx ends. self is the address at which hosts know this replica.
func (r *Relay) Run(ctx context.Context, net *link.Net, self string, peers func() []string) {
	var running sync.WaitGroup
	defer running.Wait()
	stops := map[string]context.CancelFunc{}
	for clock.Sleep(ctx, net.Beat().Until(reviewEvery)) {
		wanted := peers()
		for addr, stop := range stops {
			if !slices.Contains(wanted, addr) {
				stop()
				delete(stops, addr)
			}
		}
		for _, addr := range wanted {
			if addr == self || stops[addr] != nil {
				continue
			}
			ctx, stop := context.WithCancel(ctx)
			stops[addr] = stop
			for range perPeer {
				running.Go(func() {
					for r.carry(ctx, net, self, addr); clock.Sleep(ctx, redialAfter); {
						r.carry(ctx, net, self, addr)
					}
				})
			}
		}
	}
}

// carry runs one trunk until it fails.
func (r *Relay) carry(ctx context.Context, net *link.Net, self, addr string) {
	dialing, cancel := context.WithTimeout(ctx, hubSilence)
	defer cancel()
	conn, err := net.Dial(dialing, addr, Service)
	if err != nil {
		return // the replica is down, or of a release that has no hub
	}
	id, p := rand.Uint64()|1, newPipe(conn)
	p.next.Trunk, p.next.Replica = id, self
	r.mu.Lock()
	if r.pipes == nil {
		r.pipes, r.hosts = map[uint64]*pipe{}, map[uint64]*Host{}
	}
	r.pipes[id] = p
	r.mu.Unlock()

	p.run(ctx, hubSilence, func(frame *wire.TrunkFrame) {
		if frame.Ping != 0 {
			p.ping(frame.Ping)
		}
		r.answer(frame.Messages)
	})

	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.pipes, id)
}

func (r *Relay) answer(envelopes []*wire.Relayed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, envelope := range envelopes {
		if h := r.hosts[envelope.Token]; h != nil {
			h.Tell(&wire.Down{Relayed: envelope})
		}
	}
}

// Host is one idle connection.
type Host struct {
	// Tell queues a message for the host, and must not block.
	Tell func(*wire.Down)

	token uint64 // under the Relay's lock
}

// Pass sends a host's message on to the leader, and notes where the answers go.
func (r *Relay) Pass(h *Host, envelope *wire.Relayed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.pipes[envelope.Trunk]
	if p == nil || len(envelope.Message) > relay.MaxBytes {
		return
	}
	if r.hosts[envelope.Token] != h {
		r.forget(h)
		h.token, r.hosts[envelope.Token] = envelope.Token, h
	}
	if p.put(&wire.Relayed{Token: envelope.Token, Message: envelope.Message}) {
		r.Passed.Add(1)
	}
}

// Forget ends the calls of a host's Tell.
func (r *Relay) Forget(h *Host) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forget(h)
}

func (r *Relay) forget(h *Host) {
	if r.hosts[h.token] == h {
		delete(r.hosts, h.token)
	}
}
