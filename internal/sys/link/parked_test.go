package link_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/poll"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// serveParked runs a service whose streams are adopted, until the test ends. The server stops only once each has called end.
func serveParked(t *testing.T, n *link.Net, handle func(conn *link.Conn, end func())) string {
	poller, mux := testkit.Must(poll.New()), http.NewServeMux()
	link.HandleMany(mux, "parked", func(_ context.Context, conn *link.Conn, _ link.Peer, end func()) {
		if conn.Adopt() != nil {
			end()
			return
		}
		handle(conn, end)
	}, link.Host)
	l := testkit.Must(n.ListenPolled("127.0.0.1:0", poller))
	served, polled := make(chan error), make(chan error)
	go func() { served <- n.Serve(t.Context(), l, mux) }()
	go func() { polled <- poller.Run(t.Context(), func() {}) }()
	t.Cleanup(func() {
		if err := errors.Join(<-served, <-polled, poller.Close()); err != nil {
			t.Error(err)
		}
	})
	return l.Addr().String()
}

// echoParked sends each message back. It leaves those that begin with a multiple of 8 to a goroutine.
func echoParked(silence time.Duration) func(*link.Conn, func()) {
	return func(conn *link.Conn, end func()) {
		take := func(m []byte) bool { return (len(m) == 0 || m[0]%8 != 0) && conn.SendBytes(m) == nil }
		var resume func()
		resume = func() {
			for {
				if m, err := conn.RecvBytes(nil); err != nil || conn.SendBytes(m) != nil {
					end()
					return
				}
				if conn.Park(silence, take, resume) {
					return
				}
			}
		}
		if !conn.Park(silence, take, resume) {
			resume()
		}
	}
}

// chopped cuts each write in two, and sometimes pauses between the parts.
type chopped struct {
	net.Conn
	dice *rand.Rand
}

func (c chopped) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p[:c.dice.IntN(len(p)+1)])
	if err != nil {
		return n, err
	}
	time.Sleep(time.Duration(max(c.dice.IntN(8)-4, 0)) * time.Millisecond)
	m, err := c.Conn.Write(p[n:])
	return n + m, err
}

func seededMessages(seed uint64) (messages [][]byte) {
	dice := rand.New(rand.NewPCG(seed, 1))
	for i := range 40 {
		sizes := []int{0, 1, dice.IntN(100), dice.IntN(100), dice.IntN(5000), dice.IntN(5000), link.ParkedBytes - 9 + dice.IntN(12), dice.IntN(100_000)}
		messages = append(messages, bytes.Repeat([]byte{byte(i)}, sizes[dice.IntN(len(sizes))]))
	}
	return messages
}

func TestParkedStreamsGiveEachMessageOnceAndInOrder(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", secure), func(t *testing.T) {
			server, hostDir := testkit.Must(link.New(link.Options{})), ""
			if secure {
				ca := newCA(t)
				server, hostDir = issue(t, ca, t.TempDir(), link.Replica, "r"), t.TempDir()
				issue(t, ca, hostDir, link.Host, "h")
			}
			addr := serveParked(t, server, echoParked(0))
			var clients sync.WaitGroup
			defer clients.Wait()
			for seed := range uint64(80) {
				n := testkit.Must(link.New(link.Options{TLSDir: hostDir, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
					return chopped{conn, rand.New(rand.NewPCG(seed, 2))}, err
				}}))
				conn, messages := testkit.Must(n.Ranked(link.HostRank).Dial(t.Context(), addr, "parked")), seededMessages(seed)
				clients.Go(func() {
					for _, m := range messages {
						_ = conn.SendBytes(m) // the receives show a failure
					}
				})
				clients.Go(func() {
					defer conn.Close()
					for i, want := range messages {
						_ = conn.ReadWithin(time.Minute)
						if got, err := conn.RecvBytes(nil); err != nil || !bytes.Equal(got, want) {
							t.Errorf("seed %d: message %d of %d bytes came back with %d: %v", seed, i, len(want), len(got), err)
							return
						}
					}
				})
			}
		})
	}
}

func TestAPeerThatDoesNotReadDelaysNoOtherAndMissesNothing(t *testing.T) {
	n, full := testkit.Must(link.New(link.Options{})), make(chan [][]byte, 1)
	addr := serveParked(t, n, func(conn *link.Conn, end func()) {
		conn.Park(0, func(m []byte) bool {
			if string(m) != "flood" {
				return conn.SendBytes(m) == nil
			}
			var sent [][]byte
			for late := 0; late < 3; {
				sent = append(sent, bytes.Repeat([]byte{byte(len(sent))}, 1<<20))
				if _ = conn.SendBytes(sent[len(sent)-1]); conn.WhenSent(func() {}) {
					late++
				}
			}
			full <- sent
			return true
		}, end)
	})
	stuck, other := testkit.Must(n.Dial(t.Context(), addr, "parked")), testkit.Must(n.Dial(t.Context(), addr, "parked"))
	defer stuck.Close()
	defer other.Close()
	_ = stuck.SendBytes([]byte("flood"))
	sent := <-full
	_ = other.SendBytes([]byte("ping"))
	if got := testkit.Must(other.RecvBytes(nil)); string(got) != "ping" {
		t.Fatalf("the other peer got %q", got)
	}
	for i, want := range sent {
		_ = stuck.ReadWithin(time.Minute)
		if got, err := stuck.RecvBytes(nil); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("message %d of %d is wrong: %v", i, len(sent), err)
		}
	}
}

func TestAParkedStreamEndsWhenItIsSilentOrItsPeerHangsUp(t *testing.T) {
	for _, silence := range []time.Duration{0, time.Millisecond} {
		n, ended := testkit.Must(link.New(link.Options{})), make(chan struct{})
		conn := testkit.Must(n.Dial(t.Context(), serveParked(t, n, func(conn *link.Conn, end func()) {
			echoParked(silence)(conn, func() {
				end()
				close(ended)
			})
		}), "parked"))
		defer conn.Close()
		if silence == 0 {
			conn.Close()
		}
		<-ended
	}
}
