package intake

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/stall"
)

// The survivor has forgotten epoch 1 of b. The machine comes back with a new disk before the old one is adopted.
func TestP1ANewJournalDoesNotTakeAForgottenEpoch(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	survivor := r.follower.Checkpoint()
	old := r.enrol("b")
	r.id.Life, r.id.Published = 2, at(time.Second)
	r.restart(survivor)
	fresh := r.connect(newHello("b", "new disk"))
	adopted := r.connect(old.again())
	if adopted.welcome == nil || adopted.id != old.id || fresh.id.Epoch <= old.id.Epoch {
		t.Fatalf("the new journal is %v, and the old one gets %v", fresh.id, adopted.refusal)
	}
}

// A deposed leader does not know the newest journals, and a denial is final for an adopter.
func TestALeaderThatCannotCommitDeniesNoJournal(t *testing.T) {
	r := newRig(t)
	hello := r.enrol("a").again()
	hello.Host, r.commitDelay = "enrolled-by-the-next-leader", time.Hour
	h := r.dial(hello)
	r.run(time.Second)
	if r.leader.Follow("", r.now); h.refusal.GetKind() == denied {
		t.Fatal(h.refusal)
	}
}

// The lost disk may have held an event whose own time was a little ahead of the clock.
func TestP6ALossReachesEventsThatWereAheadOfTheClock(t *testing.T) {
	r := newRig(t)
	a := r.enrol("a")
	r.run(5 * time.Second)
	ahead := r.now.Wall.Add(9 * time.Second).Window(time.Second)
	r.check(r.declareLost(a))
	if _, losses := r.follower.applied.Open(ahead, ahead.Add(time.Second)); len(losses) != 1 {
		t.Fatalf("the window has the losses %v", losses)
	}
}

// The survivor never heard of b, whose disk is destroyed. Only the operator can tell billing.
func TestP6AForgottenEpochCanBeDeclaredLostUntilTheConfirmation(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	survivor := r.follower.Checkpoint()
	b, c := r.enrol("b"), r.enrol("c")
	r.id.Life, r.id.Published = 2, at(time.Second)
	r.restart(survivor)
	r.check(r.declareLost(b))
	start := r.follower.applied.Watermark().Window(time.Second)
	if _, losses := r.follower.applied.Open(start, start.Add(time.Second)); len(losses) != 1 {
		t.Fatalf("the first open window has the losses %v", losses)
	}
	back := r.connect(b.again())
	if back.last.GetStanding().GetState() != wire.State_STATE_LOST || back.welcome.Findings.SealedBefore != int64(at(time.Second)) {
		t.Fatalf("its disk turns up, and is told %v", back.last)
	}
	r.check(r.ask(r.leader.ConfirmRecovery))
	if err := r.declareLost(c); cell.CodeOf(err) != cell.NotFound {
		t.Fatalf("after the confirmation, an unknown epoch gives %v", err)
	}
}

func TestP8ARecoveredCellListsAllThatKeepItFromServing(t *testing.T) {
	r := newRig(t)
	var hosts []*host
	for i := range stall.LeastHolders + 2 {
		hosts = append(hosts, r.enrol(fmt.Sprint("h", i)))
	}
	r.id.Life, r.id.Published = 2, r.now.Wall.Add(time.Second)
	r.restart(r.follower.Checkpoint())
	for _, h := range hosts {
		r.connect(h.again()).send(r.id.Published - 1)
	}
	for _, h := range hosts {
		r.connect(h.again())
	}
	if held := r.watermark().HeldBy; len(held) != len(hosts) || held[stall.LeastHolders].Reason != cell.Healthy {
		t.Errorf("of %d producers it is held by %+v", len(hosts), held)
	}
}
