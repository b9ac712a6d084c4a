package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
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
	// A stream leaves a busy leader at most this often, since the other replicas may be unable to serve.
	leaveLeaderEvery = 15 * time.Second
)

// receiver is the goroutine that takes a stream's frames from one replica after another.
type receiver struct {
	client  *Client
	stream  *Stream
	options StreamOptions

	needed    cell.Cursor // if set, a replica whose log begins later lacks events of the wanted times
	at        cell.Cursor // after the last page
	watermark event.Time
	cutoff    event.Time
	pages     int
	tables    entry.Tables
	definedTo uint64 // as in wire.ReadFrame
	silence   time.Duration
	served    time.Time // when a replica last sent a frame
	// A spread that could get no further is not tried again until then.
	spreadAfter time.Time
	leftLeader  time.Time // when the stream last left a busy leader
}

// run returns io.EOF at the end of the stream.
func (r *receiver) run(ctx context.Context) error {
	if err := r.findNeeded(ctx); err != nil {
		return err
	}
	r.silence, r.served = minSilence, time.Now()
	started, turns, forbidders := time.Now(), roster.Turns{}, map[string]bool{}
	var expiry cellclient.Expiry
	for {
		if err := r.client.cell.Find(ctx); err != nil {
			return err
		}
		addrs := r.client.cell.Replicas()
		addr := turns.Next(addrs, rand.IntN(len(addrs))) // ties fall at random, which spreads readers
		if !clock.Sleep(ctx, min(turns[addr]-time.Since(started), restAfterRefusal)) {
			return r.stream.explain(ctx)
		}
		began, pages, from := time.Now(), r.pages, r.at
		behind, err := r.follow(ctx, addr)
		if err == nil && behind != nil && !r.catchUp(ctx, behind) {
			continue
		}
		if err == nil {
			return io.EOF
		}
		if ctx.Err() != nil {
			return r.stream.explain(ctx)
		}
		if r.at != from {
			expiry = cellclient.Expiry{}
		}
		if errors.Is(err, errBusyLeader) {
			turns[addr], r.leftLeader = time.Since(started), time.Now()
			continue
		}
		if expiry.Settled(addrs, addr, err) {
			return expiry.Err
		}
		rest := restAfterRefusal
		delete(forbidders, addr)
		switch code := cell.CodeOf(err); {
		case code == cell.Forbidden: // one replica's certificate may be at fault, or another cell's
			forbidders[addr], rest = true, restAfterSilence
			if r.client.cell.Most(len(forbidders)) {
				return err
			}
		case code != "" && code != cell.Unavailable && code != cell.CursorExpired:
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
			return cmp.Or[error](expiry.Err, cell.Errorf(cell.Unavailable, "no replica has served for %s; the last tried was %s: %v", limit, addr, err))
		}
	}
}

// findNeeded keeps a range of times that starts at the oldest retained event from being read in part.
func (r *receiver) findNeeded(ctx context.Context) (err error) {
	o := r.options
	if !o.From.IsZero() || o.Since == event.Unset || o.Before != event.Unset && o.Before <= o.Since {
		return nil
	}
	if r.needed, err = r.client.FirstCursor(ctx, o.Since, o.Before, o.GiveUp); err != nil && ctx.Err() != nil {
		return r.stream.explain(ctx)
	}
	return err
}

var (
	errSilent     = errors.New("the replica is silent")
	errBusyLeader = errors.New("the replica is a busy leader")
)

// follow reads from one replica until the end of the stream, or until the stream is far behind.
// In that case it returns a plan for catching up.
func (r *receiver) follow(ctx context.Context, addr string) (behind *plan, err error) {
	dialing, cancel := context.WithTimeout(ctx, r.silence)
	defer cancel()
	deadline, _ := dialing.Deadline()
	dial := r.client.net.DialWide
	if r.options.Host != "" {
		dial = r.client.net.Dial
	}
	conn, err := dial(dialing, addr, wire.ReadService)
	if err != nil {
		return nil, silentAfter(deadline, err)
	}
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	request := r.options.request()
	request.Cursor, request.Until, request.Follow = r.at.String(), r.options.Until.String(), r.options.Follow
	request.DefinedTo = r.definedTo
	err = conn.Send(request)
	var early earlyParts
	servedBefore := r.served
	for frames, done := 0, false; err == nil && !done && behind == nil; frames++ {
		began := time.Now()
		var w *work
		if w, err = r.client.receive(addr, conn, r.silence); err != nil {
			if frames == 1 && cell.CodeOf(err) == cell.Unavailable { // the opening frame has no entries, so the replica has served nothing
				r.served = servedBefore
			}
			return nil, err
		}
		at := cursorOf(&w.frame)
		if at.Compare(r.at) < 0 {
			return nil, errors.New("the replica sent a frame that does not continue the stream")
		}
		if r.at.IsZero() && !r.needed.IsZero() && at.Compare(r.needed) > 0 {
			return nil, cell.Errorf(cell.CursorExpired, "some events of the windows from %s on are no longer retained", r.options.Since)
		}
		if err := early.join(&w.frame); err != nil {
			return nil, err
		}
		if at != r.at {
			r.silence = min(max(2*time.Since(began), minSilence), maxSilence)
		}
		done = w.frame.Done
		behind = r.planAfter(w)
		leave := !done && behind == nil && r.shouldLeave(&w.frame)
		if err = r.deliver(ctx, w); err == nil && leave {
			err = errBusyLeader
		}
	}
	return behind, err
}

// shouldLeave reports whether the stream should go on from a follower. A leader sends the log to each follower, so its link fills first.
func (r *receiver) shouldLeave(frame *wire.ReadFrame) bool {
	return frame.BusyLeader && r.options.Follow && time.Since(r.leftLeader) > leaveLeaderEvery && len(r.client.cell.Replicas()) > 1
}

// planAfter returns nil unless the frame, which is next in the stream, leaves it far behind.
// A stream that selects events is left with one replica: its cost is the search, and not the path.
func (r *receiver) planAfter(w *work) *plan {
	rest := span{w.frame.NextIndex, w.frame.EndIndex}
	entries := rest.from - r.at.Index
	switch {
	case len(w.raw) < fullFrameBytes || len(w.frame.Prefaces) > 0 || entries == 0 || rest.until < rest.from+farFrames*entries:
		return nil
	case !r.options.wanted().All() || len(r.client.cell.Replicas()) == 1 || time.Now().Before(r.spreadAfter):
		return nil
	}
	return newPlan(rest, entries, r.stream.window)
}

// catchUp carries out a plan on every replica, and reports whether that ended the stream.
func (r *receiver) catchUp(ctx context.Context, p *plan) (ended bool) {
	s := spread{client: r.client, options: r.options, start: r.at, plan: p, limit: math.MaxUint64}
	endsAtPlan := r.options.Until.IsZero() && !r.options.Follow
	if endsAtPlan {
		s.limit = p.end
	} else if !r.options.Until.IsZero() {
		s.limit = r.options.Until.Index
	}
	addrs := r.client.cell.Replicas()
	patience := r.silence * time.Duration(len(addrs)) // the lanes may share one thin link
	deliver := func(w *work) error { return r.deliver(ctx, w) }
	if !s.run(ctx, addrs, patience, deliver) {
		r.spreadAfter = time.Now().Add(restAfterSilence + patience)
		return false
	}
	return endsAtPlan
}

func silentAfter(deadline time.Time, err error) error {
	if time.Now().Before(deadline) {
		return err
	}
	return errSilent
}

func cursorOf(frame *wire.ReadFrame) cell.Cursor {
	return cell.Cursor{Cell: frame.CellId, Life: frame.Life, Index: frame.NextIndex, Offset: frame.NextOffset}
}

// receive takes one frame from a replica of the client's cell.
func (c *Client) receive(addr string, conn *link.Conn, silence time.Duration) (w *work, err error) {
	deadline := time.Now().Add(silence)
	if err := conn.SetReadDeadline(deadline); err != nil {
		return nil, err
	}
	w = workPool.Get().(*work)
	if w.raw, err = conn.RecvBytes(w.raw); err != nil {
		return nil, silentAfter(deadline, err)
	}
	frame := &w.frame
	if err := entry.ParseFrame(w.raw, frame); err != nil {
		return nil, err
	}
	answer := roster.Answer{Cell: frame.CellId, Members: frame.Replicas, Current: frame.ErrorCode == ""}
	if err := c.cell.Heard(addr, answer); err != nil {
		return nil, err
	}
	if frame.ErrorCode != "" {
		return nil, &cell.Error{Code: cell.Code(frame.ErrorCode), Message: frame.ErrorMessage}
	}
	if level := wire.LevelOf(frame.Level); level > c.level {
		return nil, cell.Errorf(cell.Level, "the cell is at level %d, and this reader understands level %d", level, c.level)
	}
	if frame.WindowSeconds == 0 {
		return nil, errors.New("the replica sent a frame with no window length")
	}
	return w, nil
}

// deliver queues the stream's next frame as a page, unless it is only a heartbeat.
func (r *receiver) deliver(ctx context.Context, w *work) error {
	r.stream.trouble.Store(nil)
	defer func() { r.served = time.Now() }() // time spent waiting for the caller is no replica's fault
	var err error
	if w.tables, err = r.tables.FollowFrame(&w.frame, &w.entry, w.tables[:0]); err != nil {
		return cell.Errorf(cell.Internal, "%v", err)
	}
	r.definedTo = max(r.definedTo, w.frame.DefinedTo)
	at := cursorOf(&w.frame)
	if at == r.at && r.pages > 0 && w.frame.Early == nil {
		workPool.Put(w)
		return nil
	}
	r.at, r.watermark, r.pages = at, max(r.watermark, event.Time(w.frame.Watermark)), r.pages+1
	r.cutoff = max(r.cutoff, r.watermark, event.Time(w.frame.Cutoff))
	page := Page{Cursor: at, Watermark: r.watermark, Cutoff: r.cutoff, Level: wire.LevelOf(w.frame.Level), Early: entry.Early(w.frame.Early), work: w}
	p := &pending{page: page, ready: make(chan struct{})}
	p.bytes = min(int64(len(w.raw))*r.stream.growth.Load(), r.stream.roomBytes/2) // two pages always fit
	if err := r.stream.room.Acquire(ctx, p.bytes); err != nil {
		return err
	}
	select {
	case r.stream.pages <- p:
		r.stream.decode <- p
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
