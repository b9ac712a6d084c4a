package reader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// StreamOptions selects a stretch of a cell's commit order.
type StreamOptions struct {
	// From is where to start. The zero cursor means the oldest retained event.
	From cell.Cursor
	// Until, if set, is where to stop.
	Until cell.Cursor
	// Follow keeps a stream with no Until open for new events. Without it the stream ends once
	// it has everything that landed before it began.
	Follow bool
	// Host, if set, leaves out other hosts' batches and notices, and all manifests.
	Host string
	// Tenant and Sandbox, if set, let the replica leave out batches that have no such event, and pass
	// whole segments by their index. The caller must still filter the rest.
	Tenant, Sandbox string
	// Since and Before, if set, do the same for events with times from Since up to Before. The stream
	// ends once its watermark reaches Before. With Since and no From, it fails with cell.CursorExpired
	// if retention has deleted any part of those times' windows.
	Since, Before event.Time
	// Joined has no effect. A page's batches are always in commit order.
	Joined bool
	// Bare leaves out ids, and all labels but event.AssumedLabel, which saves decoding them. The replica
	// does not even send the ids of a backlog, which are most of its bytes. Manifests can be checked all the same.
	// A backlog then comes at 117 to 166 million events a second on loopback, against 74 to 88. It is off because the
	// events are incomplete. Turn it on when neither is used. See journal/112-reads-that-stall-or-skip-ids.md.
	Bare bool
	// Deferred, with Bare, leaves all batches but a backlog's for the caller to decode, with a Decoder. Such a batch takes a tenth
	// of the memory meanwhile, and gives the collector nothing to scan. It is off because the batch's Columns are nil. Turn
	// it on to read millions of live events a second on several cores. See journal/496-decoding-while-folding.md.
	Deferred bool
	// Biller is the name that a biller gives to Register. While that name is registered, replicas serve the stream
	// before those of other readers, which take turns at reading history. Set it only if bills wait for the stream.
	Biller string
	// GiveUp, if set, ends the stream with cell.Unavailable when no replica has served it for so long.
	GiveUp time.Duration
	// MaxDecoders, if set, lowers Options.Decoders for this stream, and with it the pages that it
	// holds ahead of the caller.
	MaxDecoders int
}

func (o StreamOptions) wanted() entry.Wanted {
	return entry.Wanted{Host: o.Host, Tenant: o.Tenant, Sandbox: o.Sandbox, From: o.Since, To: o.Before, NoIDs: o.Bare}
}

// request returns the stream's request, with no cursors.
func (o StreamOptions) request() *wire.ReadRequest {
	request := o.wanted().Request()
	request.Biller = o.Biller
	return request
}

const (
	bytesPerDecoder = 16 << 20
	// How much a frame is taken to grow in decoding, until one of a telling size has.
	firstGrowth, telling = 32, 16 << 10
)

// ErrClosed is what Next returns after the stream or its client has been closed.
var ErrClosed = errors.New("the stream is closed")

// Stream yields pages in commit order, with nothing skipped or repeated, whichever replicas
// serve it. It receives and decodes a few pages ahead, and while it is far behind it draws on every
// replica at once. One goroutine at a time may call Next.
type Stream struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	pages   chan *pending // in commit order
	decode  chan *pending
	trouble atomic.Pointer[error] // why no replica serves it at present
	// What a frame decodes to can be a hundred times its size, so pages are also limited by a guess
	// at their memory, from the last that was decoded.
	room      *semaphore.Weighted
	roomBytes int64
	growth    atomic.Int64
	window    int   // how many frames it may ask for ahead of its pages, when it is far behind
	end       error // set before pages is closed

	head *pending // taken from pages and not yet returned
	err  error
}

// pending is a page on its way through a decoder.
type pending struct {
	page  Page
	bytes int64 // taken from room
	err   error
	ready chan struct{}
}

// Stream starts reading. It runs until its end, until ctx ends, or until Close.
func (c *Client) Stream(ctx context.Context, o StreamOptions) *Stream {
	decoders := c.decoders
	if o.MaxDecoders > 0 {
		decoders = min(decoders, o.MaxDecoders)
	}
	depth := 2 * decoders // pages ahead of the caller: enough that one slow page idles no decoder
	s := &Stream{pages: make(chan *pending, depth), decode: make(chan *pending, depth)}
	s.roomBytes = int64(decoders) * bytesPerDecoder
	s.window = max(windowPerDecoder*decoders, minWindow)
	s.room = semaphore.NewWeighted(s.roomBytes)
	s.growth.Store(firstGrowth)
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	for range decoders {
		go func() {
			hosts := new(hostNames)
			for p := range s.decode {
				if p.err = p.page.decode(o.wanted(), o.Deferred && o.Bare, hosts); len(p.page.work.raw) >= telling || p.page.bytes >= firstGrowth*telling {
					s.growth.Store(p.page.bytes/int64(len(p.page.work.raw)) + 1)
				}
				close(p.ready)
			}
		}()
	}
	go func() {
		stop := context.AfterFunc(c.open, s.Close)
		defer stop()
		s.end = (&receiver{client: c, stream: s, options: o, at: o.From}).run(s.ctx)
		close(s.decode)
		close(s.pages)
	}()
	return s
}

// Next returns the next page, or io.EOF after the last. If ctx ends first, Next may be called
// again; any other error is final.
func (s *Stream) Next(ctx context.Context) (*Page, error) {
	if s.err == nil && s.ctx.Err() != nil {
		s.err = s.explain(s.ctx)
	}
	if s.err != nil {
		return nil, s.err
	}
	if s.head == nil {
		select {
		case s.head = <-s.pages:
		case <-ctx.Done():
			return nil, s.explain(ctx)
		}
	}
	if s.head == nil {
		return nil, s.fail(s.end)
	}
	select {
	case <-s.head.ready:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	p := s.head
	s.head = nil
	s.room.Release(p.bytes)
	if p.err != nil {
		return nil, s.fail(p.err)
	}
	return &p.page, nil
}

func (s *Stream) fail(err error) error {
	s.err = err
	s.Close()
	return err
}

// explain returns why ctx ended, with the reason that the stream was waiting if there is one.
func (s *Stream) explain(ctx context.Context) error {
	if trouble := s.trouble.Load(); trouble != nil {
		return fmt.Errorf("%w; the last replica tried: %s", context.Cause(ctx), (*trouble).Error())
	}
	return context.Cause(ctx)
}

// Close ends the stream. Pages already returned stay valid. Any goroutine may call it.
func (s *Stream) Close() { s.cancel(ErrClosed) }

// Each calls visit with every page and then releases it. It returns nil at the end of the
// stream, and closes the stream in any case.
func (s *Stream) Each(ctx context.Context, visit func(*Page) error) error {
	defer s.Close()
	for {
		page, err := s.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = visit(page)
			page.Release()
		}
		if err != nil {
			return err
		}
	}
}
