package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const (
	helloTimeout = 5 * time.Second
	// The core stops counting on a silent host much sooner. This only frees the connection.
	shipTimeout = 30 * time.Second
	// A refused host has this long to read why and hang up. Closing first, with its batches
	// unread, would reset the connection and could discard the refusal.
	refusalTimeout = time.Second
)

// ship serves one host's connection. This goroutine writes, and another reads.
func (s *server) ship(ctx context.Context, conn *link.Conn, peer link.Peer) {
	first, release, err := s.admission.receive(ctx, conn, largeFrame, helloTimeout, func() {})
	if err != nil {
		return
	}
	release()
	hello := first.Hello
	if err := mayShip(peer, hello); err != nil {
		s.refused(peer, conn, &wire.Down{Refusal: &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_DENIED, Message: err.Error()}})
		return
	}
	defer s.hostsConnected.Add(-1)
	if s.hostsConnected.Add(1) > s.maxHosts {
		why := fmt.Sprintf("the replica takes %d hosts, and has that many: split the cell, or raise its limit on open files", s.maxHosts)
		s.refused(peer, conn, &wire.Down{Refusal: &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_BUSY, Message: why}})
		return
	}
	box := &mailbox{wake: make(chan struct{}, 1)}
	var session *intake.Session // only on the loop
	if !s.replica.Do(func(now clock.Now) { session = s.core.Open(hello, peer.Name, box.put, now) }) {
		return
	}
	defer s.replica.Do(func(clock.Now) { s.core.Close(session) })

	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer conn.Close()
	welcomed := false
	var members []string // as the host last heard them
	for down := box.take(ctx); down != nil; down = box.take(ctx) {
		if down.Refusal != nil {
			if s.refused(peer, conn, down) && welcomed {
				select {
				case <-ctx.Done():
				case <-time.After(refusalTimeout):
				}
			}
			return
		}
		if present := s.replica.Status().Replicas; welcomed && !slices.Equal(present, members) {
			down.Replicas, members = present, present
		}
		if send(conn, down) != nil {
			return
		}
		if w := down.Welcome; w != nil {
			welcomed, members = true, w.Replicas
			checker := intake.NewChecker(event.Producer{Host: hello.Host, Epoch: event.Epoch(w.Epoch)}, s.replica.Identity().Window)
			checker.Reserve, checker.Retain = s.reserve, s.Retain
			reading.Go(func() {
				defer cancel()
				s.readBatches(ctx, conn, checker, session)
			})
		}
	}
}

func mayShip(peer link.Peer, hello *wire.Hello) error {
	switch {
	case hello == nil:
		return errors.New("the first message must be a hello")
	case peer.Is(link.Operator):
		return nil
	case hello.Fence:
		return fmt.Errorf("only an operator may fence and adopt a journal, and this is %v", peer)
	case hello.Host != peer.Name:
		return fmt.Errorf("%v may ship only as itself, not as %.300q", peer, hello.Host)
	}
	return nil
}

func (s *server) readBatches(ctx context.Context, conn *link.Conn, checker intake.Checker, session *intake.Session) {
	arriving := func() { s.replica.Do(func(now clock.Now) { s.core.Arriving(session, now) }) }
	for {
		up, release, err := s.admission.receive(ctx, conn, largeFrame, shipTimeout, arriving)
		if err != nil {
			return
		}
		m := s.admission.check(checker, up)
		if !s.replica.Do(func(now clock.Now) {
			s.core.Receive(session, m, now)
			release()
		}) {
			return
		}
	}
}

// refused records a refusal, and reports whether it was sent.
func (s *server) refused(peer link.Peer, conn *link.Conn, down *wire.Down) bool {
	kind := down.Refusal.Kind
	down.Refusal.CellId = s.replica.Status().CellID
	s.metrics.refusalsOf(kind).Inc()
	if kind == wire.RefusalKind_REFUSAL_DENIED || kind == wire.RefusalKind_REFUSAL_BAD_BATCH {
		s.Log.Warn("refused a host", "peer", peer.String(), "why", down.Refusal.Message)
	} else {
		s.Log.Debug("refused a host", "peer", peer.String(), "why", down.Refusal.Message)
	}
	return send(conn, down) == nil
}

func send(conn *link.Conn, down *wire.Down) error {
	if err := conn.SetWriteDeadline(time.Now().Add(shipTimeout)); err != nil {
		return err
	}
	return conn.Send(down)
}

// mailbox carries messages from the loop to a connection, and never makes the loop wait. It holds
// three at most: the welcome, the newest standing, and a refusal.
type mailbox struct {
	wake chan struct{}

	mu      sync.Mutex
	waiting []*wire.Down
}

func (m *mailbox) put(down *wire.Down) {
	m.mu.Lock()
	if n := len(m.waiting); n > 0 && m.waiting[n-1].Welcome == nil && down.Refusal == nil {
		m.waiting = m.waiting[:n-1]
	}
	m.waiting = append(m.waiting, down)
	m.mu.Unlock()
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

// take waits for the next message, and returns nil if ctx ends first.
func (m *mailbox) take(ctx context.Context) (down *wire.Down) {
	for {
		m.mu.Lock()
		if len(m.waiting) > 0 {
			down, m.waiting = m.waiting[0], append(m.waiting[:0], m.waiting[1:]...)
		}
		m.mu.Unlock()
		if down != nil {
			return down
		}
		select {
		case <-ctx.Done():
			return nil
		case <-m.wake:
		}
	}
}
