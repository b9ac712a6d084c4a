package feedtest

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/pack"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// EarlierLife is a life that shares the entries up to SharedIndex with the present one.
const (
	EarlierLife = 1
	SharedIndex = 10
)

// Replica is a feed.Source on a Log, with a loopback port.
type Replica struct {
	Addr string
	Mux  *http.ServeMux
	// Stop closes the port and its connections.
	Stop func()
	// Dropped is how many entries retention has removed.
	Dropped atomic.Uint64
	// Damaged, if set, is an entry that fails each Read that reaches it.
	Damaged atomic.Uint64
	// CutAt, if set, is the last entry that the replica got before it lost touch with its cell.
	CutAt atomic.Uint64
	// Lagging makes the replica apply entries, and yet never catch up with its cell.
	Lagging atomic.Bool
	// Unpublished is how many of the last entries OpenWindow knows of, and Applied does not yet.
	Unpublished atomic.Uint64
	// Stray makes the replica answer for another cell.
	Stray atomic.Bool
	// BusyLeader makes the replica say that it leads a large cell.
	BusyLeader atomic.Bool
	// Frozen is locked to make the replica stand still.
	Frozen sync.RWMutex
	// OnlyTenant, if set before any request, makes each Read leave out the others, as a faulty index might.
	OnlyTenant string
	// BeforeRead, if set before any request, is called at the start of each Read.
	BeforeRead func(entry.Wanted)
	// Definitions is what the replica keeps of numbered blocks.
	Definitions feed.Definitions

	log   *Log
	peers []string
}

// Serve starts n replicas, which stop when the test ends.
func (l *Log) Serve(t testing.TB, n int, options link.Options) []*Replica {
	t.Helper()
	network, err := link.New(options)
	if err != nil {
		t.Fatal(err)
	}
	replicas, peers := make([]*Replica, n), make([]string, n)
	for i := range replicas {
		listener, err := network.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(context.Background())
		var serving sync.WaitGroup
		r := &Replica{Addr: listener.Addr().String(), Mux: http.NewServeMux(), Stop: func() { cancel(); serving.Wait() }, log: l, peers: peers}
		replicas[i], peers[i] = r, r.Addr
		feed.Mount(r.Mux, r)
		r.Mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) {
			httpapi.Reply(w, cell.Status{
				Cell: "test", CellID: CellID, Replica: r.Addr, Leader: peers[0], Role: cell.Follower, WindowSeconds: 1, Replicas: peers, ReplicaLevel: cell.HighestLevel,
			})
		})
		t.Cleanup(r.Stop)
		defer serving.Go(func() { _ = network.Serve(ctx, listener, r.Mux) }) // once peers is complete
	}
	return replicas
}

// Identity implements feed.Source.
func (r *Replica) Identity() (feed.Identity, error) {
	if r.Stray.Load() {
		return feed.Identity{Cell: CellID + 1, Life: Life, Window: Window, Replicas: []string{r.Addr}}, nil
	}
	return feed.Identity{Cell: CellID, Life: Life, Window: Window, Replicas: r.peers, BusyLeader: r.BusyLeader.Load(), EarlierLives: map[uint64]uint64{EarlierLife: SharedIndex}}, nil
}

// Barrier implements feed.Source.
func (r *Replica) Barrier(ctx context.Context) (uint64, error) {
	if r.CutAt.Load() > 0 || r.Lagging.Load() {
		const patience = 2 * time.Second // as a replica gives up by itself
		if clock.Sleep(ctx, patience) {
			return 0, context.DeadlineExceeded
		}
	}
	return r.Applied(), ctx.Err()
}

// FirstIndex implements feed.Source.
func (r *Replica) FirstIndex() uint64 { return r.Dropped.Load() + 1 }

// Applied implements feed.Source.
func (r *Replica) Applied() uint64 {
	r.Frozen.RLock()
	defer r.Frozen.RUnlock()
	if cut := r.CutAt.Load(); cut > 0 {
		return cut
	}
	return r.log.Head() - r.Unpublished.Load()
}

// WaitApplied implements feed.Source.
func (r *Replica) WaitApplied(ctx context.Context, index uint64) error {
	return r.log.wait(ctx, func() bool { return r.Applied() >= index })
}

// Read implements feed.Source.
func (r *Replica) Read(lo, hi uint64, maxBytes int, wanted entry.Wanted) ([]feed.Record, error) {
	if r.BeforeRead != nil {
		r.BeforeRead(wanted)
	}
	wanted.Tenant = cmp.Or(r.OnlyTenant, wanted.Tenant)
	if lo < r.FirstIndex() {
		return nil, cell.Errorf(cell.Internal, "entry %d is gone", lo)
	}
	if stored := r.log.history.Log; stored != nil {
		entries, err := stored.Sift(lo, hi, maxBytes, pack.Sieve(wanted, Window))
		return feed.Records(entries), err
	}
	r.log.mu.Lock()
	defer r.log.mu.Unlock()
	end := lo
	for ; end < hi && maxBytes > 0; end++ {
		maxBytes -= len(r.log.records[end-1].Data)
	}
	if at := r.Damaged.Load(); lo <= at && at < end {
		return nil, cell.Errorf(cell.Unavailable, "entry %d is damaged", at)
	}
	if !wanted.AllShapes() && (r.log.Numbering == 0 || r.OnlyTenant != "") {
		return r.log.sift(r.log.records[lo-1:end-1], wanted.Shape)
	}
	return r.log.records[lo-1 : end-1], nil
}

func (l *Log) sift(records []feed.Record, wanted func(*event.Shape) bool) (sifted []feed.Record, err error) {
	for _, record := range records {
		var e wire.Entry
		var c event.Columns
		if err := proto.Unmarshal(record.Data, &e); err != nil {
			return nil, err
		}
		for i, b := range e.Batches {
			ordinary, numbered := l.ordinary[string(b.Block)]
			if !numbered {
				ordinary = b.Block
			}
			if block.Decode(ordinary, &c) == nil && !slices.ContainsFunc(c.Shapes, func(s event.Shape) bool { return wanted(&s) }) {
				key := event.Producer{Host: b.Host, Epoch: event.Epoch(b.Epoch)}.DigestKey()
				for start, t := range c.Tallies(key, event.Seq(b.FirstSeq), Window) {
					e.LeftOut = append(e.LeftOut, &wire.Window{Start: int64(start), Events: t.Events, Moved: t.Moved, Digest: uint64(t.Digest)})
				}
				e.Batches[i] = &wire.Landing{Count: b.Count}
			}
		}
		if record.Data, err = proto.Marshal(&e); err != nil {
			return nil, err
		}
		sifted = append(sifted, record)
	}
	return sifted, nil
}

// History implements feed.Source.
func (r *Replica) History() feed.History {
	h := r.log.history
	h.Definitions = &r.Definitions
	return h
}

// Unsealed implements feed.Source.
func (r *Replica) Unsealed(from, to event.Time, limit int) (feed.Unsealed, error) {
	l := r.log
	l.mu.Lock()
	defer l.mu.Unlock()
	open := feed.Unsealed{Index: uint64(len(l.records)), Watermark: l.watermarks[len(l.records)], Losses: l.Losses}
	for _, start := range slices.Sorted(maps.Keys(l.open)) {
		if from <= start && start < to && len(open.Windows) < limit {
			open.Windows = append(open.Windows, proto.CloneOf(l.open[start]))
		}
	}
	return open, nil
}

// OpenWindow implements feed.Source.
func (r *Replica) OpenWindow(start event.Time) (*wire.Window, []*wire.Loss, bool) {
	l := r.log
	l.mu.Lock()
	defer l.mu.Unlock()
	return proto.CloneOf(l.open[start]), l.Losses, start.Add(Window) > l.watermarks[len(l.records)]
}

// Early implements feed.Source. It gives Log.Held as the tenants that are held at the watermark.
func (r *Replica) Early(start event.Time) *wire.Early {
	l := r.log
	l.mu.Lock()
	defer l.mu.Unlock()
	watermark := l.watermarks[len(l.records)]
	from, to := watermark.Window(Window), l.Frontier
	if start != event.Unset {
		from, to = max(from, start), min(to, start.Add(Window))
	}
	if from >= to {
		return nil
	}
	early := &wire.Early{Index: uint64(len(l.records)), Frontier: int64(l.Frontier), HeldTenants: map[string]int64{}, Landed: &wire.Window{Start: int64(from)}}
	for _, tenant := range l.Held {
		early.HeldTenants[tenant] = int64(watermark)
	}
	for at, w := range l.open {
		if from <= at && at < to {
			early.Landed.Events += w.Events
			early.Landed.Moved += w.Moved
			early.Landed.Digest += w.Digest
			early.Landed.FirstIndex = w.FirstIndex
		}
	}
	return early
}

// Manifest works out a window's manifest from the rows, with no cursors.
func (l *Log) Manifest(start event.Time) cell.Manifest {
	m := cell.Manifest{Start: start, End: start.Add(Window), Losses: []cell.Loss{}}
	m.Sealed = m.End <= l.WatermarkAt(Cursor(l.Head()+1))
	for _, row := range l.Rows {
		if m.Start <= row.Time && row.Time < m.End {
			m.Events, m.Digest = m.Events+1, m.Digest+row.DigestKey().Term(row.Seq, row.Time)
			if row.Moved() {
				m.Moved++
			}
		}
	}
	for _, n := range l.Notices {
		if n.Loss.From < m.End && n.Loss.To >= m.Start {
			m.Losses = append(m.Losses, *n.Loss)
		}
	}
	return m
}

// Biller is the name of the only registered reader.
const Biller = "tally"

// Registered implements feed.Source.
func (r *Replica) Registered(name string) bool { return name == Biller }
