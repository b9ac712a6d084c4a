package producer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/shipper"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// dialKeep is how long a connection waits for an attempt to take it, before it becomes an idle connection.
const dialKeep = 50 * time.Millisecond

// dialer moves on quickly from a replica that does not answer, so that a frozen leader or the end
// of an outage costs little. The dial goes on, and serves a later attempt, so a slow link
// connects too. While a replica has accepted a connection and not yet answered on it, it gets no
// other, since handshakes that pile up would keep an overloaded leader overloaded. And the first
// dial that it accepts ends the others, or the end of an outage would begin them all at once.
type dialer struct {
	net       *link.Net
	handshake func(addr string, took time.Duration, failed bool) // as in the shipper; called from any goroutine
	dials     sync.WaitGroup
	idleConns *idleConns

	mu sync.Mutex
	to map[string]*target
}

type target struct {
	ready    chan dialed
	accepted atomic.Int32 // connections in their handshake

	mu         sync.Mutex
	unanswered map[*context.CancelFunc]bool
}

// await adds a dial to those that no connection has come of yet.
func (t *target) await(cancel *context.CancelFunc) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unanswered[cancel] = true
}

// settle takes a dial off that list, and reports false if another has ended it. One that was
// accepted ends the rest.
func (t *target) settle(cancel *context.CancelFunc, accepted bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.unanswered[cancel] {
		return false
	}
	delete(t.unanswered, cancel)
	if accepted {
		for other := range t.unanswered {
			(*other)()
		}
		clear(t.unanswered)
	}
	return true
}

type dialed struct {
	conn *link.Conn
	took time.Duration
}

// greet sends an attempt's hello, on an idle connection if there is one, and says how long the connection took to make.
// It gives up when turn ends. A dial that it has begun goes on until ctx ends.
func (d *dialer) greet(ctx, turn context.Context, attempt shipper.Attempt) (*link.Conn, time.Duration, error) {
	if conn := d.idleConns.greet(turn, attempt.Addr, attempt.Hello, attempt.Patience+2*attempt.Crowding()); conn != nil {
		return conn, 0, nil
	}
	conn, took, err := d.dial(ctx, turn, attempt.Addr, attempt.Patience)
	if err != nil {
		return nil, 0, err
	}
	if err := conn.Send(attempt.Hello); err != nil {
		return nil, 0, errors.Join(err, conn.Close())
	}
	return conn, took, nil
}

// lookAround has the leader announce itself, if it is among the addresses. See Shipper.LookAfter.
func (d *dialer) lookAround(ctx context.Context, addrs []string) {
	for _, addr := range addrs {
		if !d.idleConns.queue(addr, &wire.Up{Listens: true}) {
			d.begin(ctx, addr)
		}
	}
}

func (d *dialer) target(addr string) *target {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.to[addr] == nil {
		d.to[addr] = &target{ready: make(chan dialed), unanswered: map[*context.CancelFunc]bool{}}
	}
	return d.to[addr]
}

// begin dials a replica, unless a handshake with it is under way.
func (d *dialer) begin(ctx context.Context, addr string) <-chan error {
	to, failed := d.target(addr), make(chan error, 1)
	if to.accepted.Load() == 0 {
		d.dials.Go(func() { d.attempt(ctx, addr, to, failed) })
	}
	return failed
}

func (d *dialer) dial(ctx, turn context.Context, addr string, patience time.Duration) (*link.Conn, time.Duration, error) {
	to := d.target(addr)
	select {
	case late := <-to.ready:
		return late.conn, late.took, nil
	default:
	}
	failed := d.begin(ctx, addr)
	select {
	case got := <-to.ready:
		return got.conn, got.took, nil
	case err := <-failed:
		return nil, 0, err
	case <-time.After(patience):
		return nil, 0, fmt.Errorf("%s has not answered in %v", addr, patience)
	case <-turn.Done():
		return nil, 0, turn.Err()
	}
}

func (d *dialer) attempt(ctx context.Context, addr string, to *target, failed chan<- error) {
	began, accepted := time.Now(), time.Time{}
	dialing, cancel := context.WithCancel(ctx)
	defer cancel()
	to.await(&cancel)
	conn, err := d.net.Ranked(link.HostRank).DialNoting(dialing, addr, wire.ShipService, func() {
		if to.settle(&cancel, true) {
			accepted = time.Now()
			to.accepted.Add(1)
		}
	})
	if accepted.IsZero() && !to.settle(&cancel, false) {
		return
	}
	if !accepted.IsZero() {
		d.handshake(addr, time.Since(accepted), err != nil)
		to.accepted.Add(-1)
	}
	if err != nil {
		failed <- err
		return
	}
	select {
	case to.ready <- dialed{conn, time.Since(began)}:
	case <-time.After(dialKeep):
		d.idleConns.open(ctx, addr, conn)
	case <-ctx.Done():
		_ = conn.Close() // never used
	}
}

// closeWith closes conn when ctx ends, which also ends any send or receive, unless keep reports
// that it has prevented that.
func closeWith(ctx context.Context, conn *link.Conn) (keep func() bool) {
	return context.AfterFunc(ctx, func() { _ = conn.Close() }) // its errors show in those calls
}
