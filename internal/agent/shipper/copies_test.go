package shipper

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The store fails a test in which an event lands twice.

// withGaps saves, while cut off, runs of events with the given number of gaps between them. It
// returns what damages the gaps.
func (m *machine) withGaps(gaps int) (damage func()) {
	m.goAway()
	var flips []func()
	for range gaps {
		m.save(2)
		_, flip := m.saveDamaged(3)
		flips = append(flips, flip)
	}
	m.save(2)
	return func() {
		for _, flip := range flips {
			flip()
		}
	}
}

// stepUntilPlanned runs one machine until it has asked for a branch, and not yet been given it.
func (m *machine) stepUntilPlanned() {
	m.t.Helper()
	m.cut = false
	for end := m.elapsed + 5*time.Second; m.j.State().Next == nil; m.elapsed += 25 * time.Millisecond {
		if m.step(); m.elapsed > end {
			m.t.Fatalf("no branch was planned: %+v", m.s.Status())
		}
	}
	m.cut = true
}

// branchWithAll asks for a new epoch that carries every event.
func (m *machine) branchWithAll() {
	m.t.Helper()
	plan := journal.Plan{Branch: &journal.Branch{Epoch: m.j.State().Epoch}, Life: m.store.id.Life, Carry: runs.Between(0, runs.End), KeepTimes: true}
	if err := m.j.Prepare(&journal.Enrolment{Plan: plan}); err != nil {
		m.t.Fatal(err)
	}
}

func TestP1AnIntactCopyFillsEveryGapOfABranch(t *testing.T) {
	w, m := newWorld(t, 1)
	damage := m.withGaps(2)
	intact := m.fs.Clone()
	damage()
	m.cut = false
	w.run(3 * time.Second)
	w.add(intact)
	w.run(6 * time.Second)
	w.wantAllLanded()
}

// Events that fail their checksum, unlike those that the device refuses, hold back no later ones. Waiting would put
// those at risk, for an order that changes no bill. The watermark waits instead, so the gap lands at its own times.
func TestP2EventsThatFailTheirChecksumLandAfterLaterOnesAtTheirOwnTimes(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	gap, damage := m.saveDamaged(3)
	later := m.save(1)[0]
	intact := m.fs.Clone()
	damage()
	m.cut = false
	w.run(3 * time.Second)
	if _, landed := w.store.landed[later]; !landed {
		t.Fatalf("%s waits for damaged events", later)
	}
	_, inOrder := w.store.landed[gap[0]]
	if len(w.damagedEpochs()) != 1 || w.store.watermark > w.saved[gap[0]].Time {
		t.Fatalf("the watermark is %v, and is held by %+v", w.store.watermark, w.store.holders())
	}
	w.add(intact)
	w.run(6 * time.Second)
	w.wantAllLanded()
	for _, name := range gap {
		if got := w.store.landed[name]; got.Time != w.saved[name].Time || got.Moved() {
			t.Errorf("%s was saved as %+v, and lands as %+v", name, w.saved[name], got)
		}
	}
	w.wantCurrentWatermark()
	knownBug(t, 264, !inOrder, "the damaged events land after a later one of their journal")
}

func TestP1AnIntactCopyOvertakesAPlannedBranch(t *testing.T) {
	w, m := newWorld(t, 1)
	damage := m.withGaps(1)
	intact := m.fs.Clone()
	damage()
	m.stepUntilPlanned()
	w.add(intact)
	w.run(3 * time.Second)
	m.cut = false
	w.run(6 * time.Second)
	w.wantAllLanded()
}

func TestP1DamageDoesNotHideAFork(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	other := w.add(m.fs.Clone())
	other.save(3)
	w.run(2 * time.Second)
	m.save(2)
	gap, flip := m.saveDamaged(3) // the other copy's last event has a seq among these
	m.save(2)
	flip()
	m.cut = false
	w.run(6 * time.Second)
	w.wantAllLanded(gap...)
}

func TestP1TwoCopiesBeginOneEpochWithDifferentDamage(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	first, flipFirst := m.saveDamaged(1)
	m.save(2)
	_, flipSecond := m.saveDamaged(3)
	m.save(2)
	flipFirst()
	m.stepUntilPlanned()
	twin := m.fs.Clone()
	flipSecond()
	w.add(twin)
	w.run(3 * time.Second)
	m.cut = false
	w.run(6 * time.Second)
	w.wantAllLanded(first...)
}

// Another copy keeps the old epoch healthy or retires it, so nothing there stands for the gap.
func TestP1AForkDoesNotHideDamage(t *testing.T) {
	testkit.Slow(t)
	for _, order := range []string{"other first", "damaged first", "other retired", "other idle"} {
		for _, tail := range []int{0, 2} {
			t.Run(fmt.Sprint(order, tail), func(t *testing.T) {
				w, m := newWorld(t, 1)
				m.goAway()
				other := w.add(m.fs.Clone())
				if other.cut = order == "damaged first"; order != "other idle" {
					other.save(4)
				}
				if order == "other retired" {
					w.store.fence(1)
				}
				m.save(1)
				gap, flip := m.saveDamaged(3)
				m.save(tail)
				w.run(2 * time.Second)
				flip()
				m.cut = false
				w.run(4 * time.Second)
				other.cut = false
				w.run(4 * time.Second)
				m.reboot()
				other.reboot()
				w.run(4 * time.Second)
				w.wantAllLanded(gap...)
				w.wantOneLoss()
				m.save(1)
				w.run(6 * time.Second)
				w.wantAllLanded(gap...)
				w.wantCurrentWatermark()
			})
		}
	}
}

func TestP1AForgottenBranchLeavesOutWhatItsParentHasLandedSince(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	m.save(3)
	twin, survivor := m.fs.Clone(), w.store.survivor()
	w.store.lose(1)
	m.stepUntilPlanned()
	m.cut = false
	m.step() // enrols, and begins the branch
	m.goAway()
	if m.j.State().Epoch != 2 || len(w.store.landed) > 0 {
		t.Fatalf("the journal is epoch %d, and %d events have landed", m.j.State().Epoch, len(w.store.landed))
	}

	// The survivor has heard of neither the loss nor the branch.
	w.store.recover(survivor)
	w.store.giveBills()
	w.add(twin)
	w.run(2 * time.Second)
	m.save(2)
	m.cut = false
	w.run(6 * time.Second)
	w.wantAllLanded()
}

// Epoch 3 carries the events of epoch 1 by way of another, and a twin still has them under epoch 1.
func TestP1EventsThatWereCarriedTwiceLandOnce(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	m.save(3)
	twin := m.fs.Clone()
	for range 2 {
		m.branchWithAll()
		m.cut = false
		m.step() // enrols, and begins the branch
		m.goAway()
	}
	w.add(twin)
	w.run(3 * time.Second)
	m.cut = false
	w.run(6 * time.Second)
	w.wantAllLanded()
	w.wantStates("retired 0, retired 0, retired 0, live 3, live 0")
	w.wantCurrentWatermark()
}

// The clone's bound has passed the hold. Another host keeps the watermark below it.
func TestP5AForkKeepsAHoldThatTheWatermarkHasNotPassed(t *testing.T) {
	for _, away := range []bool{false, true} {
		w, m := newWorld(t, 1)
		absent := w.add(memdisk.New(2))
		absent.step()
		absent.goAway()
		w.add(m.fs.Clone())
		hold, err := m.j.Hold(time.Minute, m.now())
		if err != nil {
			t.Fatal(err)
		}
		m.cut = away
		w.run(2 * time.Second)
		m.cut = false
		w.run(2 * time.Second)
		name := m.stamp(1, func(e *event.Event) { e.Hold = hold.Token })()[0]
		w.run(2 * time.Second)
		if got := w.store.landed[name]; got.Time != hold.Time || got.Moved() {
			t.Fatalf("away %t: held at %v, and landed as %+v", away, hold.Time, got)
		}
	}
}

// The original landed nothing but bounds after the image was taken, so seq and checksum agree.
func TestP1ARestoredImageDoesNotHideWhatItsOriginalNeverSent(t *testing.T) {
	w, m := newWorld(t, 1)
	image := m.fs.Clone()
	w.run(10 * time.Second)
	m.goAway()
	unsent := w.saved[m.save(1)[0]]
	w.add(image)
	w.run(5 * time.Second)
	if w.wantStates("live 0, live 0"); w.store.watermark > unsent.Time {
		t.Fatal("the watermark has passed a saved event, and no loss was declared")
	}
}

// The twin corrects the stamp and lands it. The journal branches, and keeps the false one in its past.
func TestP7AReplayDoesNotSendAStampThatACopyCorrected(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	m.goAway()
	m.skew = 9000 * time.Hour
	m.reboot()
	name := m.save(1)[0]
	m.skew = 0
	twin := w.add(m.fs.Clone())
	twin.save(1)
	w.run(2 * time.Second)
	m.cut = false
	w.run(2 * time.Second)
	w.wantStates("live 2, live 0")
	billed := w.store.landed[name]
	m.goAway()
	twin.goAway()
	w.store.recover(survivor)
	w.store.giveBills()
	m.cut = false
	w.run(3 * time.Second)
	twin.cut = false
	if w.run(3 * time.Second); w.store.landed[name].Time != billed.Time {
		t.Fatalf("it was billed as %+v, and is now %+v", billed, w.store.landed[name])
	}
}

// A branch leaves a gap, and a copy lands other events in its place. That copy's twin cannot read them.
func TestP1ACopyThatCannotCheckAGapOwesItsLoss(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	other := w.add(m.fs.Clone())
	other.cut = true
	_, flip := m.saveDamaged(1)
	flip()
	m.cut = false
	w.run(2 * time.Second)
	other.save(3)
	other.save(1)
	twin, segment := other.fs.Clone(), other.lastSegment()
	other.cut = false
	w.run(2 * time.Second)
	other.goAway()
	twin.FlipBitAt(segment, 75)
	w.add(twin)
	w.run(2 * time.Second)
	w.wantOneLoss()
}

func TestAGapThatWasFilledOwesNothingOnceItCannotBeRead(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	_, flip := m.saveDamaged(3)
	intact := w.add(m.fs.Clone())
	intact.cut, m.cut = true, false
	flip()
	w.run(2 * time.Second)
	intact.save(1)
	intact.save(1)
	if err := intact.j.CloseSegment(); err != nil {
		t.Fatal(err)
	}
	intact.cut = false
	w.run(3 * time.Second)
	w.elapsed += 2 * time.Hour // past Keep
	w.run(time.Second)
	intact.reboot()
	w.run(2 * time.Second)
	w.wantStates("retired 3, live 0, live 2")
	w.wantAllLanded()
	w.wantCurrentWatermark()
}

// Before there were runs the two shared an epoch, and the one that stayed let the watermark pass.
func TestP1ACloneThatIsCutOffAndDestroyedHoldsTheWatermark(t *testing.T) {
	for _, destroyed := range []int{0, 1} {
		w, m := newWorld(t, 1)
		w.add(m.fs.Clone())
		w.run(2 * time.Second)
		w.copies[destroyed].goAway()
		unsent := w.saved[w.copies[destroyed].save(1)[0]]
		if w.run(10 * time.Second); w.store.watermark > unsent.Time {
			t.Fatalf("copy %d: the watermark has passed a saved event, and no loss was declared", destroyed)
		}
	}
}
