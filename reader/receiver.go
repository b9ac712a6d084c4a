package reader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
)

const (
	// A replica is given up after this much silence. On a link so slow that no frame arrives in
	// time the allowance doubles, and afterwards it follows the time that frames take.
	minSilence, maxSilence = 500 * time.Millisecond, 30 * time.Second
	// How long a replica is passed over. One that was silent costs a whole allowance to try again.
	restAfterRefusal, restAfterSilence = 100 * time.Millisecond, 2 * time.Second
)

// receiver is the goroutine that takes a stream's frames from one replica after another.
type receiver struct {
	client  *Client
	stream  *Stream
	options StreamOptions

	at        cell.Cursor // after the last page
	watermark event.Time
	pages     int
	silence   time.Duration
	served    time.Time // when a replica last sent a frame
}

// run returns io.EOF at the end of the stream.
func (r *receiver) run(ctx context.Context) error {
	r.silence, r.served = minSilence, time.Now()
	started, turns, forbidders := time.Now(), roster.Turns{}, map[string]bool{}
	for {
		if err := r.client.cell.Find(ctx); err != nil {
			return err
		}
		addrs := r.client.cell.Replicas()
		addr := turns.Next(addrs, rand.IntN(len(addrs))) // ties fall at random, which spreads readers
		if !clock.Sleep(ctx, min(turns[addr]-time.Since(started), restAfterRefusal)) {
			return r.stream.explain(ctx)
		}
		began, pages := time.Now(), r.pages
		err := r.follow(ctx, addr)
		if err == nil {
			return io.EOF
		}
		if ctx.Err() != nil {
			return r.stream.explain(ctx)
		}
		rest := restAfterRefusal
		delete(forbidders, addr)
		switch code := cell.CodeOf(err); {
		case code == cell.Forbidden: // one replica's certificate may be at fault, or another cell's
			forbidders[addr], rest = true, restAfterSilence
			if r.client.cell.Most(len(forbidders)) {
				return err
			}
		case code != "" && code != cell.Unavailable:
			return err
		case errors.Is(err, roster.ErrForeign):
			rest = roster.RestForeign
		case errors.Is(err, errSilent):
			rest = restAfterSilence
			if r.pages == pages && time.Since(began) < 2*r.silence {
				r.silence = min(2*r.silence, maxSilence)
			}
		}
		turns[addr] = time.Since(started) + rest
		r.stream.trouble.Store(new(fmt.Errorf("%s: %w", addr, err)))
		if limit := r.options.GiveUp; limit > 0 && time.Since(r.served) > limit {
			return cell.Errorf(cell.Unavailable, "no replica has served for %s; the last tried was %s: %v", limit, addr, err)
		}
	}
}

var errSilent = errors.New("the replica is silent")

// follow reads from one replica, and returns nil at the end of the stream.
func (r *receiver) follow(ctx context.Context, addr string) error {
	dialing, cancel := context.WithTimeout(ctx, r.silence)
	defer cancel()
	deadline, _ := dialing.Deadline()
	dial := r.client.net.DialWide
	if r.options.Host != "" {
		dial = r.client.net.Dial
	}
	conn, err := dial(dialing, addr, wire.ReadService)
	if err != nil {
		return silentAfter(deadline, err)
	}
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	request := r.options.wanted().Request()
	request.Cursor, request.Until, request.Follow = r.at.String(), r.options.Until.String(), r.options.Follow
	err = conn.Send(request)
	for done := false; err == nil && !done; {
		done, err = r.receive(ctx, addr, conn)
	}
	return err
}

func silentAfter(deadline time.Time, err error) error {
	if time.Now().Before(deadline) {
		return err
	}
	return errSilent
}

// receive takes one frame, and queues it as a page unless it is only a heartbeat.
func (r *receiver) receive(ctx context.Context, addr string, conn *link.Conn) (done bool, err error) {
	began := time.Now()
	deadline := began.Add(r.silence)
	if err := conn.SetReadDeadline(deadline); err != nil {
		return false, err
	}
	w := workPool.Get().(*work)
	if w.raw, err = conn.RecvBytes(w.raw); err != nil {
		return false, silentAfter(deadline, err)
	}
	frame := &w.frame
	if err := entry.ParseFrame(w.raw, frame); err != nil {
		return false, err
	}
	answer := roster.Answer{Cell: frame.CellId, Members: frame.Replicas, Current: frame.ErrorCode == ""}
	if err := r.client.cell.Heard(addr, answer); err != nil {
		return false, err
	}
	if frame.ErrorCode != "" {
		return false, &cell.Error{Code: cell.Code(frame.ErrorCode), Message: frame.ErrorMessage}
	}
	at := cell.Cursor{Cell: frame.CellId, Life: frame.Life, Index: frame.NextIndex, Offset: frame.NextOffset}
	if at.Compare(r.at) < 0 || frame.WindowSeconds == 0 {
		return false, errors.New("the replica sent a frame that does not continue the stream")
	}
	r.stream.trouble.Store(nil)
	defer func() { r.served = time.Now() }() // time spent waiting for the caller is no replica's fault
	done = frame.Done
	if at == r.at && r.pages > 0 {
		workPool.Put(w)
		return done, nil
	}
	if at != r.at {
		r.silence = min(max(2*time.Since(began), minSilence), maxSilence)
	}
	r.at, r.watermark, r.pages = at, max(r.watermark, event.Time(frame.Watermark)), r.pages+1
	p := &pending{page: Page{Cursor: at, Watermark: r.watermark, work: w}, ready: make(chan struct{})}
	p.bytes = min(int64(len(w.raw))*r.stream.growth.Load(), r.stream.roomBytes/2) // two pages always fit
	if err := r.stream.room.Acquire(ctx, p.bytes); err != nil {
		return false, err
	}
	select {
	case r.stream.pages <- p:
		r.stream.decode <- p
		return done, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}
