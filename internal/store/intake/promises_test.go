package intake

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	resync   = wire.RefusalKind_REFUSAL_RESYNC
	denied   = wire.RefusalKind_REFUSAL_DENIED
	badBatch = wire.RefusalKind_REFUSAL_BAD_BATCH
)

func TestP1NothingIsAcknowledgedBeforeItCommits(t *testing.T) {
	r := newRig(t)
	h := r.enrol("a")
	r.commitDelay = time.Second
	h.send(at(time.Second), t0)
	r.run(900 * time.Millisecond)
	if h.last.Standing.Seq != 0 || r.watermark().Watermark >= t0 {
		t.Fatalf("before the commit: %v", h.last)
	}
	// A new connection is not welcomed until the old one's batch has landed.
	second := r.connect(h.again())
	if second.seq != 1 || h.last.Standing.Seq != 1 {
		t.Fatalf("after the commit: %v and %v", h.last, second.last)
	}
}

func TestP1AResendDoesNotLandTwice(t *testing.T) {
	r := newRig(t)
	h := r.enrol("a")
	twin := r.enrol("a") // enrolling again by the same journal id finds the same epoch
	h.send(0, t0, t0)
	twin.send(0, t0, t0)
	twin.wantRefusal(resync)
	if h.wantLanded(2); twin.id != h.id || h.refusal != nil {
		t.Fatalf("the twin is %v, and the first got %v", twin.id, h.refusal)
	}
}

func TestP2P5ABatchMustContinueItsProducer(t *testing.T) {
	later := at(2 * time.Second)
	for name, c := range map[string]struct {
		time  event.Time
		spoil func(*host, *wire.Batch) *wire.Batch
		want  wire.RefusalKind
	}{
		"gap":             {later, func(h *host, _ *wire.Batch) *wire.Batch { return h.batch(0, later) }, resync},
		"bound after gap": {later, func(h *host, _ *wire.Batch) *wire.Batch { return h.batch(at(time.Hour)) }, resync},
		"fork":            {later, func(h *host, _ *wire.Batch) *wire.Batch { h.seq = 1; return h.batch(0, later) }, resync},
		"below the bound": {at(time.Second) - 1, func(_ *host, b *wire.Batch) *wire.Batch { return b }, resync},
		"count":           {later, func(_ *host, b *wire.Batch) *wire.Batch { b.Count++; return b }, badBatch},
		"sum":             {later, func(_ *host, b *wire.Batch) *wire.Batch { b.Sum++; return b }, badBatch},
		"block":           {later, func(_ *host, b *wire.Batch) *wire.Batch { b.Block = b.Block[1:]; return b }, badBatch},
		"absurd bound":    {later, func(_ *host, b *wire.Batch) *wire.Batch { b.Bound = 1 << 62; return b }, badBatch},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			h := r.enrol("a")
			h.send(at(time.Second), t0)
			r.settle()
			h.up(&wire.Up{Batch: c.spoil(h, h.batch(0, c.time))})
			h.wantRefusal(c.want)
			h.wantLanded(1)
			r.wantWatermark(at(time.Second))
		})
	}
}

func TestP5AnEventAtExactlyTheBoundLands(t *testing.T) {
	r := newRig(t)
	h := r.enrol("a")
	h.send(at(time.Second))
	r.settle()
	h.send(0, at(time.Second))
	r.settle()
	h.wantLanded(1)
}

func TestP5AnEntryIsVoidInAnotherTerm(t *testing.T) {
	r := newRig(t)
	h := r.enrol("a")
	r.commitDelay = time.Hour
	h.send(at(time.Second), t0)
	r.run(10 * time.Millisecond)
	r.follower.Apply(r.index+1, r.term+1, r.flying[0].data, r.now)
	r.leader.Apply(r.index+1, r.term+1, r.flying[0].data, r.now)
	if h.wantLanded(0); h.refusal.GetKind() != wire.RefusalKind_REFUSAL_NOT_LEADER {
		t.Fatalf("the leader went on: %v", h.refusal)
	}
}

func TestP4ANewProducerStartsAtTheWatermarkAndHoldsIt(t *testing.T) {
	r := newRig(t)
	a := r.enrol("a")
	a.send(at(time.Second))
	b := r.enrol("b") // in the same entry as that bound
	a.send(at(time.Minute))
	r.settle()
	r.wantWatermark(event.Time(b.welcome.EnrolFloor))
	b.send(at(2 * time.Second))
	r.settle()
	r.failOver()
	if c := r.enrol("c"); event.Time(c.welcome.EnrolFloor) != at(2*time.Second) {
		t.Errorf("floor %d", c.welcome.EnrolFloor)
	}
}

func TestP4WithNoProducersTheWatermarkFollowsAPacedClock(t *testing.T) {
	r := newRig(t)
	r.run(5 * time.Second)
	start := r.watermark().Watermark
	if lag := r.now.Wall.Sub(start); lag < time.Second || lag > 1300*time.Millisecond {
		t.Fatalf("it trails by %v", lag)
	}
	const year = 365 * 24 * time.Hour
	r.now.Wall = r.now.Wall.Add(year)
	r.run(time.Second)
	r.failOver()
	r.run(time.Second)
	thrown := r.watermark().Watermark
	if rose := thrown.Sub(start); rose <= 0 || rose > 9*time.Second {
		t.Fatalf("in 2 s of a bad clock it rose by %v", rose)
	}
	r.now.Wall = r.now.Wall.Add(-2 * year)
	r.run(time.Second)
	r.wantWatermark(thrown)
}

func TestP6OnlyALandedSealEndsAStall(t *testing.T) {
	r := newRig(t)
	a, b := r.enrol("a"), r.enrol("b")
	a.send(at(time.Hour))
	b.send(at(time.Second))
	r.settle()
	r.leader.Close(b.session)
	r.run(time.Minute)
	r.wantWatermark(at(time.Second))

	hello := b.again()
	hello.Fence = true
	adopter := r.connect(hello)
	adopter.send(at(2*time.Second), at(time.Second)) // a fenced producer's batches still land
	r.run(time.Minute)
	r.wantWatermark(at(2 * time.Second))

	rival := r.connect(hello)
	for _, h := range []*host{adopter, rival} {
		last := h.batch(0, at(3*time.Second))
		last.Seal = true
		h.up(&wire.Up{Batch: last})
	}
	rival.wantRefusal(resync)
	r.wantWatermark(at(time.Hour))
	if back := r.connect(b.again()); back.last.Standing.State != wire.State_STATE_RETIRED || back.seq != 2 {
		t.Fatalf("the old agent is told %v", back.last)
	}
}

func TestP6ALossIsDeclaredOnlyForAnAbsentHostAndMarksItsWindows(t *testing.T) {
	r := newRig(t)
	a, b := r.enrol("a"), r.enrol("b")
	b.send(at(1500*time.Millisecond), t0)
	if err := r.declareLost(b); cell.CodeOf(err) != cell.Conflict {
		t.Fatalf("a connected host: %v", err)
	}
	r.failOver()
	if err := r.declareLost(b); cell.CodeOf(err) != cell.Unavailable {
		t.Fatalf("before hosts could reconnect: %v", err)
	}
	r.run(5 * time.Second)
	r.check(r.declareLost(b))
	r.check(r.declareLost(b))
	r.failOver()
	a = r.connect(a.again())
	var marked []int
	for second := range 19 {
		a.send(at(time.Duration(second+1) * time.Second))
		r.run(2 * flow.UsualBoundsEvery)
		if losses := r.log[len(r.log)-1].Losses; len(losses) == 1 && losses[0].LandedSeq == 1 && losses[0].Reason == "fire" {
			marked = append(marked, second)
		}
	}
	if got := fmt.Sprint(marked); got != "[1 2 3 4 5 6 7 8 9 10 11 12 13 14 15]" {
		t.Errorf("the windows with the loss are %s", got)
	}
}

func TestP8EachStallHasItsReason(t *testing.T) {
	report := func(r *wire.Report) func(*rig, *host) { return func(_ *rig, h *host) { h.up(&wire.Up{Report: r}) } }
	branch := func(seq uint64) func(*rig, *host) {
		return func(r *rig, h *host) {
			hello := newHello(h.id.Host, "branch")
			hello.Epochs[0].Branch = &wire.Branch{Epoch: 1, Seq: seq}
			r.connect(hello)
			r.failOver()
		}
	}
	for want, cause := range map[cell.Reason]func(*rig, *host){
		cell.Healthy:     report(&wire.Report{}),
		cell.Unreachable: func(r *rig, _ *host) { r.run(flow.SilentAfter) },
		cell.Backlog:     report(&wire.Report{SavedSeq: 9, BacklogBytes: 99}),
		cell.Hold:        report(&wire.Report{Trouble: wire.Trouble_TROUBLE_HOLD}),
		cell.Clock:       report(&wire.Report{Trouble: wire.Trouble_TROUBLE_CLOCK}),
		cell.Forked:      branch(0),
		cell.Damaged:     branch(5),
		cell.Fenced: func(r *rig, h *host) {
			r.check(r.ask(func(done func(error), now clock.Now) { r.leader.Fence(h.id, "op", done, now) }))
		},
	} {
		r := newRig(t)
		h := r.enrol("z")
		r.enrol("a").send(at(time.Hour))
		r.settle()
		cause(r, h)
		if got := r.watermark().HeldBy[0]; got.Producer != h.id || got.Reason != want || (got.Remedy == "") != (want == cell.Healthy) {
			t.Errorf("want %s, got %+v", want, got)
		}
	}
}

func TestP8EveryAbsentHostIsNamed(t *testing.T) {
	r := newRig(t)
	for i := range 60 {
		if h := r.enrol(fmt.Sprint("h", i)); i%2 == 0 {
			r.leader.Close(h.session)
		} else {
			h.send(at(time.Hour))
		}
	}
	if r.settle(); len(r.watermark().HeldBy) != 30 {
		t.Errorf("%d hosts are named", len(r.watermark().HeldBy))
	}
}

func TestAWrongHelloIsDenied(t *testing.T) {
	r := newRig(t)
	a := r.enrol("a")
	for want, spoil := range map[string]func(*wire.Hello){
		"version 9":        func(h *wire.Hello) { h.Version = 9 },
		"with id 8":        func(h *wire.Hello) { h.CellId = 8 },
		"host name":        func(h *wire.Hello) { h.Host = "a b" },
		"journal id":       func(h *wire.Hello) { h.Epochs[0].JournalId = nil },
		"never enrolled":   func(h *wire.Hello) { h.Epochs[0].JournalId = []byte("other") },
		"as a/2":           func(h *wire.Hello) { h.Epochs[0].Epoch = 2 },
		"no run":           func(h *wire.Hello) { h.Epochs[0].Runs = nil },
		"upgrade the host": func(h *wire.Hello) { h.Version, h.Epochs = 1, nil },
	} {
		hello := a.again()
		spoil(hello)
		if h := r.connect(hello); h.refusal.GetKind() != denied || !strings.Contains(h.refusal.Message, want) {
			t.Errorf("want %q, got %v", want, h.refusal)
		}
	}
}

func TestP7ARecoveredCellSealsTheSameWindows(t *testing.T) {
	r := newRig(t)
	a := r.enrol("a")
	survivor := r.follower.Checkpoint()
	b := r.enrol("b")
	sealed := func() *wire.Window { return r.log[len(r.log)-1].Sealed[0] }
	a.send(at(time.Second), t0)
	b.send(at(time.Second), t0+1)
	r.run(flow.UsualBoundsEvery)
	want := sealed()

	r.id.Life, r.id.Published = 2, at(time.Second)
	r.restart(survivor)
	r.connect(a.again()).send(at(time.Second), t0)
	if r.settle(); r.watermark().Watermark >= t0 {
		t.Fatal("the watermark moved before the recovery was confirmed")
	}
	if c := r.enrol("c"); event.Time(c.welcome.EnrolFloor) != r.id.Published {
		t.Errorf("a new floor is %d", c.welcome.EnrolFloor)
	}
	r.connect(b.again()).send(at(time.Second), t0+1)
	r.check(r.ask(r.leader.ConfirmRecovery))
	if got := sealed(); got.Events != 2 || got.Digest != want.Digest {
		t.Errorf("sealed %v, and before the recovery %v", got, want)
	}
}

// Hosts send, reconnect and retire at random while leaders die with entries in flight. The log is
// then checked against a count made from what the hosts were told had landed.
func TestP4P5P7RandomTraffic(t *testing.T) {
	for seed := range testkit.Seeds(uint64(30)) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { randomTraffic(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func randomTraffic(t *testing.T, rng *rand.Rand) {
	r := newRig(t)
	var hosts []*host
	times := map[event.Producer][]event.Time{}
	floors := map[event.Producer]event.Time{}
	reconnect := func(i int) {
		r.leader.Close(hosts[i].session)
		h := r.connect(hosts[i].again())
		hosts[i], times[h.id], floors[h.id] = h, times[h.id][:h.seq], event.Time(h.last.Standing.Bound)
	}
	r.commitDelay = time.Duration(rng.IntN(30)) * time.Millisecond
	for step := range 1500 {
		r.run(time.Duration(rng.IntN(8)) * time.Millisecond)
		if len(hosts) == 0 || rng.IntN(150) == 0 {
			h := r.enrol(fmt.Sprint("h", step))
			hosts, floors[h.id] = append(hosts, h), event.Time(h.welcome.EnrolFloor)
		}
		switch i := rng.IntN(len(hosts)); {
		case rng.IntN(100) == 0:
			r.failOver()
		case hosts[i].refusal != nil || rng.IntN(50) == 0:
			reconnect(i)
		default:
			h, batch := hosts[i], make([]event.Time, rng.IntN(4))
			for j := range batch {
				batch[j] = floors[h.id] + event.Time(rng.IntN(3_000_000))
			}
			times[h.id], floors[h.id] = append(times[h.id], batch...), floors[h.id]+event.Time(rng.IntN(200_000))
			b := h.batch(floors[h.id], batch...)
			b.Seal, b.Backlog = rng.IntN(300) == 0, rng.IntN(4) == 0
			h.up(&wire.Up{Batch: b})
		}
	}
	for i := range hosts {
		reconnect(i)
		hosts[i].send(at(time.Hour))
	}
	r.run(time.Minute)

	want, got := map[event.Time]event.Tally{}, map[event.Time]event.Tally{}
	for id, all := range times {
		for i, when := range all {
			tally := want[when.Window(time.Second)]
			tally.Add(event.Tally{Events: 1, Digest: id.DigestKey().Term(event.Seq(i+1), when)})
			want[when.Window(time.Second)] = tally
		}
	}
	var watermark int64
	for _, e := range r.log {
		for _, b := range e.Batches {
			for i := range uint64(b.Count) {
				if when := times[event.Producer{Host: b.Host, Epoch: 1}][b.FirstSeq+i-1]; int64(when) < watermark {
					t.Fatalf("an event at %d follows the watermark %d", when, watermark)
				}
			}
		}
		if e.WatermarkBefore != watermark || e.Watermark < watermark {
			t.Fatalf("after %d the watermark goes from %d to %d", watermark, e.WatermarkBefore, e.Watermark)
		}
		watermark = e.Watermark
		for _, w := range e.Sealed {
			if _, twice := got[event.Time(w.Start)]; twice {
				t.Fatalf("window %d is sealed twice", w.Start)
			}
			got[event.Time(w.Start)] = event.Tally{Events: w.Events, Digest: event.Digest(w.Digest)}
		}
	}
	if len(want) == 0 || !maps.Equal(got, want) {
		t.Errorf("sealed %v, want %v", got, want)
	}
}

// Whatever a host sends, the leader must not propose an entry that a replica cannot apply.
func FuzzUp(f *testing.F) {
	h := newRig(f).enrol("a")
	for _, up := range []*wire.Up{{Batch: h.batch(at(time.Second), t0)}, {Batch: &wire.Batch{FirstSeq: 1, Seal: true}}, {Hello: h.again()}, {Report: &wire.Report{BacklogBytes: 1 << 63}}} {
		data, _ := proto.Marshal(up)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		up := new(wire.Up)
		if proto.Unmarshal(data, up) != nil {
			return
		}
		r := newRig(t)
		h, before := r.enrol("a"), r.watermark().Watermark
		if up.Hello != nil {
			r.connect(up.Hello)
		}
		h.up(proto.CloneOf(up))
		h.up(up)
		r.run(2 * flow.UsualBoundsEvery)
		if r.failOver(); r.watermark().Watermark < before {
			t.Error("the watermark fell")
		}
	})
}
