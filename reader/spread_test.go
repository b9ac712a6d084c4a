package reader_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// path stands between a reader and one replica. All its connections share its rate.
type path struct {
	*rate.Limiter
	carried atomic.Int64
}

const pathBurst = 256 << 10

type pathConn struct {
	net.Conn
	path *path
	open context.Context
	shut context.CancelFunc
}

func (c pathConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), pathBurst)])
	c.path.carried.Add(int64(n))
	if closed := c.path.WaitN(c.open, n); closed != nil {
		return 0, closed
	}
	return n, err
}

func (c pathConn) Close() error {
	c.shut()
	return c.Conn.Close()
}

// throughPaths returns options that reach each replica at its rate, in MB a second.
func throughPaths(replicas []*feedtest.Replica, rates ...rate.Limit) (o reader.Options, paths []*path) {
	byAddr := map[string]*path{}
	for i, r := range replicas {
		byAddr[r.Addr] = &path{Limiter: rate.NewLimiter(rates[i]*1e6, pathBurst)}
		o.Replicas, paths = append(o.Replicas, r.Addr), append(paths, byAddr[r.Addr])
	}
	o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		open, shut := context.WithCancel(context.Background())
		return pathConn{conn, byAddr[addr], open, shut}, err
	}
	return o, paths
}

// growLong adds about so many MB of random entries, between heavy ones of very uneven size.
func growLong(log *feedtest.Log, megabytes int) {
	r := rand.New(rand.NewPCG(log.Head(), 1))
	for left := megabytes << 20; left > 0; {
		size := 1 << (13 + r.IntN(8))
		for range 1 + r.IntN(12) {
			log.Grow(r.IntN(3))
			log.Pad(size)
			left -= size
		}
	}
}

func TestP3AReaderFarBehindDrawsOnEveryReplica(t *testing.T) {
	testkit.Slow(t)
	log := feedtest.NewLog(8, 0)
	growLong(log, 80)
	log.Grow(20)
	from, until := 5, len(log.Rows)-3
	for name, c := range map[string]struct {
		reader.StreamOptions
		rows []feedtest.Row
	}{
		"to the end":      {reader.StreamOptions{}, log.Rows},
		"between cursors": {reader.StreamOptions{From: log.Rows[from].At, Until: log.Rows[until].At}, log.Rows[from:until]},
	} {
		options, paths := throughPaths(log.Serve(t, 3, link.Options{}), 100, 100, 100)
		got := testkit.Must(readAll(t, log, open(t, options), c.StreamOptions))
		got.expect(t, c.rows)
		options.Replicas, options.Dial = []string{log.Serve(t, 1, link.Options{})[0].Addr}, nil
		want := testkit.Must(readAll(t, log, open(t, options), c.StreamOptions))
		if got.cursor != want.cursor || !reflect.DeepEqual(got.sealed, want.sealed) || !reflect.DeepEqual(got.notices, want.notices) {
			t.Errorf("%s: three replicas gave other manifests, notices or another end than one", name)
		}
		for i, p := range paths {
			if p.carried.Load() < 2<<20 {
				t.Errorf("%s: replica %d sent only %d bytes", name, i, p.carried.Load())
			}
		}
	}
}

func TestP3AFaultyReplicaCostsAReaderFarBehindOnlyTime(t *testing.T) {
	testkit.Slow(t)
	for name, fault := range map[string]func(*testing.T, []*feedtest.Replica, []*path){
		"stopped": func(_ *testing.T, r []*feedtest.Replica, _ []*path) { go r[0].Stop() },
		"cut off": func(_ *testing.T, r []*feedtest.Replica, _ []*path) { r[0].CutAt.Store(1) },
		"expired": func(_ *testing.T, r []*feedtest.Replica, _ []*path) { r[0].Dropped.Store(r[0].Applied() / 2) },
		"slow":    func(_ *testing.T, _ []*feedtest.Replica, p []*path) { p[0].SetLimit(300e3); p[1].SetLimit(300e3) },
		"frozen": func(t *testing.T, r []*feedtest.Replica, _ []*path) {
			r[0].Frozen.Lock()
			t.Cleanup(r[0].Frozen.Unlock)
		},
		"stray": func(_ *testing.T, r []*feedtest.Replica, _ []*path) { r[0].Stray.Store(true) },
		"all frozen for a while": func(_ *testing.T, replicas []*feedtest.Replica, _ []*path) {
			for _, r := range replicas {
				r.Frozen.Lock()
				time.AfterFunc(2*time.Second, r.Frozen.Unlock)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			log := feedtest.NewLog(9, 0)
			growLong(log, 60)
			replicas := log.Serve(t, 3, link.Options{})
			options, paths := throughPaths(replicas, 100, 100, 100)
			options.Decoders = 1
			stream := open(t, options).Stream(ctx, reader.StreamOptions{Follow: true})
			var got seen
			readTo := func(index uint64) {
				for got.cursor.Index <= index {
					asked := time.Now()
					p, err := stream.Next(ctx)
					if err != nil {
						t.Fatalf("at entry %d of %d, %s after the last page: %v", got.cursor.Index, log.Head(), time.Since(asked), err)
					}
					got.take(t, log, p)
					p.Release()
				}
			}
			readTo(log.Head() / 5)
			fault(t, replicas, paths)
			readTo(log.Head())
			log.Grow(20)
			readTo(log.Head())
			got.expect(t, log.Rows)
		})
	}
}

func TestACursorThatExpiresEverywhereEndsAReaderFarBehind(t *testing.T) {
	log := feedtest.NewLog(9, 0)
	growLong(log, 60)
	replicas := log.Serve(t, 3, link.Options{})
	options, _ := throughPaths(replicas, 100, 100, 100)
	options.Decoders = 1
	var once sync.Once
	err := open(t, options).Stream(t.Context(), reader.StreamOptions{}).Each(t.Context(), func(p *reader.Page) error {
		if p.Cursor.Index > log.Head()/10 {
			once.Do(func() {
				for _, r := range replicas {
					r.Dropped.Store(log.Head() - 1)
				}
			})
		}
		return nil
	})
	if cell.CodeOf(err) != cell.CursorExpired {
		t.Errorf("got %v", err)
	}
}

// BenchmarkFarBehind reads through paths of limited rates, in MB a second.
func BenchmarkFarBehind(b *testing.B) {
	const megabytes = 600
	log := feedtest.NewLog(1, 0)
	growLong(log, megabytes)
	for _, rates := range [][]rate.Limit{{100}, {100, 100, 100}, {100, 100, 500}, {100, 100, 10}, {100, 100, 0.3}} {
		for _, decoders := range []int{1, 8} {
			b.Run(fmt.Sprint(rates, " decoders ", decoders), func(b *testing.B) {
				options, _ := throughPaths(log.Serve(b, len(rates), link.Options{}), rates...)
				options.Decoders = decoders
				client := open(b, options)
				b.SetBytes(megabytes << 20)
				for b.Loop() {
					testkit.Check(b, client.Stream(b.Context(), reader.StreamOptions{}).Each(b.Context(), func(*reader.Page) error { return nil }))
				}
			})
		}
	}
}
