package intake

import (
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// These are the checks that a well-behaved shipper meets only in a race. Its own tests have the rest.

// branchHello asks for an epoch that carries all the events of the first one.
func branchHello(journal string, plan *wire.Plan) *wire.Hello {
	hello := newHello("a", journal)
	hello.Epochs[0].Runs, hello.Epochs[0].Branch = runs.Unnamed([]byte("journal")).Wire(), &wire.Branch{Epoch: 1}
	hello.Plan = plan
	return hello
}

// restarted is the hello of the host's next process.
func (h *host) restarted(run uint64) *wire.Hello {
	hello := h.again()
	hello.Epochs[0].Runs = append(hello.Epochs[0].Runs, &wire.Span{Run: run, After: uint64(h.seq)})
	hello.Ceiling = int64(event.MaxTime)
	return hello
}

// The branch would move events that an earlier life has billed into a second bill.
func TestP7ABranchIsRefusedOnceTheWatermarkHasPassedWhatItMustKeep(t *testing.T) {
	r := newRig(t)
	watermark := at(time.Second)
	r.enrol("a").send(watermark)
	r.settle()
	r.id.Life, r.id.Published = 2, at(5*time.Second)
	r.failOver()
	r.connect(branchHello("branch", &wire.Plan{Life: 1})).wantRefusal(resync)
	keeping := func(from event.Time) *host {
		return r.connect(branchHello("branch", &wire.Plan{Life: 2, KeepTimes: true, KeepFrom: int64(from)}))
	}
	keeping(watermark - 1).wantRefusal(resync)
	if h := keeping(watermark); event.Time(h.welcome.GetEnrolFloor()) != watermark {
		t.Fatalf("it gets %v and %v", h.welcome, h.refusal)
	}
}

func TestP1OfTwoEpochsThatNameAnEventOnlyOneLandsIt(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		r := newRig(t)
		first := r.enrol("a")
		second := r.connect(branchHello("branch", &wire.Plan{Life: 1}))
		first.send(t0, t0)
		if newLeader {
			r.settle()
			r.failOver()
			second = r.connect(second.again())
		}
		second.send(t0, t0)
		if second.wantRefusal(resync); !strings.Contains(second.refusal.Message, "under another epoch") {
			t.Fatalf("only a check that the next try can pass refused it: %v", second.refusal)
		}
		first.wantLanded(1)
		second.wantLanded(0)
		r.connect(branchHello("planned before", &wire.Plan{Life: 1})).wantRefusal(resync)
	}
}

func TestP5ACopyNeitherPromisesNorSealsForTheOwner(t *testing.T) {
	r := newRig(t)
	owner := r.enrol("a")
	owner.send(t0)
	hello := owner.again()
	hello.Epochs[0].Copy, hello.Epochs[0].Saved = true, 1
	copied := r.connect(hello)
	copied.send(at(time.Hour), t0)
	r.settle()
	copied.wantLanded(1)
	r.wantWatermark(t0)
	copied.send(t0, t0) // beyond what it shares
	copied.wantRefusal(resync)

	copied = r.connect(hello)
	seal := copied.batch(t0)
	seal.Seal = true
	copied.up(&wire.Up{Batch: seal})
	copied.wantRefusal(resync)
}

// A connection can outlive its process, and what it had in flight can still arrive.
func TestANewRunOwnsTheEpochUnlessTheLastOneAnswers(t *testing.T) {
	for _, answers := range []bool{false, true} {
		r := newRig(t)
		old := r.enrol("a")
		before := old.last.Standing.Index
		r.connect(old.restarted(2)).wantRefusal(wire.RefusalKind_REFUSAL_BUSY)
		want := wire.Role_ROLE_COPY
		if answers {
			old.up(&wire.Up{Seen: old.last.Standing.Index})
		} else {
			old.up(&wire.Up{Seen: before})
			r.connect(old.restarted(2)).wantRefusal(wire.RefusalKind_REFUSAL_BUSY)
			r.run(flow.SilentAfter)
			want = wire.Role_ROLE_OWNER
		}
		if h := r.connect(old.restarted(2)); h.welcome.GetRole() != want || (old.refusal == nil) != answers {
			t.Errorf("answers %t: the new run gets %v, and the old one %v", answers, h.welcome, old.refusal)
		}
	}
}

func TestP7BillsThatCannotSpeakForTheLostWindowsAreRefused(t *testing.T) {
	r := newRig(t)
	r.enrol("a").send(at(time.Second))
	r.settle()
	give := func(from, before event.Time) cell.Code {
		return cell.CodeOf(r.ask(func(done func(error), now clock.Now) {
			r.leader.TakeBills(&wire.Bills{Before: int64(before)}, from, done, now)
		}))
	}
	if give(t0, t0) != cell.Conflict {
		t.Error("a cell that was never recovered takes bills")
	}
	r.id.Life, r.id.Published = 2, at(5*time.Second)
	r.failOver()
	for _, c := range []struct {
		from, before time.Duration
		want         cell.Code
	}{
		{2 * time.Second, 4 * time.Second, cell.Conflict}, // it begins after the survivor's watermark
		{0, 6 * time.Second, cell.Conflict},               // the recovery's watermark was too low
		{time.Second, 4 * time.Second, ""},
		{time.Second, 4 * time.Second, ""},
		{time.Second, 5 * time.Second, cell.Conflict}, // another biller's
	} {
		if got := give(at(c.from), at(c.before)); got != c.want {
			t.Errorf("%+v gives %q", c, got)
		}
		r.failOver()
	}
}

// The journal took its write of the first epoch for failed and asked again, and its restart finds that write whole.
func TestP8AnEpochThatAJournalAskedForTwiceHoldsNothingBack(t *testing.T) {
	r := newRig(t)
	r.id.Life, r.id.Published = 2, at(time.Second)
	r.failOver()
	second := r.enrol("a")
	hello := second.restarted(2)
	hello.Epochs[0].Epoch, hello.Epochs[0].Saved = 1, 0
	if first := r.connect(hello); first.welcome.GetEpoch() != 1 {
		t.Fatalf("it gets %v and %v", first.welcome, first.refusal)
	}
	r.settle()
	if members := r.leader.applied.Members("a"); len(members) != 1 || members[0].Epoch != 1 {
		t.Fatalf("%d epochs are in the minimum", len(members))
	}
}
