package replica

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// filler proposes a number of entries of one size, a few at a time.
type filler struct {
	left, size int
	done       chan error
	wrap       func(data []byte) []byte // may be nil
}

func (f *filler) Restore(consensus.Identity, uint64, []byte) error { return nil }
func (f *filler) Apply(uint64, uint64, []byte, clock.Now)          {}
func (f *filler) Lead(uint64, clock.Now)                           {}
func (f *filler) Follow(string, clock.Now)                         { f.finish(errors.New("lost the lead")) }
func (f *filler) Snapshot() func() []byte                          { return func() []byte { return nil } }
func (f *filler) Level() int                                       { return 1 }
func (f *filler) Reserve() int64                                   { return 0 }
func (f *filler) Confirmed() bool                                  { return true }
func (f *filler) Confirms([]byte) bool                             { return false }
func (f *filler) Proves(uint64, []byte) uint64                     { return 0 }
func (f *filler) Awaited() uint64                                  { return 0 }
func (f *filler) History(uint64, clock.Now) consensus.History      { return consensus.History{} }
func (*filler) DefinedFrom(index uint64) uint64                    { return index }

func (f *filler) GiveUp([]byte) func(iter.Seq[consensus.CutEntry], func([]byte) bool) []byte {
	return func(iter.Seq[consensus.CutEntry], func([]byte) bool) []byte { return nil }
}
func (f *filler) Replay(consensus.Identity, uint64, []byte) (func(uint64, uint64, []byte) error, func() []byte, error) {
	return func(uint64, uint64, []byte) error { return nil }, f.Snapshot(), nil
}
func (f *filler) Unwind(consensus.Identity, uint64, []byte) (consensus.Unwinding, error) {
	return nil, errors.ErrUnsupported
}
func (f *filler) Pins() func([]byte) uint64    { return func([]byte) uint64 { return 0 } }
func (f *filler) AppliedWatermark() event.Time { return 0 }
func (f *filler) Keep(clock.Now) uint64        { return 0 }

func (f *filler) finish(err error) {
	if f.done != nil {
		f.done <- err
	}
	f.left, f.done = 0, nil
}

func (f *filler) Propose(p consensus.Pipeline, _ clock.Now) ([]byte, bool) {
	if f.left == 0 && p.InFlightEntries == 0 {
		f.finish(nil)
	}
	if f.left == 0 || p.InFlightEntries >= 16 {
		return nil, false
	}
	f.left--
	data := bytes.Repeat([]byte{byte(p.NextIndex)}, f.size)
	if f.wrap != nil {
		data = f.wrap(data)
	}
	return data, false
}

type node struct {
	*Replica
	app  *filler
	stop func()
}

var plain, _ = link.New(link.Options{})

func start(t testing.TB, addr string, fs disk.FS, dir string) *node {
	t.Helper()
	listener, err := plain.Listen(addr)
	testkit.Check(t, err)
	n := &node{app: &filler{}}
	n.Replica, err = Open(Config{
		Dir: dir + "/data", Addr: listener.Addr().String(), WitnessDir: dir + "/run", Net: plain, Clock: clock.System{}, FS: fs,
		Log: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	}, n.app)
	testkit.Check(t, err)
	mux := http.NewServeMux()
	n.Mount(mux)
	httpapi.Health(mux, n.Serving, prometheus.NewRegistry())
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) { httpapi.Reply(w, n.Status()) })
	running, stop := context.WithCancel(context.Background())
	serving, closeServer := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() { _ = plain.Serve(serving, listener, mux) })
	wg.Go(func() {
		defer closeServer()
		if err := n.Run(running); err != nil {
			t.Error(err)
		}
	})
	n.stop = func() { stop(); wg.Wait() }
	t.Cleanup(n.stop)
	return n
}

func addrsOf(nodes ...*node) (addrs []string) {
	for _, n := range nodes {
		addrs = append(addrs, n.cfg.Addr)
	}
	return addrs
}

func blank(t testing.TB) *node { return start(t, "127.0.0.1:0", memdisk.New(1), "") }

func found(t testing.TB, nodes ...*node) []*node {
	testkit.Check(t, Found(testkit.Context(t), plain, addrsOf(nodes...), "east", time.Hour))
	return nodes
}

// fill commits entries and returns the leader that did.
func fill(t testing.TB, nodes []*node, entries, size int) (leader *node) {
	testkit.Retry(t, func() error {
		i := slices.IndexFunc(nodes, func(n *node) bool { return n.Serving() == nil && n.Status().Role == cell.Leader })
		if i < 0 {
			return errors.New("no leader")
		}
		leader = nodes[i]
		done := make(chan error, 1)
		leader.Do(func(clock.Now) {
			*leader.app = filler{entries, size, done, leader.app.wrap}
			if leader.core.View().Status.Role != cell.Leader {
				leader.app.Follow("", clock.Now{})
			}
		})
		return <-done
	})
	return leader
}

// requireLog checks that a replica can serve at least so many of the filler's entries.
func requireLog(t *testing.T, n *node, want int) {
	t.Helper()
	var end uint64
	testkit.Retry(t, func() (err error) { end, err = n.Barrier(t.Context()); return err })
	for next := uint64(1); next <= end; {
		entries, err := n.Read(next, end+1, 1<<20)
		testkit.Check(t, err)
		for _, e := range entries {
			if e.Index != next || bytes.Count(e.Data, []byte{byte(next)}) != len(e.Data) {
				t.Fatalf("entry %d is wrong on %s", next, n.cfg.Addr)
			}
			want, next = want-min(len(e.Data), 1), next+1
		}
	}
	if want > 0 {
		t.Fatalf("%s lacks %d entries", n.cfg.Addr, want)
	}
}

func TestReplicasComeAndGo(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	nodes := found(t, blank(t), blank(t), blank(t))
	leader := fill(t, nodes, 200, 20_000)
	for _, n := range nodes {
		requireLog(t, n, 200)
	}

	leader.stop()
	fill(t, nodes, 100, 100)
	i := slices.Index(nodes, leader)
	nodes[i] = start(t, leader.cfg.Addr, memdisk.New(2), "")
	requireLog(t, nodes[i], 300)

	fourth := blank(t)
	testkit.Check(t, Ask(testkit.Context(t), plain, nodes[i].cfg.Addr, http.MethodPost, "/v1/cell/add", Change{Replica: fourth.cfg.Addr}, nil))
	leader = fill(t, append(nodes, fourth), 1, 1)
	via := fourth
	if leader == fourth {
		via = nodes[0]
	}
	testkit.Check(t, Ask(testkit.Context(t), plain, via.cfg.Addr, http.MethodPost, "/v1/cell/remove", Change{Replica: leader.cfg.Addr}, nil))
	requireLog(t, via, 301)
	if got := via.Status().Replicas; len(got) != 3 || slices.Contains(got, leader.cfg.Addr) {
		t.Fatalf("the replicas are %v after removing %s", got, leader.cfg.Addr)
	}
}

func TestInitRepeatsAndRefuses(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	one, other, spare := found(t, blank(t))[0], found(t, blank(t))[0], blank(t)
	found(t, one)
	for what, c := range map[string]struct {
		err  error
		want cell.Code
	}{
		"another name":      {Found(testkit.Context(t), plain, addrsOf(one, spare), "west", time.Hour), cell.Conflict},
		"another window":    {Found(testkit.Context(t), plain, addrsOf(one), "east", time.Minute), cell.Conflict},
		"two cells":         {Found(testkit.Context(t), plain, addrsOf(one, other), "east", time.Hour), cell.Conflict},
		"one replica more":  {Found(testkit.Context(t), plain, addrsOf(one, spare), "east", time.Hour), cell.Conflict},
		"a replica twice":   {Found(testkit.Context(t), plain, addrsOf(spare, spare), "east", time.Hour), cell.Invalid},
		"an uneven window":  {Found(testkit.Context(t), plain, addrsOf(spare), "east", 7*time.Second), cell.Invalid},
		"the last replica":  {Ask(testkit.Context(t), plain, one.cfg.Addr, http.MethodPost, "/v1/cell/remove", Change{Replica: one.cfg.Addr, Force: true}, nil), cell.Conflict},
		"a blind rescue":    {Ask(testkit.Context(t), plain, one.cfg.Addr, http.MethodPost, "/v1/cell/recover", nil, nil), cell.Invalid},
		"a needless rescue": {Ask(testkit.Context(t), plain, one.cfg.Addr, http.MethodPost, "/v1/cell/recover", Recovery{Published: 1}, nil), cell.Conflict},
	} {
		if cell.CodeOf(c.err) != c.want {
			t.Errorf("%s: got %v, want %s", what, c.err, c.want)
		}
	}
	if spare.Identity().Cell != 0 {
		t.Error("a refused init took a replica")
	}
}

// BenchmarkCommit measures entries of 1 MiB through three replicas on one real disk.
func BenchmarkCommit(b *testing.B) {
	var nodes []*node
	for range 3 {
		nodes = append(nodes, start(b, "127.0.0.1:0", disk.OS{}, b.TempDir()))
	}
	found(b, nodes...)
	b.SetBytes(1 << 20)
	b.ResetTimer()
	fill(b, nodes, b.N, 1<<20)
	b.StopTimer()
}

// Readiness, and so each scrape of the metrics, asks for a barrier.
func TestCallsGiveUpOnALoopThatIsStuckWithItsQueueFull(t *testing.T) {
	n := found(t, blank(t))[0]
	testkit.Retry(t, n.Serving)
	stuck, free := make(chan struct{}), make(chan struct{})
	defer close(free)
	n.Do(func(clock.Now) { close(stuck); <-free })
	<-stuck
	for len(n.calls) < cap(n.calls) {
		n.Do(func(clock.Now) {})
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	failures := make(chan error, 2)
	go func() { failures <- n.Call(ended, func(clock.Now) {}) }()
	go func() { _, err := n.Barrier(ended); failures <- err }()
	testkit.Eventually(t, "both to give up", func() bool { return len(failures) == 2 })
	if first, second := <-failures, <-failures; !errors.Is(first, context.Canceled) || !errors.Is(second, context.Canceled) {
		t.Errorf("they give %v and %v", first, second)
	}
}
