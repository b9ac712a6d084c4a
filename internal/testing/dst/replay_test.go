package dst

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// replayAddr is never dialled: a replay's connections are pipes.
const replayAddr = "127.0.0.1:1"

// replay serves one life's committed log through the shipped feed, as far as it has been revealed.
// It is a feed.Source and a net.Listener.
type replay struct {
	definitions feed.Definitions
	life        *history
	applied     atomic.Uint64
	ledger      replayedLedger
	conns       chan net.Conn
	closed      chan struct{}
	once        sync.Once
	stop        func()

	mu        sync.Mutex
	databases []cell.Database
}

func serveReplay(life *history, applied uint64) *replay {
	r := &replay{life: life, conns: make(chan net.Conn), closed: make(chan struct{})}
	r.applied.Store(applied)
	mux := http.NewServeMux()
	feed.Mount(mux, r)
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) {
		httpapi.Reply(w, cell.Status{Cell: "east", CellID: life.id.Cell, Replica: replayAddr, Role: cell.Leader, ReplicaLevel: cell.HighestLevel, WindowSeconds: 1, Replicas: []string{replayAddr}})
	})
	mux.HandleFunc("POST /v1/names", r.names)
	mux.HandleFunc("POST /v1/databases", r.witness)
	mux.HandleFunc("GET /v1/watermark", func(w http.ResponseWriter, _ *http.Request) {
		httpapi.Reply(w, cell.Watermark{Watermark: r.watermark(), Cutoff: life.entries[r.Applied()].cutoff})
	})
	mux.HandleFunc("PUT /v1/readers/{name}", func(w http.ResponseWriter, _ *http.Request) { httpapi.Reply(w, struct{}{}) })
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { _ = testkit.Must(link.New(link.Options{})).Serve(ctx, r, mux) })
	r.stop = func() {
		cancel()
		serving.Wait()
	}
	return r
}

func (r *replay) dial() (net.Conn, error) {
	client, server := net.Pipe()
	select {
	case r.conns <- server:
		return client, nil
	case <-r.closed:
		return nil, net.ErrClosed
	}
}

func (r *replay) Accept() (net.Conn, error) {
	select {
	case conn := <-r.conns:
		return conn, nil
	case <-r.closed:
		return nil, net.ErrClosed
	}
}

func (r *replay) Close() error {
	r.once.Do(func() { close(r.closed) })
	return nil
}

func (r *replay) Addr() net.Addr { return testkit.Must(net.ResolveTCPAddr("tcp", replayAddr)) }

func (r *replay) Identity() (feed.Identity, error) {
	id := r.life.id
	out := feed.Identity{Cell: id.Cell, Life: id.Life, Window: id.Window, Replicas: []string{replayAddr}, EarlierLives: map[uint64]uint64{}}
	for _, life := range id.Earlier {
		out.EarlierLives[life.ID] = life.LastIndex
	}
	return out, nil
}

func (r *replay) Barrier(context.Context) (uint64, error) { return r.Applied(), nil }
func (r *replay) FirstIndex() uint64                      { return 1 }
func (r *replay) Applied() uint64                         { return r.applied.Load() }
func (r *replay) watermark() event.Time                   { return r.life.entries[r.Applied()].watermark }

func (r *replay) WaitApplied(ctx context.Context, index uint64) error {
	for r.Applied() < index {
		select {
		case <-time.After(50 * ms):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (r *replay) Read(lo, hi uint64, _ int, _ entry.Wanted) (records []feed.Record, _ error) {
	for i := lo; i < hi && i <= r.Applied(); i++ {
		records = append(records, feed.Record{Index: i, Term: r.life.entries[i].term, Data: r.life.entries[i].data})
	}
	return records, nil
}

func (r *replay) Registered(string) bool { return false }

func (r *replay) History() feed.History { return feed.History{Definitions: &r.definitions} }

func (r *replay) Unsealed(event.Time, event.Time, int) (feed.Unsealed, error) {
	return feed.Unsealed{Index: r.Applied(), Watermark: r.watermark()}, nil
}

// OpenWindow leaves out what has landed so far, since a bill rests only on sealed windows.
func (r *replay) OpenWindow(start event.Time) (*wire.Window, []*wire.Loss, bool) {
	return nil, nil, r.watermark() < start.Add(window)
}
