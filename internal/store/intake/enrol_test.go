package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// These are races between a host's fork search and the enrolment of the branch that it planned.

func branchHello(journal string, branch *wire.Branch) *wire.Hello {
	hello := newHello("a", journal)
	hello.Branch, hello.SearchedEpoch = branch, 9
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
	keeping := func(from event.Time) *host {
		hello := branchHello("branch", &wire.Branch{Epoch: 1})
		hello.KeepTimes, hello.KeepFrom = true, int64(from)
		return r.connect(hello)
	}
	keeping(watermark - 1).wantRefusal(resync)
	if h := keeping(watermark); event.Time(h.welcome.GetEnrolFloor()) != watermark {
		t.Fatalf("it gets %v and %v", h.welcome, h.refusal)
	}
}

// No epoch would stall for the gap, so its events would be gone with no loss declared.
func TestP1ABranchCannotLeaveAGapToAParentThatHasRetired(t *testing.T) {
	r := newRig(t)
	parent := r.enrol("a")
	seal := parent.batch(t0)
	seal.Seal = true
	parent.up(&wire.Up{Batch: seal})
	r.settle()
	planned := branchHello("planned before", &wire.Branch{Epoch: 1, Seq: 3})
	planned.Gap = &wire.Gap{Epoch: 1, Seq: 3, Sum: 1}
	r.connect(planned).wantRefusal(resync)
	if h := r.connect(branchHello("planned again", &wire.Branch{Epoch: 1, Seq: 3})); h.id.Epoch != 2 {
		t.Fatalf("with no gap it is %v: %v", h.id, h.refusal)
	}
}
