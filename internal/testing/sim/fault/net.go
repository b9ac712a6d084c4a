package fault

import (
	"bytes"
	"context"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// maxQueuedBytes stands for a socket's send buffer: a write waits while more than this is delayed.
const maxQueuedBytes = 4 << 20

// Net is one machine's network. A cut is silent, as when packets are dropped: nothing gets
// through in either direction, not even a close, and what was sent arrives once it heals.
type Net struct {
	impaired atomic.Bool

	mu      sync.Mutex
	changed sync.Cond // wakes the dials and accepts that wait
	// waiting counts each connection's waiters. A connection wakes only its own, since a replica has thousands that wait in a cut.
	waiting map[*conn]int
	cut     bool
	delay   time.Duration
}

// NewNet returns a healthy network.
func NewNet() *Net {
	n := &Net{waiting: map[*conn]int{}}
	n.changed.L = &n.mu
	return n
}

// Set cuts or heals the network, and delays what it sends.
func (n *Net) Set(cut bool, delay time.Duration) {
	n.update(func() {
		n.cut, n.delay = cut, delay
		n.impaired.Store(cut || delay > 0)
		for c := range n.waiting {
			c.changed.Broadcast()
		}
	})
}

func (n *Net) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	n.changed.Broadcast()
}

func (n *Net) wake() { n.update(func() {}) }

// Dial waits out a cut, then connects.
func (n *Net) Dial(ctx context.Context, addr string) (net.Conn, error) {
	defer context.AfterFunc(ctx, n.wake)()
	n.mu.Lock()
	for n.cut && ctx.Err() == nil {
		n.changed.Wait()
	}
	n.mu.Unlock()
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return n.newConn(raw), nil
}

// Wrap puts the connections that l accepts on n.
func (n *Net) Wrap(l net.Listener) net.Listener { return &listener{Listener: l, net: n} }

type listener struct {
	net.Listener
	net    *Net
	closed bool // guarded by net.mu
}

// Accept waits out a cut. A connection that is closed in a cut keeps its descriptor, so taking more would exhaust them.
func (l *listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.net.mu.Lock()
	defer l.net.mu.Unlock()
	for l.net.cut && !l.closed {
		l.net.changed.Wait()
	}
	return l.net.newConn(raw), nil
}

func (l *listener) Close() error {
	l.net.update(func() { l.closed = true })
	return l.Listener.Close()
}

type packet struct {
	data []byte
	due  time.Time
}

type conn struct {
	net.Conn
	net     *Net
	pumping atomic.Bool // a goroutine is emptying the queue; set under net.mu
	held    []byte      // read from the socket during a cut; the reader's own

	// Guarded by net.mu.
	queue           []packet
	queued          int
	readBy, writeBy time.Time
	closed          bool
	changed         sync.Cond // broadcast at every change of the connection or its Net
}

func (n *Net) newConn(raw net.Conn) *conn {
	return &conn{Conn: raw, net: n, changed: sync.Cond{L: &n.mu}}
}

// NetConn returns the connection that c wraps.
func (c *conn) NetConn() net.Conn { return c.Conn }

func (c *conn) update(change func()) {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	change()
	c.changed.Broadcast()
}

func (c *conn) wake() { c.update(func() {}) }

// wait waits, with net.mu held, for a change.
func (c *conn) wait() {
	c.net.waiting[c]++
	c.changed.Wait()
	if c.net.waiting[c]--; c.net.waiting[c] == 0 {
		delete(c.net.waiting, c)
	}
}

// await waits, with net.mu held, until ready, the deadline or Close.
func (c *conn) await(deadline *time.Time, ready func() bool) error {
	for {
		switch {
		case c.closed:
			return net.ErrClosed
		case ready():
			return nil
		case deadline.IsZero():
			c.wait()
		case time.Until(*deadline) <= 0:
			return os.ErrDeadlineExceeded
		default:
			timer := time.AfterFunc(time.Until(*deadline), c.wake)
			c.wait()
			timer.Stop()
		}
	}
}

func (c *conn) Read(p []byte) (n int, err error) {
	if len(c.held) == 0 {
		if n, err = c.Conn.Read(p); !c.net.impaired.Load() && !c.pumping.Load() {
			return n, err
		}
		c.held = bytes.Clone(p[:n])
	}
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	if err := c.await(&c.readBy, func() bool { return !c.net.cut }); err != nil {
		return 0, err
	}
	n = copy(p, c.held)
	c.held = c.held[n:]
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	if !c.net.impaired.Load() && !c.pumping.Load() {
		return c.Conn.Write(p)
	}
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	if err := c.await(&c.writeBy, func() bool { return c.queued < maxQueuedBytes }); err != nil {
		return 0, err
	}
	c.queue, c.queued = append(c.queue, packet{bytes.Clone(p), time.Now().Add(c.net.delay)}), c.queued+len(p)
	c.startPump()
	return len(p), nil
}

func (c *conn) startPump() {
	if !c.pumping.Swap(true) {
		go c.pump()
	}
}

// pump sends the queue, and then the close if there was one.
func (c *conn) pump() {
	n := c.net
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		for n.cut {
			c.wait()
		}
		if len(c.queue) == 0 {
			break
		}
		p := c.queue[0]
		n.mu.Unlock()
		time.Sleep(time.Until(p.due))
		_ = c.Conn.SetWriteDeadline(time.Time{}) // these bytes were accepted in time
		if _, err := c.Conn.Write(p.data); err != nil {
			_ = c.Conn.Close() // so that nothing follows the gap
		}
		n.mu.Lock()
		if c.queued >= maxQueuedBytes {
			c.changed.Broadcast()
		}
		c.queue, c.queued = c.queue[1:], c.queued-len(p.data)
	}
	if _ = c.Conn.SetWriteDeadline(c.writeBy); c.closed {
		_ = c.Conn.Close()
	}
	c.pumping.Store(false)
}

func (c *conn) Close() (err error) {
	c.update(func() {
		if c.closed = true; !c.net.cut && !c.pumping.Load() {
			err = c.Conn.Close()
			return
		}
		c.startPump()
		err = c.Conn.SetReadDeadline(time.Now())
	})
	return err
}

func (c *conn) SetDeadline(t time.Time) error {
	if err := c.SetReadDeadline(t); err != nil {
		return err
	}
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) (err error) {
	c.update(func() {
		if c.readBy = t; !c.closed {
			err = c.Conn.SetReadDeadline(t)
		}
	})
	return err
}

func (c *conn) SetWriteDeadline(t time.Time) (err error) {
	c.update(func() {
		if c.writeBy = t; !c.pumping.Load() {
			err = c.Conn.SetWriteDeadline(t)
		}
	})
	return err
}
