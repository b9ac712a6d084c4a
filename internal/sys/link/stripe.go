package link

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
)

// One TCP connection often cannot fill the path between two machines. A wide stream deals its
// bytes to several, stripeBytes to each in turn, so the order needs no buffer and no numbering.
// Each connection's upgrade has the header "Plimsoll-Stripe: <id> <which> <how many>".
const (
	stripeHeader = "Plimsoll-Stripe"
	stripeBytes  = 128 << 10
	wideStripes  = 6
	maxStripes   = 16
)

// DialWide is Dial for a stream that may carry more than one connection can. Loopback needs only one.
func (n *Net) DialWide(ctx context.Context, addr, service string) (*Conn, error) {
	if IsLoopback(addr) || IsSocket(addr) {
		return n.Dial(ctx, addr, service)
	}
	return n.dialStriped(ctx, addr, service)
}

func (n *Net) dialStriped(ctx context.Context, addr, service string) (*Conn, error) {
	id, conns := rand.Text(), make([]*Conn, wideStripes)
	group, ctx := errgroup.WithContext(ctx)
	for i := range conns {
		group.Go(func() (err error) {
			conns[i], err = n.dialStream(ctx, addr, service, fmt.Sprint(id, " ", i, " ", len(conns)))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		_ = (&striped{conns: slices.DeleteFunc(conns, func(c *Conn) bool { return c == nil })}).Close()
		return nil, err
	}
	return widen(conns), nil
}

func widen(conns []*Conn) *Conn {
	socket := &striped{Conn: conns[0].socket, conns: conns}
	return &Conn{socket: socket, in: bufio.NewReader(socket)}
}

// striped is several connections as one.
type striped struct {
	net.Conn      // the first, for its addresses
	conns         []*Conn
	read, written int64
}

// turn returns the connection that carries the byte at offset, and as much of p as goes with it.
func (s *striped) turn(offset int64, p []byte) (*Conn, []byte) {
	return s.conns[offset/stripeBytes%int64(len(s.conns))], p[:min(len(p), int(stripeBytes-offset%stripeBytes))]
}

func (s *striped) Read(p []byte) (int, error) {
	conn, p := s.turn(s.read, p)
	n, err := conn.in.Read(p)
	s.read += int64(n)
	return n, err
}

func (s *striped) Write(p []byte) (done int, err error) {
	for done < len(p) && err == nil {
		conn, part := s.turn(s.written, p[done:])
		var n int
		n, err = conn.socket.Write(part)
		s.written, done = s.written+int64(n), done+n
	}
	return done, err
}

func (s *striped) each(do func(*Conn) error) (err error) {
	for _, conn := range s.conns {
		err = errors.Join(err, do(conn))
	}
	return err
}

func (s *striped) Close() error { return s.each((*Conn).Close) }

func (s *striped) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

func (s *striped) SetReadDeadline(t time.Time) error {
	return s.each(func(c *Conn) error { return c.SetReadDeadline(t) })
}

func (s *striped) SetWriteDeadline(t time.Time) error {
	return s.each(func(c *Conn) error { return c.SetWriteDeadline(t) })
}

// stripe is one connection's place in a wide stream. A plain stream has the zero value.
type stripe struct {
	stream wideKey
	which  int
}

type wideKey struct {
	peer    Peer // so that nobody can join another's stream
	id      string
	stripes int
}

func parseStripe(header string, peer Peer) (stripe, error) {
	if header == "" {
		return stripe{}, nil
	}
	s := stripe{stream: wideKey{peer: peer}}
	_, err := fmt.Sscan(header, &s.stream.id, &s.which, &s.stream.stripes)
	if err != nil || s.which < 0 || s.which >= s.stream.stripes || s.stream.stripes > maxStripes {
		return s, cell.Errorf(cell.Invalid, "%s must be an id, a stripe and a count of at most %d, not %.80q", stripeHeader, maxStripes, header)
	}
	return s, nil
}

// gatherer holds the connections of wide streams until all of a stream's have come.
type gatherer struct {
	mu      sync.Mutex
	waiting map[wideKey]*gathering
}

type gathering struct {
	conns []*Conn
	ended chan struct{} // the stream has been served or given up
}

// serve calls run, on the last connection of a stream to come, with the whole stream. On every
// connection it returns once the stream has ended.
func (g *gatherer) serve(ctx context.Context, s stripe, conn *Conn, run func(*Conn)) {
	if s == (stripe{}) {
		run(conn)
		return
	}
	g.mu.Lock()
	group := g.waiting[s.stream]
	if group == nil {
		group = &gathering{make([]*Conn, s.stream.stripes), make(chan struct{})}
		g.waiting[s.stream] = group
	}
	group.conns[s.which] = conn
	whole := !slices.Contains(group.conns, nil)
	if whole {
		delete(g.waiting, s.stream)
	}
	g.mu.Unlock()
	if whole {
		defer close(group.ended)
		run(widen(group.conns))
		return
	}
	select {
	case <-group.ended:
	case <-ctx.Done():
	case <-time.After(dialTimeout):
	}
	g.mu.Lock()
	if g.waiting[s.stream] == group {
		delete(g.waiting, s.stream)
		close(group.ended)
	}
	g.mu.Unlock()
	<-group.ended
}
