package shipper

import (
	"testing"
	"time"
)

// These copies share events that have landed, and must tell which by their names alone.

func TestP1AnImageThatIsRestoredAfterALossLandsOnlyItsOwnEvents(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	m.save(2)
	image := m.fs.Clone()
	m.cut = false
	m.save(3)
	w.run(time.Second)
	m.goAway()
	w.store.lose(1)
	w.add(image).save(4)
	w.run(5 * time.Second)
	w.wantStates("declared lost 5, live 4")
	w.wantAllLanded()
}

func TestP1ARestoredImageDoesNotRepeatWhatItsTwinHasLanded(t *testing.T) {
	w, m := newWorld(t, 1)
	image := m.fs.Clone()
	m.save(3)
	w.run(time.Second)
	m.goAway()
	restored := w.add(image)
	restored.cut = true
	restored.save(2)
	w.add(restored.fs.Clone())
	w.run(3 * time.Second)
	w.wantStates("live 3, live 2")
	restored.cut = false
	w.run(5 * time.Second)
	w.wantStates("live 3, live 2, live 0")
	w.wantAllLanded()
}

// One of the twins has lost its record of what had landed.
func TestP1TwinsOfALostEpochLandWhatTheyShareOnce(t *testing.T) {
	w, m := newWorld(t, 1)
	m.save(2)
	w.run(2 * time.Second)
	m.goAway()
	other := w.add(m.fs.Clone())
	m.save(3)
	twin := w.add(m.fs.Clone())
	twin.cut = true
	if err := m.fs.Remove("/j/mark"); err != nil {
		t.Fatal(err)
	}
	m.fs.Kill()
	m.open()
	other.save(1)
	w.run(time.Second)
	other.goAway()
	w.store.lose(1)
	m.cut = false
	w.run(5 * time.Second)
	twin.cut = false
	twin.save(1)
	w.run(5 * time.Second)
	w.wantAllLanded()
}

// A clone let the windows close, and the survivor knows of a fork.
func TestP7WithoutTheBillsAForkedJournalDoesNotLandInWindowsThatClosedWithoutIt(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	clone := w.add(m.fs.Clone())
	third := w.add(m.fs.Copy())
	w.run(2 * time.Second)
	third.goAway()
	w.store.lose(2)
	survivor := w.store.survivor()
	name := m.save(1)[0]
	w.run(5 * time.Second)
	clone.goAway()
	w.store.recover(survivor)
	w.store.lose(2)
	m.cut = false
	w.settleRecovery(false)
	m.wantProblem("--billed h/1/")
	w.store.giveWord(1, 0)
	w.run(5 * time.Second)
	w.wantAllLanded()
	if got := w.store.landed[name]; got.Time < w.store.closedBefore() || got.ReportedTime != w.saved[name].Time {
		t.Fatalf("the windows before %v have closed, and it landed as %+v", w.store.closedBefore(), got)
	}
}
