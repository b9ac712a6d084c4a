// Package poll reads and writes thousands of sockets from a few goroutines.
//
// Go wakes a goroutine, and often a thread, for each message on each socket. That costs more than a small message does.
// So a socket that has nothing to read is parked: it leaves Go's poller, and has no goroutine. A Poller then gives all the
// parked sockets that have bytes a turn, in one round. A socket that needs more than a turn goes back to a goroutine.
//
// The invariants are:
//
//  1. No round and no write waits for a peer.
//  2. A socket has one reader at a time: a goroutine, or a turn. It is resumed exactly once for each time that it is parked.
//  3. Bytes that are written reach the kernel in order, or else the socket is closed.
package poll

import (
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// With more than fewSockets parked, a round begins gatherFor after the first bytes come, so that it finds many.
	fewSockets, gatherFor = 64, 2 * time.Millisecond
	// A round takes on another goroutine after each readAlone.
	readAlone = 2 * time.Millisecond
	// sweepEvery is the time between looks for sockets that have been silent for too long.
	sweepEvery = 2 * time.Second
)

// Poller gives parked sockets their turns. It is safe for concurrent use.
type Poller struct {
	// set is the epoll set of the parked sockets. bell is another, which Go's poller watches. It has only set, and only while
	// Run waits, so that bytes which come at any other time wake no thread.
	set  int
	bell *os.File
	// roundBegan is nil between rounds.
	roundBegan atomic.Pointer[time.Time]

	mu     sync.Mutex
	parked map[int32]*Socket // by descriptor
}

// New returns a Poller, which the caller must Run, and then Close once all of its sockets are closed.
func New() (*Poller, error) {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(set))
	}
	err = errors.Join(unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, set, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	p := &Poller{set: set, bell: os.NewFile(uintptr(bell), "epoll"), parked: map[int32]*Socket{}}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// Close frees the Poller's descriptors.
func (p *Poller) Close() error { return errors.Join(p.bell.Close(), unix.Close(p.set)) }

// Wrap returns a listener that accepts a *Socket for each of l's connections.
func (p *Poller) Wrap(l net.Listener) net.Listener { return listener{l, p} }

type listener struct {
	net.Listener
	poller *Poller
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Socket{Conn: conn, poller: l.poller, file: conn.(file)}, nil
}

// Run gives turns until ctx ends, and calls roundEnded after each round.
func (p *Poller) Run(ctx context.Context, roundEnded func()) error {
	defer context.AfterFunc(ctx, func() { _ = p.bell.SetReadDeadline(time.Now()) })()
	var events []unix.EpollEvent
	var ready []*Socket
	for {
		if err := p.bell.SetReadDeadline(time.Now().Add(sweepEvery)); err != nil || ctx.Err() != nil {
			return err
		}
		err := p.await()
		for ; err == nil; err = p.await() {
			crowd := p.count()
			if crowd > fewSockets {
				time.Sleep(gatherFor)
			}
			events = slices.Grow(events[:0], crowd+1)[:crowd+1]
			ready = p.appendReady(ready[:0], events)
			began := time.Now()
			p.roundBegan.Store(&began)
			Spread(ready, readAlone, func(s *Socket) { s.takeTurn(began) })
			p.roundBegan.Store(nil)
			clear(ready)
			roundEnded()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		p.sweep()
	}
}

// await returns once some parked socket has bytes or has ended, or at the bell's deadline.
func (p *Poller) await() error {
	bell, err := p.bell.SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	armed := false
	err = bell.Read(func(fd uintptr) (done bool) {
		if !armed {
			armed, failure = true, unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, p.set, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		}
		return failure != nil || readyNow(int(fd), make([]unix.EpollEvent, 1)) > 0
	})
	return errors.Join(err, failure)
}

func (p *Poller) appendReady(ready []*Socket, events []unix.EpollEvent) []*Socket {
	events = events[:readyNow(p.set, events)]
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range events {
		if s := p.parked[e.Fd]; s != nil {
			ready = append(ready, s)
		}
	}
	return ready
}

// Round returns how long the present round has lasted. Bytes on parked sockets have waited for up to twice that.
func (p *Poller) Round() time.Duration {
	if began := p.roundBegan.Load(); began != nil {
		return time.Since(*began)
	}
	return 0
}

func (p *Poller) sweep() {
	p.mu.Lock()
	all := slices.Collect(maps.Values(p.parked))
	p.mu.Unlock()
	now := time.Now()
	for _, s := range all {
		s.closeIfSilent(now)
	}
}

func (p *Poller) count() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.parked)
}

func (p *Poller) add(s *Socket) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	err := unix.EpollCtl(p.set, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(s.fd)})
	if err == nil {
		p.parked[int32(s.fd)] = s
	}
	return err
}

func (p *Poller) remove(s *Socket) {
	_ = unix.EpollCtl(p.set, unix.EPOLL_CTL_DEL, s.fd, nil) // fails only if it is not there
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.parked, int32(s.fd))
}
