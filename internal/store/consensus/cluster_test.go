package consensus

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/lossy"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// cluster runs Cores on a seeded clock, network and disks. It fails the test if two replicas
// apply different logs, two lead in one term, or a barrier passes too early.
type cluster struct {
	*testing.T
	rand   *rand.Rand
	now    time.Duration
	events []scheduled // by time, latest first
	nodes  []*node

	cut          map[[2]*node]bool
	loses        func(from *node, m *peermsg.Message) bool // may be nil
	alters       func(m *peermsg.Message)                  // changes each message on its way; may be nil
	loss         float64
	jitter       time.Duration
	delay        time.Duration                // of every message
	packetLoss   func(from, to *node) float64 // as TCP would report it; nil for no reports
	idle         bool                         // leaders propose nothing
	retain       uint64                       // entries; zero keeps all
	history      []uint32
	leaders      map[uint64]*node
	earlyBytes   int
	entryPadding int    // bytes in each proposal
	bulkRate     int    // the bytes a second that reach each node in bulk messages, in order; zero for no limit
	pinned       uint64 // by every entry, if it is not zero
	segmentBytes int64
	swapAfter    time.Duration
	broken       func(format string, args ...any)
	trace        uint32 // a checksum of every message
}

const maxFrame = link.MaxFrame

type scheduled struct {
	at time.Duration
	do func()
}

// node is a machine and the App on it, whose state is a running checksum of the log.
type node struct {
	*Core // nil while down
	c     *cluster
	addr  string
	disk  *memdisk.FS
	run   *memdisk.FS // holds the witness
	boots int
	skew  time.Duration

	pausedUntil, diskDelay time.Duration
	sent                   map[string]lossy.Traffic // since the last report
	reportTimer            chore.Timer
	stalledUntil           time.Duration // a pause of the loop alone, during which the process gives signs of life
	bulkBytes              int           // sent to it under bulkRate
	bulkEnds               time.Duration // when the last of those will have come
	connected              int64         // hosts
	toldWoke               time.Duration // by the last poll
	hangs                  func() bool   // picks the jobs that never end, as each is handed out; may be nil
	syncTime               time.Duration // that each sync adds to its job
	index                  uint64
	sum                    uint32
	unconfirmedLife        bool
	confirmedAt            uint64 // if set, the entry that ends unconfirmedLife
	salvages               bool
	salvaged               []uint64 // by its last lead
	salvageEnded           bool
	keepsParts             bool
	unwinds                bool // its App can work out an earlier state
	apart                  bool // it has begun a life beside the one whose history is kept
	inCharge, wasBlank     bool
	nextProposal           chore.Timer
	padding                int // of its checkpoints
	maxBytes, reserve      int64
	keeps, awaits          *uint64   // if set, what Keep and Awaited answer
	keptAt                 clock.Now // as Keep was last told
}

// newCluster has tiny segments, so that they are closed and dropped often.
func newCluster(t *testing.T, seed uint64, size int) *cluster {
	return newClusterWithSegments(t, seed, size, 4<<10)
}

func newClusterWithSegments(t *testing.T, seed uint64, size int, segmentBytes int64) *cluster {
	c := &cluster{T: t, rand: rand.New(rand.NewPCG(seed, 0)), cut: map[[2]*node]bool{}, history: []uint32{0}, leaders: map[uint64]*node{}}
	c.segmentBytes = segmentBytes
	c.earlyBytes = []int{0, 1, 1, 150}[seed/6%4]
	c.broken = func(format string, args ...any) {
		t.Fatalf("seed %d at %v: %s", seed, c.now, fmt.Sprintf(format, args...))
	}
	founding := Founding{Name: "east", Window: time.Hour}
	for range size {
		founding.Members = append(founding.Members, c.addNode().Member())
	}
	c.must(c.nodes[0].Init(founding))
	c.converge()
	return c
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) addNode() *node {
	n := &node{c: c, addr: fmt.Sprintf("%c:1", 'a'+len(c.nodes))}
	c.nodes = append(c.nodes, n)
	n.wipe()
	n.start()
	return n
}

func (c *cluster) upTo(d time.Duration) time.Duration {
	return time.Duration(c.rand.Int64N(int64(d) + 1))
}

func (c *cluster) after(d time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(c.events, c.now+d, func(e scheduled, at time.Duration) int { return cmp.Compare(at, e.at) })
	c.events = slices.Insert(c.events, i, scheduled{c.now + d, do})
}

func (c *cluster) runFor(d time.Duration) {
	end := c.now + d
	for len(c.events) > 0 && c.events[len(c.events)-1].at <= end {
		e := c.events[len(c.events)-1]
		c.events, c.now = c.events[:len(c.events)-1], e.at
		e.do()
	}
	c.now = end
}

func (c *cluster) reaches(limit time.Duration, done func() bool) bool {
	for end := c.now + limit; !done(); c.runFor(5 * time.Millisecond) {
		if c.now > end {
			return false
		}
	}
	return true
}

func (c *cluster) until(what string, done func() bool) {
	c.Helper()
	if !c.reaches(30*time.Second, done) {
		for _, n := range c.nodes {
			if n.Core != nil {
				c.Logf("%s term %d applied %v commit %d last %v fence %v damage %v members %d/%d: %.60s",
					n.addr, n.state.Term, n.applied, n.commit, n.last, n.state.Fence, n.upkeep.Damage.Spans(), len(n.members.Members), len(n.roster.Members), n.View().Status.Detail)
			}
		}
		c.broken("never reached: %s", what)
	}
}

func (c *cluster) leader() (found *node) {
	for _, n := range c.nodes {
		if n.Core != nil && n.leading && (found == nil || n.state.Term > found.state.Term) {
			found = n
		}
	}
	return found
}

// roles returns the leader and two followers.
func (c *cluster) roles() (leader, a, b *node) {
	leader = c.leader()
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == leader })
	return leader, others[0], others[1]
}

func (c *cluster) committed() uint64 { return uint64(len(c.history) - 1) }

// converge waits until every running replica votes, serves and has applied something new.
func (c *cluster) converge() {
	c.Helper()
	goal := c.committed()
	c.until("convergence", func() bool {
		return c.leader() != nil && !slices.ContainsFunc(c.nodes, func(n *node) bool {
			return n.Core != nil && (n.View().Serving != nil || n.applied.Index <= goal || len(n.members.Outgoing) > 0)
		})
	})
}

func (c *cluster) isolate(n *node) {
	for _, other := range c.nodes {
		c.cut[[2]*node{n, other}], c.cut[[2]*node{other, n}] = true, true
	}
}

func (n *node) clock() clock.Now {
	return clock.Now{Boot: n.c.now, Wall: event.Time(1e15).Add(n.c.now + n.skew)}
}

func (n *node) start() {
	if n.Core != nil {
		return
	}
	log := slog.New(slog.DiscardHandler)
	if os.Getenv("CONSENSUS_LOG") != "" {
		log = slog.New(slog.NewTextHandler(n.c.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.String(n.addr, n.c.now.String())
			}
			return a
		}}))
	}
	core, err := Open(Config{
		Dir: "/data", Addr: n.addr, WitnessDir: "/run", BootID: fmt.Sprint(n.boots), Segments: seglog.Options{SegmentBytes: n.c.segmentBytes},
		FS: machine{n.disk, n.run}, Rand: rand.New(rand.NewPCG(n.c.rand.Uint64(), 0)), Log: log, EarlyBytes: n.c.earlyBytes, MaxBytes: n.maxBytes,
		SwapAfter: n.c.swapAfter, Hosts: func() int64 { return n.connected }, Pulse: n.c.pulse,
	}, n, n.clock())
	if datadir.IsFull(err) || errors.Is(err, memdisk.ErrDead) {
		n.kill()
		return
	}
	n.c.must(err)
	n.Core, n.inCharge = core, false
	var tick func(clock.Now)
	tick = func(now clock.Now) {
		core.Tick(now)
		n.reportTraffic(now)
		n.input(TickEvery+n.c.upTo(time.Millisecond), tick)
	}
	n.input(n.c.upTo(TickEvery), tick)
	n.work()
}

// input runs f on the loop of the present process, if that lives long enough.
func (n *node) input(delay time.Duration, f func(clock.Now)) {
	core := n.Core
	n.c.after(delay, func() {
		switch {
		case core == nil || core != n.Core:
		case n.c.now < n.pausedUntil:
			n.input(n.pausedUntil-n.c.now, f)
		default:
			f(n.clock())
			n.work()
		}
	})
}

func (n *node) work() {
	c, work := n.c, n.Work(n.clock())
	n.wasBlank = n.wasBlank || n.blank()
	if work.Err != nil {
		if !n.disk.Dead() && !errors.Is(work.Err, seglog.ErrFailed) {
			c.broken("%s stopped: %v", n.addr, work.Err)
		}
		n.kill()
		return
	}
	for _, job := range work.Jobs {
		if n.hangs != nil && n.hangs() {
			continue
		}
		n.input(c.upTo(2*time.Millisecond)+n.diskDelay, func(clock.Now) {
			syncing := n.runJob(job)
			n.input(syncing+c.upTo(time.Millisecond), func(now clock.Now) { n.Finish(job, now) })
		})
	}
	for _, m := range work.Messages {
		if r := m.Raft; r.GetType() == pb.MsgAppResp && !r.GetReject() && r.GetTerm() == n.state.Term && r.GetIndex() > n.durable {
			c.broken("%s acknowledged entry %d, and has synced %d", n.addr, r.GetIndex(), n.durable)
		}
		frame, to := slices.Concat(m.Encode()...), c.nodes[m.To[0]-'a']
		n.countTraffic(to, len(frame))
		c.trace = crc.Update(c.trace, frame[:len(frame)-crc.Size])
		if len(frame) > maxFrame || c.cut[[2]*node{n, to}] || c.loses != nil && c.loses(n, m) || c.rand.Float64() < c.loss {
			continue
		}
		m, err := peermsg.Decode(frame)
		c.must(err)
		if c.alters != nil {
			c.alters(m)
		}
		queueing := time.Duration(0)
		if c.bulkRate > 0 && m.Bulk() {
			to.bulkBytes += len(frame)
			to.bulkEnds = max(to.bulkEnds, c.now) + time.Duration(len(frame))*time.Second/time.Duration(c.bulkRate)
			queueing = to.bulkEnds - c.now
		}
		for again := true; again; again = c.rand.Float64() < c.loss {
			c.after(200*time.Microsecond+queueing+c.delay+c.upTo(c.jitter), func() { to.input(0, func(now clock.Now) { to.Step(m, now) }) })
		}
	}
}

// runJob returns how long the job's syncs take.
func (n *node) runJob(job *Job) (syncing time.Duration) {
	if n.syncTime > 0 {
		n.disk.SetHook(func(op memdisk.Op, _ string) error {
			if op == memdisk.OpSync || op == memdisk.OpSyncDir {
				syncing += n.syncTime
			}
			return nil
		})
		defer n.disk.SetHook(nil)
	}
	job.Run()
	return syncing
}

func (n *node) kill() {
	n.Core = nil
	n.disk.Kill()
	n.disk.SetHook(nil)
}

func (n *node) reboot() {
	n.kill()
	n.disk.Crash()
	n.boots, n.run = n.boots+1, memdisk.New(0)
}

func (n *node) wipe() {
	n.Core, n.disk = nil, memdisk.New(n.c.rand.Uint64())
	n.run = cmp.Or(n.run, memdisk.New(0))
}

func (n *node) rollBack(image *memdisk.FS) {
	n.Core, n.disk = nil, image.Clone()
	n.disk.Crash()
}

// query starts a barrier, and reports its outcome.
func (n *node) query(done func(error)) {
	want := n.c.committed()
	n.Barrier(func(applied uint64, err error) {
		if err == nil && (applied < want || n.index != applied) {
			n.c.broken("%s passed a barrier at %d, though %d had been applied", n.addr, applied, want)
		}
		done(err)
	})
}

func (n *node) Restore(_ Identity, index uint64, data []byte) error {
	n.index, n.sum = index, 0
	if len(data) > 0 {
		n.sum = binary.BigEndian.Uint32(data)
	}
	n.agree()
	return nil
}

func chain(sum uint32, term uint64, data []byte) uint32 {
	return crc.Update(sum+uint32(term), data)
}

func (n *node) Apply(index, term uint64, data []byte, _ clock.Now) {
	if index != n.index+1 || len(data) > 0 && binary.BigEndian.Uint64(data) != index {
		n.c.broken("%s applied %d after %d, or it was proposed for another index", n.addr, index, n.index)
	}
	n.index, n.sum = index, chain(n.sum, term, data)
	n.unconfirmedLife = n.unconfirmedLife && index != n.confirmedAt
	n.agree()
}

func (n *node) agree() {
	if n.apart {
		return
	}
	if n.index > n.c.committed() {
		n.c.history = append(n.c.history, n.sum)
	} else if n.c.history[n.index] != n.sum {
		n.c.broken("%s has another entry %d than was committed", n.addr, n.index)
	}
}

func (n *node) Lead(term uint64, _ clock.Now) {
	n.salvageEnded = false
	if n.apart {
		n.inCharge = true
		return
	}
	if n.inCharge || n.c.leaders[term] != nil {
		n.c.broken("%s is the second to lead in term %d", n.addr, term)
	}
	n.inCharge, n.c.leaders[term] = true, n
}

func (n *node) Follow(string, clock.Now) { n.inCharge = false }

func (n *node) Propose(p Pipeline, now clock.Now) ([]byte, bool) {
	if !n.inCharge {
		n.c.broken("%s was polled though it does not lead", n.addr)
	}
	n.toldWoke = p.Woke
	if p.Kept != nil {
		n.takesParts(p.Kept)
	}
	if p.Salvage != nil && !n.takesParts(p.Salvage) {
		return nil, false
	}
	if n.c.idle || p.InFlightEntries >= 8 || !n.nextProposal.Due(now, 15*time.Millisecond) {
		return nil, false
	}
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.NextIndex), n.c.rand.Uint64())
	data = binary.BigEndian.AppendUint64(data, n.index)
	return append(data, make([]byte, n.c.entryPadding+n.c.rand.IntN(100))...), false
}

func (n *node) Proves(_ uint64, data []byte) uint64 { return binary.BigEndian.Uint64(data[16:]) }

func (n *node) Reserve() int64 { return n.reserve }

func (n *node) Level() int { return 1 }

func (n *node) Snapshot() func() []byte {
	data := append(binary.BigEndian.AppendUint32(nil, n.sum), make([]byte, n.padding)...)
	return func() []byte { return data }
}

func (n *node) AppliedWatermark() event.Time { return event.Time(1e15) + event.Time(n.index) }

func (n *node) History(uint64, clock.Now) History { return History{} }

func (n *node) Awaited() uint64 {
	if n.awaits != nil {
		return *n.awaits
	}
	return n.Keep(n.keptAt)
}

func (n *node) Keep(now clock.Now) uint64 {
	n.keptAt = now
	if n.keeps != nil {
		return *n.keeps
	}
	if n.c.retain == 0 {
		return 0
	}
	return n.index - min(n.index, n.c.retain)
}

func (n *node) Pins() func([]byte) uint64 {
	return func([]byte) uint64 { return cmp.Or(n.c.pinned, math.MaxUint64) }
}

// intact reads all that the replica has applied and retained, and reports any damage to it as a
// reader would. What it does read must be what was committed.
func (n *node) intact() bool {
	for next := n.Log().FirstIndex(); next <= n.applied.Index; {
		entries, err := n.Log().Read(next, n.applied.Index+1, 1<<20)
		if err != nil {
			n.upkeep.Damage.ReadFailed(err)
			return false
		}
		for _, e := range entries {
			if e.Type != 0 {
				e.Data = nil
			}
			if chain(n.c.history[next-1], e.Term, e.Data) != n.c.history[next] {
				n.c.broken("%s serves a wrong entry %d", n.addr, next)
			}
			next++
		}
	}
	return true
}

// machine keeps the witness off the disk, as /run does.
type machine struct {
	*memdisk.FS
	run *memdisk.FS
}

func (m machine) of(path string) *memdisk.FS {
	if strings.HasPrefix(path, "/run") {
		return m.run
	}
	return m.FS
}

func (m machine) MkdirAll(dir string) error             { return m.of(dir).MkdirAll(dir) }
func (m machine) Create(path string) (disk.File, error) { return m.of(path).Create(path) }
func (m machine) Open(path string) (disk.File, error)   { return m.of(path).Open(path) }
func (m machine) Remove(path string) error              { return m.of(path).Remove(path) }
