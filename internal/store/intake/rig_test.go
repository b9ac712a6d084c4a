package intake

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	t0          = event.Time(1_800_000_000_000_000)
	testReserve = 1 << 20
)

// rig stands in for Raft: it polls a leader each millisecond, and applies what the leader proposed
// to it and to a follower after a delay.
type rig struct {
	testing.TB
	id               consensus.Identity
	leader, follower *Core
	now              clock.Now
	term, index      uint64 // index is the last applied
	space            int64
	woke             time.Duration
	roundTrip        time.Duration
	commitDelay      time.Duration
	flying           []proposal
	log              []*wire.Entry
	givenUp          []byte
	parts            *parts           // nil unless a salvage is under way
	recoveredAt      int              // the length of the log then
	unreadable       int              // the log cannot be searched up to here
	clocks           *celltime.Keeper // nil for a time that is proven
	replicas         statedLevels
}

type proposal struct {
	data []byte
	due  time.Duration
}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, id: consensus.Identity{Cell: 7, Name: "c", Window: time.Second, Life: 1}, now: clock.Now{Wall: t0}, space: math.MaxInt64}
	r.restart(nil)
	return r
}

func (r *rig) check(err error) { r.Helper(); testkit.Check(r, err) }

// restart loses what is in flight, and starts both replicas from a checkpoint.
func (r *rig) restart(checkpoint []byte) {
	if r.leader != nil {
		r.leader.Follow("", r.now)
	}
	cfg := Config{Retain: time.Hour, Reserve: testReserve, Replicas: func() []string { return []string{"r:1"} }}
	r.leader, r.follower, r.flying = New(cfg), New(cfg), nil
	r.check(r.leader.Restore(r.id, r.index, checkpoint))
	r.check(r.follower.Restore(r.id, r.index, checkpoint))
	r.term++
	r.leader.Lead(r.term, r.now)
	r.run(time.Millisecond)
}

func (r *rig) failOver() {
	r.Helper()
	checkpoint := r.follower.Checkpoint()
	if !bytes.Equal(checkpoint, r.leader.Checkpoint()) {
		r.Fatal("the replicas' states differ")
	}
	r.restart(checkpoint)
}

// rebootAll brings the replicas back with wall clocks that have moved on by so much, and that agree on an unproven time.
func (r *rig) rebootAll(by time.Duration) {
	r.now = clock.Now{Wall: r.now.Wall.Add(by), Boot: time.Second}
	r.clocks = new(celltime.Keeper)
	r.clocks.Judge(nil, 1, r.now)
	r.failOver()
}

func (r *rig) run(d time.Duration) {
	for ; d > 0; d -= time.Millisecond {
		r.now = clock.Now{Wall: r.now.Wall.Add(time.Millisecond), Boot: r.now.Boot + time.Millisecond}
		for r.poll() {
		}
		for len(r.flying) > 0 && r.flying[0].due <= r.now.Boot {
			data, e := r.flying[0].data, new(wire.Entry)
			r.check(proto.Unmarshal(data, e))
			r.flying, r.log, r.index = r.flying[1:], append(r.log, e), r.index+1
			r.follower.Apply(r.index, r.term, data, r.now)
			r.leader.Apply(r.index, r.term, data, r.now)
		}
	}
}

func (r *rig) poll() bool {
	p := consensus.Pipeline{NextIndex: r.index + 1 + uint64(len(r.flying)), InFlightEntries: len(r.flying), CellClock: r.now.Wall, Clocks: cmp.Or(r.clocks, new(celltime.Keeper)), Space: r.space, RoundTrip: r.roundTrip, Woke: r.woke, GivenUp: r.givenUp, Levels: r.replicas}
	p.Salvage, p.Kept = r.parts.offer(r)
	for _, f := range r.flying {
		p.InFlightBytes += int64(len(f.data))
	}
	data, _ := r.leader.Propose(p, r.now)
	data = slices.Clone(data)
	if data != nil {
		r.flying = append(r.flying, proposal{data, r.now.Boot + r.commitDelay})
	}
	return data != nil
}

// settle runs until whatever was sent has landed and a heartbeat has said so.
func (r *rig) settle() { r.run(250*time.Millisecond + r.commitDelay) }

func (r *rig) watermark() cell.Watermark {
	w, err := r.leader.Watermark(r.now)
	r.check(err)
	return w
}

func (r *rig) wantWatermark(want event.Time) {
	r.Helper()
	if got := r.watermark().Watermark; got != want {
		r.Fatalf("the watermark is %v, want %v", got, want)
	}
}

// ask runs an operator's request to its end.
func (r *rig) ask(start func(done func(error), now clock.Now)) (err error) {
	r.Helper()
	answers := 0
	start(func(e error) { err, answers = e, answers+1 }, r.now)
	if r.settle(); answers != 1 {
		r.Fatalf("the request got %d answers", answers)
	}
	return err
}

func (r *rig) declareLost(h *host) error {
	return r.ask(func(done func(error), now clock.Now) { r.leader.DeclareLost(h.id, "op", "fire", done, now) })
}

// host is one connection, with the position that it has sent up to.
type host struct {
	rig     *rig
	hello   *wire.Hello
	session *Session
	id      event.Producer
	seq     event.Seq
	sum     event.Sum
	sandbox string // in the place of "s", if set
	welcome *wire.Welcome
	last    *wire.Down // with a standing
	refusal *wire.Refusal
}

func (r *rig) dial(hello *wire.Hello) *host {
	h := &host{rig: r, hello: hello}
	h.session = r.leader.Open(hello, "peer", func(d *wire.Down) {
		if h.refusal != nil {
			r.Error("a message followed a refusal")
		}
		if h.refusal = d.Refusal; d.Refusal != nil {
			return
		}
		if h.last = d; d.Welcome != nil {
			h.welcome, h.id = d.Welcome, event.Producer{Host: hello.Host, Epoch: event.Epoch(d.Welcome.Epoch)}
			h.seq, h.sum = event.Seq(d.Standing.Seq), event.Sum(d.Standing.Sum)
		}
	}, r.now)
	return h
}

func newHello(name, journal string) *wire.Hello {
	epoch := &wire.JournalEpoch{JournalId: []byte(journal), Runs: runs.Unnamed([]byte(journal)).Wire()}
	return &wire.Hello{Version: wire.ShipVersion, Host: name, Epochs: []*wire.JournalEpoch{epoch}}
}

func (r *rig) connect(hello *wire.Hello) *host {
	h := r.dial(hello)
	r.run(requestsEvery + time.Millisecond + r.commitDelay)
	return h
}

func (r *rig) enrol(name string) *host {
	r.Helper()
	h := r.connect(newHello(name, "journal"))
	if h.welcome == nil {
		r.Fatalf("%s got no welcome: %v", name, h.refusal)
	}
	return h
}

// again is the hello of a host that has its epoch on disk.
func (h *host) again() *wire.Hello {
	hello := proto.CloneOf(h.hello)
	e := hello.Epochs[len(hello.Epochs)-1]
	hello.CellId, e.Epoch, e.EnrolFloor, e.Saved = h.welcome.CellId, h.welcome.Epoch, h.welcome.EnrolFloor, 1<<40
	return hello
}

// batch makes the host's next batch, with an event at each of the times.
func (h *host) batch(bound event.Time, times ...event.Time) *wire.Batch {
	b := &wire.Batch{FirstSeq: uint64(h.seq + 1), Count: uint32(len(times)), SumBefore: uint64(h.sum), Bound: int64(bound)}
	if len(times) > 0 {
		var events event.Builder
		for _, t := range times {
			events.Add(&event.Event{Type: event.Renew, Tenant: "t", Sandbox: cmp.Or(h.sandbox, "s"), Time: t})
		}
		h.sum, h.seq = h.sum.After(h.seq+1, events.Fingerprints(nil)), h.seq+event.Seq(len(times))
		b.Sum, b.Block = uint64(h.sum), block.Append(nil, &events.Columns)
	}
	return b
}

func (h *host) up(up *wire.Up) {
	h.rig.leader.Receive(h.session, NewChecker(h.id, h.rig.id.Window).Check(up), h.rig.now)
}

func (h *host) send(bound event.Time, times ...event.Time) {
	h.up(&wire.Up{Batch: h.batch(bound, times...)})
}

func (h *host) wantRefusal(kind wire.RefusalKind) {
	h.rig.Helper()
	if h.rig.settle(); h.refusal.GetKind() != kind {
		h.rig.Fatalf("refusal %v, want %v", h.refusal, kind)
	}
}

func (h *host) wantLanded(seq event.Seq) {
	h.rig.Helper()
	if got := h.rig.follower.applied.Producer(h.id).Seq; got != seq {
		h.rig.Fatalf("%v has landed up to seq %d, want %d", h.id, got, seq)
	}
}

func at(d time.Duration) event.Time { return t0.Add(d) }
