package store_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// path is the way from every host to one replica.
type path struct {
	dials, batches atomic.Int64
	// swallows loses what hosts send, and mute what the replica sends.
	swallows, mute atomic.Bool
}

type pathConn struct {
	net.Conn
	*path
}

// batchBytes is more than any write of a handshake.
const batchBytes = 3000

func (c pathConn) Write(p []byte) (int, error) {
	if len(p) > batchBytes {
		c.batches.Add(1)
	}
	if c.swallows.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c pathConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.mute.Load() {
			return n, err
		}
	}
}

// A host gives up a leader that is silent for 550 ms, and hears from it every 200 ms. So on a busy machine, a stall this long
// can end a session whatever the relays do.
const stallThatEndsSessions = 350 * time.Millisecond

// watchMachine runs a ticker that shares nothing with the cell but the process. The function that it returns reports whether
// the ticker has been kept waiting for a tenth of the time since some moment. A leader's stall adds up the waits of several
// threads, so the ticker sees only a part of it.
func watchMachine(t *testing.T) (starvedSince func(time.Time) bool) {
	const every = 10 * time.Millisecond
	var mu sync.Mutex
	ticks := []time.Time{time.Now()}
	testkit.Background(t, func(ctx context.Context) error {
		for clock.Sleep(ctx, every) {
			mu.Lock()
			ticks = append(ticks, time.Now())
			mu.Unlock()
		}
		return nil
	})
	return func(since time.Time) bool {
		mu.Lock()
		defer mu.Unlock()
		var waited time.Duration
		next := time.Now()
		for _, tick := range slices.Backward(ticks) {
			if late := next.Sub(tick) - every; late > every && next.After(since) {
				waited += late
			}
			next = tick
		}
		return waited > time.Since(since)/10
	}
}

// watchLeader keeps asking the leader's loop a question. The function that it returns stops that, and lists the new connections
// to the leader and the failed questions, except those during or just after a stall that the machine caused. A leader that
// stalls by itself, as it would if it waited for a failed relay, excuses nothing.
func (c *testCell) watchLeader(leader string, dials *atomic.Int64, starvedSince func(time.Time) bool) (unexplained func() error) {
	const redialWithin = 2 * time.Second
	network := c.net(link.Operator, "probe")
	ask := func() error { return network.Call(testkit.Context(c), leader, http.MethodGet, "/v1/hosts", nil, nil) }
	faults := []error{ask()} // the handshake is not timed
	seen, last := dials.Load(), time.Now()
	var excusedUntil time.Time
	if starvedSince(last.Add(-stallThatEndsSessions)) { // a stall may have ended just now
		excusedUntil = last.Add(stallThatEndsSessions)
	}
	look := func() {
		err := ask()
		total, now := dials.Load(), time.Now()
		if now.Sub(last) > stallThatEndsSessions && starvedSince(last) {
			excusedUntil = now.Add(redialWithin)
		}
		if total > seen {
			err = errors.Join(err, fmt.Errorf("hosts connected to the leader again %d times", total-seen))
		}
		if now.After(excusedUntil) {
			faults = append(faults, err)
		}
		seen, last = total, now
	}
	stop := testkit.Background(c, func(ctx context.Context) error {
		for clock.Sleep(ctx, 10*time.Millisecond) {
			look()
		}
		return nil
	})
	return func() error {
		stop()
		look()
		return errors.Join(faults...)
	}
}

func TestP2RelayedEventsLandOnceWhenTheRelayFails(t *testing.T) {
	for _, fault := range []string{"it stops", "hosts cannot reach it", "hosts cannot hear it"} {
		t.Run(fault, func(t *testing.T) {
			c := newLoneCell(t, 3, store.Config{RelayFrom: 1})
			starvedSince := watchMachine(t)
			paths := map[string]*path{c.addrs[0]: {}, c.addrs[1]: {}, c.addrs[2]: {}}
			dial := func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				if err != nil {
					return nil, err
				}
				paths[addr].dials.Add(1)
				return pathConn{conn, paths[addr]}, nil
			}
			var hosts []*producer.Producer
			for i := range 40 {
				name := fmt.Sprint("h", i)
				network := testkit.Must(link.New(link.Options{TLSDir: c.tlsDir(link.Host, name), Dial: dial}))
				p := testkit.Must(producer.Open(producer.Config{Host: name, Dir: t.TempDir(), Cell: "test", Replicas: c.addrs, Net: network}))
				t.Cleanup(func() { _ = p.Close() })
				hosts = append(hosts, p)
			}
			rounds := 0
			landRound := func() {
				var all sync.WaitGroup
				for _, p := range hosts {
					c.check(p.WaitEnrolled(testkit.Context(t)))
					c.save(p, 10, batchBytes/3)
					all.Go(func() {
						if err := p.WaitLanded(testkit.Context(t)); err != nil {
							t.Error(err)
						}
					})
				}
				all.Wait()
				rounds++
			}
			// Hosts that never pause send no heartbeat directly, so all of the leader's answers are relayed.
			saveBusily := func() {
				const busyRounds = 60
				var all sync.WaitGroup
				for _, p := range hosts {
					all.Go(func() {
						for range busyRounds {
							c.save(p, 10, 1)
							time.Sleep(30 * time.Millisecond)
						}
					})
				}
				all.Wait()
				rounds += busyRounds
			}
			var before, after cell.Status
			var follower int
			testkit.Eventually(t, "batches through a follower", func() bool {
				landRound()
				c.get("/v1/status", &before)
				follower = (slices.Index(c.addrs, before.Leader) + 1) % len(c.addrs)
				return paths[c.addrs[follower]].batches.Load() > 20
			})
			unexplained := c.watchLeader(before.Leader, &paths[before.Leader].dials, starvedSince)
			switch fault {
			case "it stops":
				c.stops[follower]()
			case "hosts cannot reach it":
				paths[c.addrs[follower]].swallows.Store(true)
			default:
				paths[c.addrs[follower]].mute.Store(true)
				saveBusily()
			}
			for range 5 {
				landRound()
			}
			for _, p := range hosts {
				if s := p.Status(); s.Epoch != 1 || int(s.LandedSeq) != 10*rounds {
					t.Errorf("after %d rounds of 10 events, a host has %+v", rounds, s)
				}
			}
			c.get("/v1/status", &after)
			// An election ends every session. A slow disk can cause one, and the ticker would not show that.
			if err := unexplained(); err != nil && after.Term == before.Term {
				t.Error(err)
			}
		})
	}
}
