package agent

import (
	"bufio"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/decode"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

const unbufferedBytes, longBufferBytes = 2 << 10, 64 << 10

var longBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, longBufferBytes) }}

// body is a request's decoded body, with the room that it holds.
type body struct {
	w      http.ResponseWriter
	r      *http.Request
	budget *budget
	room   portion
	source io.Reader
	buffer *bufio.Reader // from longBuffers, or nil
	read   int64
	limit  int64

	// The time spent waiting for the client since it last sent growthBytes. While a read is under way,
	// stallsAt is when that will come to stallAfter, on the clock of sinceStart; otherwise it is zero.
	waited   time.Duration
	stallsAt atomic.Int64
	cut      atomic.Bool
}

var started = time.Now()

func sinceStart() time.Duration { return time.Since(started) }

// openBody waits for room for a request's body. The caller must release it, even after an error.
func openBody(w http.ResponseWriter, r *http.Request, room *budget) (*body, error) {
	return openBodyUpTo(w, r, room, decode.MaxRequestBytes)
}

// openBodyUpTo is openBody with another limit. The caller must not keep more than decode.MaxRequestBytes in memory.
func openBodyUpTo(w http.ResponseWriter, r *http.Request, room *budget, limit int64) (*body, error) {
	b := &body{w: w, r: r, budget: room, source: r.Body, limit: limit}
	switch encoding := strings.ToLower(strings.Join(r.Header.Values("Content-Encoding"), ", ")); encoding {
	case "", "identity":
		return b, room.admit(b, r.ContentLength)
	case "gzip", "x-gzip":
		// The decompressor's own memory counts as the start of a body.
		if err := room.admit(b, -1); err != nil {
			return b, err
		}
		plain, err := gzip.NewReader(http.MaxBytesReader(w, r.Body, 2*limit))
		if err != nil {
			return b, cell.Errorf(cell.Invalid, `the body is not gzip, as its "Content-Encoding" says: %v`, err)
		}
		b.source = plain
		return b, nil
	default:
		w.Header().Set("Accept-Encoding", "gzip")
		return b, cell.Errorf(cell.BadEncoding, `"Content-Encoding" %.40q cannot be read: use gzip, or none`, encoding)
	}
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.readSource(p)
	b.read += int64(n)
	switch {
	case b.cut.Load() && !errors.Is(err, io.EOF):
		return 0, errStalled
	case b.read > b.limit:
		return 0, b.tooLarge()
	case err != nil && !errors.Is(err, io.EOF):
		return 0, cell.Errorf(cell.Invalid, "the body did not arrive whole: %v", err)
	case b.read > b.room.bytes() && b.room.large == 0:
		if err := b.budget.grow(b); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (b *body) tooLarge() error {
	return cell.Errorf(cell.TooLarge, "the request is over %d bytes: split it", b.limit)
}

// readSource times the reads of a body that others may be waiting for.
func (b *body) readSource(p []byte) (int, error) {
	if b.room.large == 0 {
		return b.source.Read(p)
	}
	began := sinceStart()
	b.stallsAt.Store(int64(max(began+stallAfter-b.waited, 1)))
	n, err := b.source.Read(p)
	b.stallsAt.Store(0)
	b.waited += sinceStart() - began
	if (b.read+int64(n))/growthBytes > b.read/growthBytes {
		b.waited = 0
	}
	return n, err
}

// cutIfStalled may be called from any goroutine, until the body is released.
func (b *body) cutIfStalled() {
	if at := b.stallsAt.Load(); at != 0 && sinceStart() >= time.Duration(at) {
		b.cut.Store(true)
		_ = http.NewResponseController(b.w).SetReadDeadline(time.Now()) // fails only if the client has gone
	}
}

// buffered spares a long body the many short reads that a decoder makes.
func (b *body) buffered() io.Reader {
	switch room := b.room.bytes(); {
	case room >= longBufferBytes:
		b.buffer = longBuffers.Get().(*bufio.Reader)
		b.buffer.Reset(b)
		return b.buffer
	case room > unbufferedBytes:
		return bufio.NewReaderSize(b, int(room))
	}
	return b
}

func (b *body) release() {
	b.budget.release(b)
	if b.buffer != nil {
		b.buffer.Reset(nil)
		longBuffers.Put(b.buffer)
		b.buffer = nil
	}
}

// refuse answers at once, and then reads the rest of the request, within reason. Many clients read
// no reply until they have sent everything, and would see a broken pipe in place of the cause.
func refuse(w http.ResponseWriter, r *http.Request, refusal error) {
	reply := http.NewResponseController(w)
	_ = reply.EnableFullDuplex() // which HTTP/2 always is
	httpapi.Fail(w, refusal)
	if reply.Flush() == nil {
		_, _ = io.CopyN(io.Discard, r.Body, 4*decode.MaxRequestBytes)
	}
}
