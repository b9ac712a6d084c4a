package producer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const (
	dialPatience      = 250 * time.Millisecond // before the next replica is tried
	dialKeep          = 2 * time.Second        // how long a late connection waits to be used
	maxSlowness       = time.Second
	backOffHandshakes = 8
)

// dialer moves on quickly from a replica that does not answer, so that a frozen leader or the end
// of an outage costs little. The dial goes on, and serves a later attempt, so a slow link
// connects too. While a replica has accepted a connection and not yet answered on it, it gets no
// other, since handshakes that pile up would keep an overloaded leader overloaded.
type dialer struct {
	net   *link.Net
	to    map[string]*target
	pace  time.Duration // as the cell last set it
	small bool          // the cell has welcomed this host, and set no pace
	dials sync.WaitGroup
}

type target struct {
	ready     chan dialed
	accepted  atomic.Int32 // connections in their handshake
	handshake atomic.Int64 // how long the last one took; it doubles while they fail
}

type dialed struct {
	conn *link.Conn
	took time.Duration
}

func (d *dialer) dial(ctx context.Context, addr string) (*link.Conn, time.Duration, error) {
	if d.to[addr] == nil {
		d.to[addr] = &target{ready: make(chan dialed)}
	}
	to, failed := d.to[addr], make(chan error, 1)
	// In a crowded cell every replica is slow, and moving on only adds handshakes.
	patience := dialPatience + 2*max(d.pace, d.slowness(addr))
	select {
	case late := <-to.ready:
		return late.conn, late.took, nil
	default:
	}
	if to.accepted.Load() == 0 {
		d.dials.Go(func() { d.attempt(ctx, addr, to, failed) })
	}
	select {
	case got := <-to.ready:
		return got.conn, got.took, nil
	case err := <-failed:
		return nil, 0, err
	case <-time.After(patience):
		return nil, 0, fmt.Errorf("%s has not answered in %v", addr, patience)
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
}

// ended takes what a try has shown of the cell.
func (d *dialer) ended(welcomed bool, pace time.Duration) {
	d.pace, d.small = pace, (d.small || welcomed) && pace == 0
}

// slowness tells how crowded a replica that has been tried is. In a small cell, a slow one has failed instead.
func (d *dialer) slowness(addr string) time.Duration {
	if d.small {
		return 0
	}
	return time.Duration(d.to[addr].handshake.Load())
}

// backOff is how much longer to wait after a try that got no welcome.
func (d *dialer) backOff(addr string) time.Duration {
	return rand.N(backOffHandshakes*d.slowness(addr) + 1)
}

func (d *dialer) attempt(ctx context.Context, addr string, to *target, failed chan<- error) {
	began, accepted := time.Now(), time.Time{}
	conn, err := d.net.DialNoting(ctx, addr, wire.ShipService, func() {
		accepted = time.Now()
		to.accepted.Add(1)
	})
	if !accepted.IsZero() {
		took := time.Since(accepted)
		if err != nil && took > dialPatience { // the replica had no time for it
			took = max(took, 2*time.Duration(to.handshake.Load()))
		}
		to.handshake.Store(int64(min(took, maxSlowness)))
		to.accepted.Add(-1)
	}
	if err != nil {
		failed <- err
		return
	}
	select {
	case to.ready <- dialed{conn, time.Since(began)}:
		return
	case <-time.After(dialKeep):
	case <-ctx.Done():
	}
	_ = conn.Close() // never used
}

// closeWith closes conn when ctx ends, which also ends any send or receive.
func closeWith(ctx context.Context, conn *link.Conn) {
	context.AfterFunc(ctx, func() { _ = conn.Close() }) // its errors show in those calls
}
