package light

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/agent/shipper"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const (
	// patience is for a welcome. It is as long as a dial may take, since hanging up on a crowded leader only adds a handshake.
	patience   = 10 * time.Second
	retryEvery = 100 * time.Millisecond
)

var errFinal = errors.New("a light host cannot go on")

// session is one connection. Its fields are under the host's lock.
type session struct {
	conn   *link.Conn
	window time.Duration
	sent   event.Seq
	seen   uint64
	// These are as the store last gave them.
	pace, stride, rest, crowd time.Duration
}

// ship keeps a connection to the leader until ctx ends, or the host cannot go on.
func (h *Host) ship(ctx context.Context) error {
	var leader string
	for turn := 0; ctx.Err() == nil; {
		addr, hinted := leader, leader != ""
		if !hinted {
			addr = h.cfg.Replicas[turn%len(h.cfg.Replicas)]
			turn++
		}
		var err error
		if leader, err = h.converse(ctx, addr); errors.Is(err, errFinal) {
			return err
		}
		if hinted || leader == "" {
			leader = ""
			clock.Sleep(ctx, retryEvery/2+rand.N(retryEvery))
		}
	}
	return ctx.Err()
}

// converse runs one connection. It returns the leader, if the replica named another.
func (h *Host) converse(ctx context.Context, addr string) (leader string, err error) {
	conn, err := h.cfg.Net.Ranked(link.HostRank).Dial(ctx, addr, wire.ShipService)
	if err != nil {
		return "", err
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	s := &session{conn: conn}
	var down wire.Down
	group.Go(func() error {
		err := conn.Send(h.hello())
		for silence := patience; err == nil; {
			if err = errors.Join(conn.SetReadDeadline(time.Now().Add(silence)), conn.Recv(&down)); err != nil {
				break
			}
			if err = h.hear(s, &down); err == nil && down.Welcome != nil {
				group.Go(func() error { return h.transmit(ctx, s) })
			}
			if s.window > 0 {
				silence = shipper.BaseSilence + s.pace + s.rest + s.crowd
			}
		}
		return err
	})
	err = group.Wait()
	return down.GetRefusal().GetLeader(), err
}

func (h *Host) hello() *wire.Up {
	h.mu.Lock()
	defer h.mu.Unlock()
	epoch := &wire.JournalEpoch{Epoch: uint32(h.epoch), JournalId: h.journalID, Runs: runs.Unnamed(h.journalID).Wire(), Saved: uint64(h.saved())}
	if h.cfg.Ack == producer.AckLanded {
		epoch.FenceAfterMs = uint32(producer.DefaultFenceAfter.Milliseconds())
	}
	return &wire.Up{Hello: &wire.Hello{
		Version: wire.ShipVersion, CellId: h.cellID, Host: h.cfg.Host, Epochs: []*wire.JournalEpoch{epoch}, Ceiling: int64(h.floor),
		GraceMs: uint32(producer.DefaultGrace.Milliseconds()), MaxSkewMs: uint32(producer.DefaultMaxSkew.Milliseconds()),
	}}
}

func (h *Host) hear(s *session, down *wire.Down) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.numbering.Hear(down)
	switch r := down.Refusal; {
	case r == nil:
	case r.Kind == wire.RefusalKind_REFUSAL_DENIED, r.Kind == wire.RefusalKind_REFUSAL_BAD_BATCH:
		return fmt.Errorf("%w: %s", errFinal, r.Message)
	default:
		return errors.New(r.Message)
	}
	s.pace, s.stride = time.Duration(down.PaceMs)*time.Millisecond, time.Duration(down.StrideMs)*time.Millisecond
	s.rest = time.Duration(down.RestMs) * time.Millisecond
	if down.Hosts > 0 {
		s.crowd = shipper.Crowd(int(down.Hosts))
	}
	standing := down.Standing
	if standing == nil {
		return nil
	}
	if standing.State != wire.State_STATE_LIVE {
		return fmt.Errorf("%w: its epoch has %s", errFinal, standing.State)
	}
	s.seen = max(s.seen, standing.Index)
	if w := down.Welcome; w != nil {
		h.cellID, h.epoch, h.floor = w.CellId, event.Epoch(w.Epoch), max(h.floor, event.Time(standing.Bound))
		s.window, s.sent = time.Duration(w.WindowSeconds)*time.Second, event.Seq(standing.Seq)
		h.announce()
	}
	if seq := event.Seq(standing.Seq); seq > h.landed {
		h.landed = seq
		h.unlanded = slices.DeleteFunc(h.unlanded, func(b *wire.Batch) bool { return lastOf(b) <= seq })
		h.cfg.OnLanded(h.epoch, seq)
		h.announce()
	}
	return nil
}

func lastOf(b *wire.Batch) event.Seq { return event.Seq(b.FirstSeq) + event.Seq(b.Count) - 1 }

// transmit sends once in each pace, on the next beat if a caller waits, and as soon as its bound can pass a window's end.
// The machine's own clock stands in for the cell clock, so that all hosts keep one beat.
func (h *Host) transmit(ctx context.Context, s *session) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var paced, closing time.Time
	var end event.Time // the next window's end that no bound has reached
	for next := time.Now(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-h.hurry:
			next = earlier(next, multipleAfter(time.Now(), shipper.LiveEvery))
			timer.Reset(time.Until(next))
			continue
		case <-timer.C:
		}
		h.mu.Lock()
		ups := h.due(s)
		bound := event.Time(ups[len(ups)-1].Batch.Bound)
		pace, stride, rest, crowd := s.pace, max(s.stride, shipper.LiveEvery), s.rest, s.crowd
		h.mu.Unlock()
		for _, up := range ups {
			if err := s.conn.Send(up); err != nil {
				return err
			}
		}
		now := time.Now()
		switch {
		case paced.IsZero():
			paced = multipleAfter(now.Add(rand.N(pace+1)), stride)
		case next != closing || !now.Before(paced): // if a window's end moved the turns, they would bunch
			paced = multipleAfter(now.Add(max(pace, shipper.Heartbeat)+rest-stride), stride)
		}
		if bound >= end || !now.Before(closing) {
			end = max(end, bound.Window(s.window).Add(s.window))
			wall := h.cfg.Clock.Now().Wall
			slow := max(event.TimeOf(now).Sub(wall), 0)
			reach := max(end.Add(producer.DefaultGrace).Sub(wall), 0)
			closing = multipleAfter(now.Add(reach+max(rand.N(crowd/8+1)-slow, 0)), shipper.LiveEvery)
		}
		next = earlier(paced, closing)
		timer.Reset(time.Until(next))
	}
}

// due returns the messages to send now: all the events that this connection has not carried, or else a bound alone.
func (h *Host) due(s *session) (ups []*wire.Up) {
	if len(h.waiting) > 0 {
		h.encode()
	}
	for _, batch := range h.unlanded {
		if lastOf(batch) > s.sent {
			numbered := &wire.Batch{FirstSeq: batch.FirstSeq, Count: batch.Count, SumBefore: batch.SumBefore, Sum: batch.Sum, Block: batch.Block, Bound: batch.Bound}
			if err := h.numbering.Number(numbered, nil, event.Unset, h.cfg.Clock.Now().Boot); err != nil {
				h.failure = err
			}
			ups = append(ups, &wire.Up{Batch: numbered, Seen: s.seen})
		}
	}
	if len(ups) == 0 || event.Time(ups[len(ups)-1].Batch.Bound) < h.bound().Add(-shipper.LiveEvery) {
		ups = append(ups, &wire.Up{Batch: h.boundAlone(), Seen: s.seen})
	}
	ups[len(ups)-1].Report = &wire.Report{SavedSeq: uint64(h.encoded)}
	s.sent = h.encoded
	return ups
}

func multipleAfter(t time.Time, period time.Duration) time.Time {
	return t.Add(period - time.Duration(t.UnixNano())%period)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
