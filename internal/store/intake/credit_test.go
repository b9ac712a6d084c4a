package intake

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// returner is a host with a backlog that covers six hours. Its batches skip Check, and their
// blocks are filler, so that the scheduler can be tried with gigabytes in little time.
type returner struct {
	*host
	blocks, sent int
	transit      time.Duration // from sending a block to its arrival
	arrivals     []time.Duration
}

const fillerBytes = 128 << 10

var filler = make([]byte, fillerBytes)

func (r *rig) returners(n int, shape func(i int) (blocks int, transit time.Duration)) []*returner {
	all := make([]*returner, n)
	for i := range all {
		all[i] = &returner{host: r.enrol(fmt.Sprint("back", i))}
		all[i].blocks, all[i].transit = shape(i)
	}
	for _, h := range all {
		h.up(&wire.Up{Report: h.report()})
	}
	return all
}

func (h *returner) report() *wire.Report {
	return &wire.Report{BacklogBytes: uint64(h.blocks-int(h.seq)) * fillerBytes}
}

func (h *returner) step() {
	for ; h.sent < h.blocks && uint64(h.sent)*fillerBytes < h.last.Credit; h.sent++ {
		h.arrivals = append(h.arrivals, h.rig.now.Boot+h.transit)
	}
	for ; len(h.arrivals) > 0 && h.arrivals[0] <= h.rig.now.Boot; h.arrivals = h.arrivals[1:] {
		h.seq++
		bound := at(6 * time.Hour * time.Duration(h.seq) / time.Duration(h.blocks))
		b := &checked.Batch{Batch: &wire.Batch{FirstSeq: uint64(h.seq), Count: 1, Block: filler, Bound: int64(bound), Backlog: true}, Earliest: bound}
		b.Windows = []ledger.Window{{Start: bound.Window(time.Second), Tally: event.Tally{Events: 1}}}
		h.rig.leader.Receive(h.session, Message{batch: b, report: h.report()}, h.rig.now)
	}
}

type returnResult struct {
	firstHour, total, worstLive time.Duration
	mostQueued                  int
}

// massReturn runs until all the backlog has landed, beside a live host that sends one event at a time.
func (r *rig) massReturn(all []*returner) (res returnResult) {
	live, start := r.enrol("live"), r.now.Boot
	for sentAt := start; r.follower.applied.Watermark() < at(6*time.Hour); r.log = nil {
		if res.total = r.now.Boot - start; res.total > time.Minute {
			r.Fatal("the backlog does not land")
		}
		if r.follower.applied.Watermark() < at(time.Hour) {
			res.firstHour = res.total
		}
		if event.Seq(live.last.Standing.Seq) == live.seq {
			res.worstLive, sentAt = max(res.worstLive, r.now.Boot-sentAt), r.now.Boot
			live.send(at(7*time.Hour), at(7*time.Hour))
		}
		for _, h := range all {
			h.step()
		}
		res.mostQueued = max(res.mostQueued, r.leader.term.queuedBytes)
		r.run(time.Millisecond)
	}
	return res
}

func TestBacklogGoesOldestFirstAndBehindLiveTraffic(t *testing.T) {
	r := newRig(t)
	r.commitDelay = 10 * time.Millisecond
	res := r.massReturn(r.returners(100, func(i int) (int, time.Duration) {
		return int(400 / math.Pow(float64(i+1), 0.6)), 5 * time.Millisecond
	}))
	t.Logf("%+v", res)
	if res.firstHour > res.total/4 || res.worstLive > r.commitDelay+2*requestsEvery || res.mostQueued > flow.CreditBudget+flow.TopShare {
		t.Errorf("%+v", res)
	}
}

func TestHostsThatSitOnCreditDoNotStopOthers(t *testing.T) {
	r := newRig(t)
	all := r.returners(201, func(int) (int, time.Duration) { return 100, 0 })
	for range 1500 {
		all[200].step()
		r.run(time.Millisecond)
	}
	all[200].wantLanded(100)
	if credit := all[0].last.Credit; credit == 0 || credit > flow.TopShare {
		t.Errorf("a host that sent nothing has %d bytes of credit", credit)
	}
}

func TestAHostThatIgnoresCreditIsRefused(t *testing.T) {
	r := newRig(t)
	h := r.returners(1, func(int) (int, time.Duration) { return 1000, 0 })[0]
	h.last.Credit = math.MaxUint64
	h.step()
	h.wantRefusal(wire.RefusalKind_REFUSAL_BUSY)
	if load := r.leader.Load(r.now); load.QueuedBytes != 0 || load.Sessions != 0 {
		t.Errorf("left behind: %+v", load)
	}
}

func TestAFullStoreKeepsRoomForThoseThatHoldTheWatermark(t *testing.T) {
	r := newRig(t)
	ahead, behind := r.enrol("ahead"), r.enrol("behind")
	ahead.send(at(time.Minute))
	behind.send(t0)
	r.settle()

	r.space = testReserve - 1
	ahead.up(&wire.Up{Batch: ahead.batch(0, at(time.Minute)), Report: &wire.Report{SavedSeq: 1}})
	behind.send(at(time.Second), t0)
	r.settle()
	ahead.wantLanded(0)
	r.wantWatermark(at(time.Second))
	if h := r.watermark().HeldBy[1]; h.Reason != cell.Backlog || h.Cause != cell.CauseStoreFull {
		t.Errorf("the host that is held back: %+v", h)
	}

	r.space = 0
	behind.send(at(2 * time.Second))
	behind.send(0, at(2*time.Second))
	r.check(r.ask(r.leader.ConfirmRecovery)) // any control
	behind.wantLanded(1)
	r.wantWatermark(at(2 * time.Second))

	r.space = 2 * testReserve
	r.settle()
	ahead.wantLanded(1)
	behind.wantLanded(2)
}

func TestP5AFullStoreTakesTheBoundFromBehindEventsThatMustWait(t *testing.T) {
	r := newRig(t)
	h := r.enrol("a")
	r.space = 0
	h.send(0, at(3*time.Second))
	h.send(at(time.Minute), at(2*time.Second))
	r.settle()
	h.wantLanded(0)
	r.wantWatermark(at(2 * time.Second))
	r.space = 2 * testReserve
	r.settle()
	h.wantLanded(2)
}

// A full store lifts a bound out of the queue, and a guest has promised none.
func TestP5AFullStoreDoesNotRaiseTheBoundForAGuest(t *testing.T) {
	r := newRig(t)
	hello := r.enrol("a").again()
	hello.Epochs[0].Copy = true
	h := r.connect(hello)
	floor := h.last.Standing.Bound
	r.space = 0
	h.send(at(time.Minute), at(3*time.Second))
	r.settle()
	if h.wantLanded(0); h.last.Standing.Bound != floor {
		t.Fatalf("the bound went from %d to %d before the events landed", floor, h.last.Standing.Bound)
	}
}

func TestABacklogCannotOverrunAStaleReadingOfSpace(t *testing.T) {
	const capacity = 32 << 20
	r := newRig(t)
	h := r.returners(1, func(int) (int, time.Duration) { return 1000, 0 })[0]
	used := func() int64 { return int64(h.last.Standing.Seq) * fillerBytes }
	for ms := range 2000 {
		if ms%200 == 0 {
			r.space = capacity - used()
		}
		h.step()
		r.run(time.Millisecond)
	}
	if used() < capacity/2 || used() > capacity {
		t.Errorf("%d bytes landed in a store of %d", used(), capacity)
	}
}

func TestP5ABatchThatIsSplitKeepsItsEventsAndItsBounds(t *testing.T) {
	r := newRig(t)
	h, times, want := r.enrol("a"), make([]event.Time, 500), event.Digest(0)
	for i := range times {
		times[i] = t0 + event.Time(1000*i+i*7919%50_000) // rising, but out of order
		want += h.id.DigestKey().Term(event.Seq(i+1), times[i])
	}
	checker, whole := NewChecker(h.id, time.Second), h.batch(at(time.Second), times...)
	checker.Reserve, whole.Seal = int64(len(whole.Block)), true
	r.leader.Receive(h.session, checker.Check(&wire.Up{Batch: whole}), r.now)
	r.run(flow.UsualBoundsEvery)
	e := r.log[len(r.log)-1]
	if got := h.last.Standing; len(e.Batches) < 10 || got.Seq != 500 || got.Sum != whole.Sum || got.State != wire.State_STATE_RETIRED {
		t.Fatalf("%d parts left %v", len(e.Batches), got)
	}
	for _, b := range e.Batches[:len(e.Batches)-1] {
		if rest := slices.Min(times[b.FirstSeq-1+uint64(b.Count):]); event.Time(b.Bound) != rest {
			t.Errorf("the part at seq %d has the bound %d, and the earliest after it is %d", b.FirstSeq, b.Bound, rest)
		}
	}
	if event.Digest(e.Added[0].Digest) != want {
		t.Errorf("added %v", e.Added)
	}
}

// BenchmarkBound is the leader's cost of one idle host's bound, from its arrival to its apply, with
// the share of the heartbeats and of one follower's apply.
func BenchmarkBound(b *testing.B) {
	for _, n := range []int{400, 4000, 40_000} {
		b.Run(fmt.Sprint("hosts=", n), func(b *testing.B) {
			r, hosts := newRig(b), make([]*host, n)
			for i := range hosts {
				hosts[i] = r.dial(newHello(fmt.Sprint("host-", i), "journal"))
			}
			r.settle()
			for i := 0; b.Loop(); i++ {
				h := hosts[i%n]
				r.leader.Receive(h.session, Checker{}.Check(&wire.Up{Batch: h.batch(r.now.Wall)}), r.now)
				if i%(n/200) == 0 { // each host sends every 200 ms
					r.run(time.Millisecond)
					r.log = r.log[:0]
				}
			}
		})
	}
}
