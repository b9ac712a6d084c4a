package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// A replica has two lanes to each peer: one for control messages, so that a heartbeat never waits
// behind an append, and one for bulk. A copy of the log gets a third.
// A lane is a bundle of connections that take messages in turn,
// because one TCP stream cannot fill a fast link. The receiver reads them in the same turn, which
// keeps the order with no buffer. If any connection fails, the bundle is replaced.
//
// A packet that is lost twice holds its connection up for longer than an election timeout. So
// heartbeats also use further control lanes in turn, and all would have to stall at once.
//
// A connection's first frame is
//
//	version (1) | stripes (1) | this stripe (1) | bundle id (8)
//
// and each later one is a peermsg.Message. The receiver sends only empty frames, as a sign of life.
const (
	peerService      = "raft"
	transportVersion = 3
	greetingBytes    = 11

	controlLanes = 3
	bulkStripes  = 4
	maxStripes   = 16
	maxQueued    = 512 // messages for one connection; more are dropped, and Raft sends them again

	dialTimeout = time.Second
	redialAfter = 50 * time.Millisecond
	closingFor  = 300 * time.Millisecond
	pulseEvery  = 250 * time.Millisecond
	// TCP backs off during a cut, so a new connection resumes sooner than a silent one.
	deadAfter = 2 * time.Second
	idleAfter = time.Minute
	// A lane that has lasted this long shows that its peer is up.
	prepareAfter = dialTimeout + deadAfter
)

// transport is the sending side. It is used from the loop only.
type transport struct {
	net     *link.Net
	log     *slog.Logger
	traffic *traffic
	ctx     context.Context
	cancel  context.CancelFunc
	wg      sync.WaitGroup
	lanes   map[lane]*bundle
	beats   map[string]int // the lane of the last heartbeat to each peer
	// gone, if set, is told of a peer whose connection has ended and whose port is closed. It is called off the loop.
	gone func(addr string)
}

type lane struct {
	addr    string
	stripes int
	control int // which of the control lanes
}

type bundle struct {
	ctx    context.Context // ends when any connection does
	cancel context.CancelFunc
	queues []chan *peermsg.Message
	turn   int
	opened time.Time
}

func newTransport(net *link.Net, log *slog.Logger, counts *traffic) *transport {
	ctx, cancel := context.WithCancel(context.Background())
	return &transport{net: net, log: log, traffic: counts, ctx: ctx, cancel: cancel, lanes: map[lane]*bundle{}, beats: map[string]int{}}
}

func (t *transport) close() {
	t.cancel()
	t.wg.Wait()
}

// send never blocks.
func (t *transport) send(m *peermsg.Message) {
	l := lane{addr: m.To, stripes: 1}
	switch {
	case m.Bulk():
		l.stripes = bulkStripes
	case m.Heartbeat():
		l.control = (t.beats[m.To] + 1) % controlLanes
		t.beats[m.To] = l.control
	}
	b := t.bundleOf(l, redialAfter)
	if b == nil {
		return
	}
	if l.stripes == 1 && time.Since(b.opened) > prepareAfter {
		t.prepareToLead(m.To)
	}
	if m.Probe() && len(b.queues[b.turn]) > 0 {
		return
	}
	select {
	case b.queues[b.turn] <- m:
		b.turn = (b.turn + 1) % len(b.queues)
	default:
	}
}

// bundleOf opens the lane if need be. It returns nil if the lane has failed, and was opened less than pause ago.
func (t *transport) bundleOf(l lane, pause time.Duration) *bundle {
	b := t.lanes[l]
	if b == nil || b.ctx.Err() != nil {
		if b != nil && time.Since(b.opened) < pause {
			return nil
		}
		b = t.open(l)
		t.lanes[l] = b
	}
	return b
}

// prepareToLead keeps open the lanes that a leader needs to a peer. After an election, their handshakes would compete with thousands of hosts'.
func (t *transport) prepareToLead(addr string) {
	t.bundleOf(lane{addr: addr, stripes: bulkStripes}, prepareAfter)
	for control := range controlLanes {
		t.bundleOf(lane{addr: addr, stripes: 1, control: control}, prepareAfter)
	}
}

func (t *transport) open(l lane) *bundle {
	b, id := &bundle{opened: time.Now()}, rand.Uint64()
	b.ctx, b.cancel = context.WithCancel(t.ctx)
	for stripe := range l.stripes {
		queue := make(chan *peermsg.Message, maxQueued)
		b.queues = append(b.queues, queue)
		greeting := binary.BigEndian.AppendUint64([]byte{transportVersion, byte(l.stripes), byte(stripe)}, id)
		t.wg.Go(func() {
			connected, err := t.carry(b.ctx, l.addr, greeting, queue)
			failed := b.ctx.Err() == nil
			if b.cancel(); !failed {
				return
			}
			t.log.Debug("no connection to a replica", "replica", l.addr, "error", err)
			if connected && l.stripes == 1 && l.control == 0 && t.gone != nil && t.portCloses(l.addr) {
				t.gone(l.addr)
			}
		})
	}
	return b
}

// portCloses reports whether a peer's port is closed, or soon will be. A process with thousands of connections takes a while to close all.
func (t *transport) portCloses(addr string) bool {
	ctx, cancel := context.WithTimeout(t.ctx, closingFor)
	defer cancel()
	for !t.net.Refuses(ctx, addr) {
		if !clock.Sleep(ctx, closingFor/20) {
			return false
		}
	}
	return true
}

// dial gives up soon on a peer that does not accept the connection. One that has accepted is
// alive, and gets longer for the handshakes, which take several round trips.
func (t *transport) dial(ctx context.Context, addr string) (*link.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unanswered := time.AfterFunc(dialTimeout, cancel)
	defer unanswered.Stop()
	return t.net.DialNoting(ctx, addr, peerService, func() { unanswered.Stop() })
}

// carry sends a queue over one connection, until it fails or falls idle.
func (t *transport) carry(ctx context.Context, addr string, greeting []byte, queue <-chan *peermsg.Message) (connected bool, err error) {
	conn, err := t.dial(ctx, addr)
	if err != nil {
		return false, err
	}
	defer t.traffic.watch(addr, conn, t.log)()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	dead := make(chan struct{})
	go func() {
		defer close(dead)
		for {
			_ = conn.SetReadDeadline(time.Now().Add(deadAfter))
			if _, err := conn.RecvBytes(nil); err != nil {
				break
			}
			t.traffic.notePulse(addr)
		}
		_ = conn.Close()
	}()
	idle := time.NewTimer(idleAfter)
	defer idle.Stop()
	for err = conn.SendBytes(greeting); err == nil; {
		select {
		case m := <-queue:
			err = conn.SendBytes(m.Encode()...)
			idle.Reset(idleAfter)
		case <-dead:
			err = errors.New("the connection was closed or fell silent")
		case <-idle.C:
			err = errors.New("the connection is idle")
		}
	}
	_ = conn.Close()
	<-dead
	return true, err
}

// arrivals is the receiving side: the bundles that have a connection.
type arrivals struct {
	mu      sync.Mutex
	bundles map[uint64]*arrival
}

// arrival passes a token round the connections of a bundle.
type arrival struct {
	turns  []chan struct{}
	ctx    context.Context
	cancel context.CancelFunc
}

func (a *arrivals) join(ctx context.Context, id uint64, stripes int) *arrival {
	a.mu.Lock()
	defer a.mu.Unlock()
	b := a.bundles[id]
	if b == nil {
		b = &arrival{}
		b.ctx, b.cancel = context.WithCancel(ctx)
		for range stripes {
			b.turns = append(b.turns, make(chan struct{}, 1))
		}
		b.turns[0] <- struct{}{}
		a.bundles[id] = b
	}
	return b
}

func (a *arrivals) leave(id uint64, b *arrival) {
	b.cancel()
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.bundles, id)
}

// receive serves one connection from a peer.
func (r *Replica) receive(ctx context.Context, a *arrivals, conn *link.Conn, peer link.Peer) {
	_ = conn.SetReadDeadline(time.Now().Add(deadAfter))
	greeting, err := conn.RecvBytes(nil)
	if err != nil {
		return
	}
	if len(greeting) != greetingBytes || greeting[0] != transportVersion || greeting[1] > maxStripes || greeting[2] >= greeting[1] {
		r.cfg.Log.Warn("a peer speaks another version of the replica protocol", "peer", peer, "want", transportVersion)
		return
	}
	stripes, stripe, id := int(greeting[1]), int(greeting[2]), binary.BigEndian.Uint64(greeting[3:])
	b := a.join(ctx, id, stripes)
	var pulsing sync.WaitGroup
	defer pulsing.Wait()
	defer a.leave(id, b)
	pulsing.Go(func() { pulse(b, conn, r.cfg.Net.Beat()) })
	var sender *string // the address that the certificate was found good for
	checkCell := r.cfg.Net.CellCheck(conn)
	for len(b.turns) == stripes {
		_ = conn.SetReadDeadline(time.Now().Add(2 * idleAfter))
		frame, err := conn.RecvBytes(nil)
		if err != nil {
			return
		}
		m, err := peermsg.Decode(frame)
		if err != nil {
			r.cfg.Log.Warn("bad message from a replica", "peer", peer, "error", err)
			return
		}
		if err := checkCell(); err != nil { // each time, as this replica may have joined a cell
			r.cfg.Log.Warn("a replica of another cell is not heard", "error", err)
			return
		}
		if from := m.From; sender == nil || *sender != from {
			if !conn.MayBeFrom(from) {
				r.cfg.Log.Warn("a replica's certificate is not for the address that it gives as its own", "peer", peer, "address", from)
				return
			}
			sender = new(from)
		}
		select {
		case <-b.turns[stripe]:
		case <-b.ctx.Done():
			return
		}
		if !r.put(context.Background(), r.inbox, func(now clock.Now) { r.core.Step(m, now) }) {
			return
		}
		select {
		case b.turns[(stripe+1)%stripes] <- struct{}{}:
		default: // there is one token, so there is always room
		}
	}
}

// pulse sends signs of life, and closes the connection when its bundle ends.
func pulse(b *arrival, conn *link.Conn, beat clock.Beat) {
	defer b.cancel()
	for err := error(nil); err == nil && clock.Sleep(b.ctx, beat.Until(pulseEvery)); {
		_ = conn.SetWriteDeadline(time.Now().Add(deadAfter))
		err = conn.SendBytes()
	}
	_ = conn.Close()
}
