package link

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/poll"
)

// ParkedBytes limits a message that a parked stream can take.
const ParkedBytes = 16 << 10

// turnBuffers each have room for all but a byte of one frame, and for another.
var turnBuffers = sync.Pool{New: func() any { return new([2 * (headerBytes + ParkedBytes)]byte) }}

// unreader reads from a socket, after the bytes that were read too early.
type unreader struct {
	early  []byte
	socket io.Reader
}

func (u *unreader) Read(p []byte) (int, error) {
	if len(u.early) == 0 {
		return u.socket.Read(p)
	}
	n := copy(p, u.early)
	if u.early = u.early[n:]; len(u.early) == 0 {
		u.early = nil
	}
	return n, nil
}

// Adopt lets a stream from ListenPolled be parked. Its sends must be small, and then never wait: see WhenSent.
func (c *Conn) Adopt() error {
	socket := c.socket
	for {
		inner, wraps := socket.(interface{ NetConn() net.Conn })
		if !wraps {
			break
		}
		socket = inner.NetConn()
	}
	polled, ok := socket.(*poll.Socket)
	if !ok {
		return fmt.Errorf("a stream over %T cannot be parked", socket)
	}
	_ = control(polled.Conn, resendSteadily) // a Unix socket loses nothing, and any other is only slower without it
	early, _ := c.in.Peek(c.in.Buffered())
	c.unread = &unreader{early: slices.Concat(early), socket: c.socket}
	c.in = bufio.NewReaderSize(c.unread, headerBytes)
	c.polled.Store(polled)
	return polled.Adopt()
}

// Park leaves an adopted stream with no goroutine. Each small message that arrives whole goes to take, which must neither wait
// for a peer nor keep the bytes. Anything else has resume called on a new goroutine, whose next receive meets it: a message that is
// large or slow, one for which take returns false, an error, or silence for so long, unless that is zero.
// If Park returns false, the caller must do what resume would.
func (c *Conn) Park(silence time.Duration, take func(message []byte) bool, resume func()) bool {
	return c.SetReadDeadline(time.Time{}) == nil &&
		c.polled.Load().Park(poll.Reader{Turn: func() bool { return c.takeArrived(take) }, Resume: resume, Silence: silence})
}

// takeArrived reports whether take has had all that has arrived. If not, it puts the rest back.
func (c *Conn) takeArrived(take func([]byte) bool) bool {
	buf := turnBuffers.Get().(*[2 * (headerBytes + ParkedBytes)]byte)
	defer turnBuffers.Put(buf)
	var rest []byte
	var err error
	for more := true; more && err == nil; {
		held := copy(buf[:], rest)
		var n int
		n, err = c.in.Read(buf[held:]) // which leaves c.in empty
		rest, more = takeFrames(buf[:held+n], take)
	}
	if len(rest) > 0 {
		c.unread.early = slices.Concat(rest, c.unread.early)
	}
	return len(rest) == 0 && errors.Is(err, poll.ErrDrained)
}

// takeFrames returns what it could not give to take, and whether more bytes could change that.
func takeFrames(data []byte, take func([]byte) bool) (rest []byte, more bool) {
	for len(data) >= headerBytes {
		size := binary.BigEndian.Uint32(data)
		if size > ParkedBytes {
			return data, false
		}
		end := headerBytes + int(size)
		if len(data) < end {
			break
		}
		if body := data[headerBytes:end]; crc.Of(body) != binary.BigEndian.Uint32(data[4:]) || !take(body) {
			return data, false
		}
		data = data[end:]
	}
	return data, true
}

// WhenSent is poll.Socket.WhenSent. It returns false for a stream that is not adopted, since its sends wait.
func (c *Conn) WhenSent(f func()) (later bool) {
	polled := c.polled.Load()
	return polled != nil && polled.WhenSent(f)
}

// Flush waits until the kernel has all that was sent, or the stream has ended.
func (c *Conn) Flush() {
	if sent := make(chan struct{}); c.WhenSent(func() { close(sent) }) {
		<-sent
	}
}
