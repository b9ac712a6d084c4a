package link

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/poll"
)

// A stream carries frames each way. TCP's own checksum is too weak for money:
//
//	length of the body (4, big-endian) | CRC-32C of the body (4) | body
const (
	// MaxFrame limits a body.
	MaxFrame    = 32 << 20
	headerBytes = 8
	// A body is read this much at a time at first, so a length alone cannot claim memory.
	firstReadBytes = 2 << 20
	// Smaller frames are copied together and sent in one write.
	gatherBytes = 16 << 10
)

var (
	// Buffers are shared, so that thousands of idle streams hold none.
	buffers = sync.Pool{New: func() any { return new([]byte) }}
)

// Conn is a stream of messages each way. One goroutine may send while another receives. After
// any error, a passed deadline included, it is of no further use.
type Conn struct {
	socket net.Conn
	in     *bufio.Reader
	// polled and unread are set by Adopt. in then reads from unread.
	polled atomic.Pointer[poll.Socket]
	unread *unreader

	readBy, writeBy looseDeadline
}

// Send sends a message.
func (c *Conn) Send(m proto.Message) error {
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	frame, err := proto.MarshalOptions{}.MarshalAppend(append((*buf)[:0], make([]byte, headerBytes)...), m)
	if err == nil {
		*buf, err = frame, putHeader(frame, frame[headerBytes:])
	}
	if err == nil {
		_, err = c.socket.Write(frame)
	}
	return err
}

// SendBytes sends the parts as one message.
func (c *Conn) SendBytes(parts ...[]byte) error {
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	*buf = append((*buf)[:0], make([]byte, headerBytes)...)
	if err := putHeader(*buf, parts...); err != nil {
		return err
	}
	for _, part := range parts {
		if len(part) < gatherBytes {
			*buf = append(*buf, part...)
			continue
		}
		if _, err := (&net.Buffers{*buf, part}).WriteTo(c.socket); err != nil {
			return err
		}
		*buf = (*buf)[:0]
	}
	if len(*buf) == 0 {
		return nil
	}
	_, err := c.socket.Write(*buf)
	return err
}

func putHeader(header []byte, body ...[]byte) error {
	var size int
	var sum uint32
	for _, part := range body {
		size, sum = size+len(part), crc.Update(sum, part)
	}
	binary.BigEndian.PutUint32(header, uint32(size))
	binary.BigEndian.PutUint32(header[4:], sum)
	return checkSize(size)
}

func checkSize(size int) error {
	if size > MaxFrame {
		return fmt.Errorf("a frame of %d bytes is over the limit of %d", size, MaxFrame)
	}
	return nil
}

// Recv waits for a message and reads it into m.
func (c *Conn) Recv(m proto.Message) error { return c.recv(m, c.in) }

// recv reads the message's body through from, which reads c.in.
func (c *Conn) recv(m proto.Message, from io.Reader) error {
	if _, err := c.in.Peek(1); err != nil {
		return err
	}
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	body, err := c.recvBytes(*buf, from)
	if err != nil {
		return err
	}
	*buf = body
	return proto.Unmarshal(body, m)
}

// NextSize waits for a message and returns its size, so that a caller can refuse it or make room first.
func (c *Conn) NextSize() (int, error) {
	header, err := c.in.Peek(headerBytes)
	if err != nil {
		return 0, err
	}
	size := int(binary.BigEndian.Uint32(header))
	return size, checkSize(size)
}

// RecvBytes waits for a message and returns it, in buf if that has room.
func (c *Conn) RecvBytes(buf []byte) ([]byte, error) { return c.recvBytes(buf, c.in) }

func (c *Conn) recvBytes(buf []byte, from io.Reader) ([]byte, error) {
	size, err := c.NextSize()
	if err != nil {
		return nil, err
	}
	header, _ := c.in.Peek(headerBytes) // it is in the buffer
	sum := binary.BigEndian.Uint32(header[4:])
	_, _ = c.in.Discard(headerBytes)
	for buf = buf[:0]; len(buf) < size; {
		have := len(buf)
		want := min(size, max(cap(buf), 4*have, firstReadBytes))
		buf = slices.Grow(buf, want-have)[:want]
		if _, err := io.ReadFull(from, buf[have:]); err != nil {
			return nil, fmt.Errorf("a frame was cut short: %w", err)
		}
	}
	if crc.Of(buf) != sum {
		return nil, fmt.Errorf("a frame from %s was damaged on the way", c.socket.RemoteAddr())
	}
	return buf, nil
}

// Close ends the stream and any send or receive that is waiting.
func (c *Conn) Close() error {
	if polled := c.polled.Load(); polled != nil {
		defer polled.Interrupt() // Options.WrapListener may hold the close back
	}
	if secured, ok := c.socket.(*tls.Conn); ok {
		return secured.NetConn().Close() // its own Close can wait for a peer that has stalled
	}
	return c.socket.Close()
}
