package shipper

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (m *machine) saveAbout(kind event.Type, sandbox string, at event.Time) {
	m.t.Helper()
	e := event.Event{Type: kind, Tenant: "t", Sandbox: sandbox, Time: at}
	if !kind.IsStop() {
		e.Values = []event.Value{{Name: event.LeaseMS, Amount: time.Hour.Milliseconds()}}
	}
	if len(m.stamp(1, func(to *event.Event) { *to = e })()) == 0 {
		m.t.Fatalf("%+v was refused", e)
	}
}

func (m *machine) wantRunning(want string) {
	m.t.Helper()
	names := []string{}
	for _, s := range m.j.Running().Sandboxes {
		names = append(names, s.Sandbox)
	}
	if busy := m.j.Busy(m.now()); fmt.Sprint(names) != want || (busy != nil) != (len(names) > 0) {
		m.t.Fatalf("the list has %v and not %s, and retiring gives %v", names, want, busy)
	}
}

func TestP9ACopyListsItsOriginalsLaterSandboxesOnceThatHasLeft(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	w.wholeLives = true
	m.saveAbout(event.Claim, "old", event.Unset)
	w.run(2 * time.Second)
	backup := m.fs.Clone()
	m.saveAbout(event.Claim, "runs", event.Unset)
	m.saveAbout(event.Claim, "new", event.Unset)
	w.run(time.Second)
	for _, name := range []string{"old", "new"} { // a renew overtakes each one's stop
		m.saveAbout(event.Renew, name, event.Unset)
		m.saveAbout(event.Reap, name, w.store.now().Add(-20*time.Millisecond))
	}
	w.run(2 * time.Second)
	clone := w.add(backup)
	for range 2 {
		w.run(3 * time.Second)
		clone.wantRunning("[]")
		if reaped := testkit.Must(clone.j.ReapAll(clone.now())); reaped > 0 || !clone.j.Running().ForDaemon().Incomplete {
			t.Fatalf("beside its original, it reaps %d and lists %+v", reaped, clone.j.Running())
		}
		clone.fs.Kill()
		clone.open()
	}
	m.goAway()
	w.run(3 * time.Second)
	clone.wantRunning("[]")
	w.store.lose(1)
	w.run(3 * time.Second)
	clone.wantRunning("[runs]")
}

func TestP9ARestoredJournalEndsSandboxesWhenItsOriginalLastRan(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		w, m := newTrackedWorld(t, 1)
		w.wholeLives = true
		m.saveAbout(event.Claim, "old", event.Unset)
		w.run(2 * time.Second)
		backup := m.fs.Clone()
		w.run(10 * time.Second)
		m.saveAbout(event.Claim, "new", event.Unset)
		w.run(10 * time.Second)
		lastRan := w.store.now()
		m.saveAbout(event.Reap, "other", event.Unset)
		w.run(time.Second)
		m.goAway()
		w.run(20 * time.Second)
		m.fs, m.bootedAt, m.cut = backup, w.elapsed+time.Hour-time.Second, cutOff
		m.reboot()
		w.run(3 * time.Second)
		stamped := w.store.now()
		want := map[string]event.Time{"old": lastRan, "new": lastRan, "unknown": stamped}
		for _, name := range []string{"old", "new", "unknown"} {
			m.saveAbout(event.Reap, name, event.Unset)
		}
		m.cut = false
		w.run(5 * time.Second)
		for name, at := range want {
			if got := w.store.landed[name]; got.Type != event.Reap || retime.Billed(&got.Event) != at || at == lastRan && !got.Guessed {
				t.Errorf("cut off %t: the stop of %s is due at %v, and lands as %+v", cutOff, name, at, got)
			}
		}
	}
}

func knownBug(t *testing.T, bug int, shows bool, what string) {
	t.Helper()
	var wrong error
	if shows {
		wrong = errors.New(what)
	}
	testkit.KnownBug(t, bug, wrong)
}

func TestADisposableCopyInheritsNothingFromADroppedOriginal(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	m.ackLanded, m.opt.FenceAfter = true, 5*time.Second
	m.reboot()
	w.run(2 * time.Second)
	backup := m.fs.Clone()
	m.saveAbout(event.Claim, "runs", event.Unset)
	w.run(2 * time.Second)
	clone := w.add(backup)
	w.run(3 * time.Second)
	m.goAway()
	w.run(20 * time.Second)
	if !strings.Contains(w.store.states(), "dropped") || testkit.Must(clone.j.ReapAll(clone.now())) > 0 {
		t.Fatalf("a clone must reap nothing of a dropped original; the epochs are %s", w.store.states())
	}
	clone.wantUnreaped("runs") // a restored journal looks the same
}

// wantUnreaped checks that a copy's exit would fail with the name of its original's sandbox.
func (m *machine) wantUnreaped(name string) {
	m.t.Helper()
	if err := m.j.CheckUnclaimed(m.now()); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("(1): %q of", name)) {
		m.t.Errorf("its exit gives %v", err)
	}
}

func TestP9ACloneLeavesASandboxThatItsOriginalWoke(t *testing.T) {
	for _, sleptAtCopy := range []bool{true, false} {
		w, m := newTrackedWorld(t, 1)
		w.wholeLives = true
		m.saveAbout(event.Claim, "slept", event.Unset)
		w.run(2 * time.Second)
		image := m.fs.Clone()
		m.saveAbout(event.Hibernate, "slept", event.Unset)
		if w.run(2 * time.Second); sleptAtCopy {
			image = m.fs.Clone()
		}
		m.saveAbout(event.Wake, "slept", event.Unset)
		w.run(2 * time.Second)
		clone := w.add(image)
		w.run(3 * time.Second)
		clone.wantRunning("[]")
		if testkit.Must(clone.j.ReapAll(clone.now())) > 0 {
			t.Fatal("the clone's forced exit reaps it")
		}
		m.goAway()
		w.run(3 * time.Second)
		if testkit.Must(clone.j.ReapAll(clone.now())) > 0 {
			t.Fatal("it reaps the sandbox of an original that may only be cut off")
		}
		clone.wantUnreaped("slept")
		w.store.lose(1)
		w.run(3 * time.Second)
		clone.wantRunning("[slept]")
	}
}

func TestP9AClonesForcedReapIsMarkedIfTheSandboxRanAtTheCopy(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	w.wholeLives = true
	m.saveAbout(event.Claim, "shared", event.Unset)
	w.run(2 * time.Second)
	image := m.fs.Clone()
	w.run(2 * time.Second)
	clone := w.add(image)
	w.run(3 * time.Second)
	clone.saveAbout(event.Claim, "own", event.Unset)
	w.run(time.Second)
	testkit.Must(clone.j.ReapAll(clone.now()))
	w.run(2 * time.Second)
	w.wantReaped("shared", true)
	w.wantReaped("own", false)
}

func (w *world) wantReaped(name string, guessed bool) {
	w.t.Helper()
	if got := w.store.landed[name]; got.Type != event.Reap || got.Guessed != guessed {
		w.t.Errorf("%s must end with a reap whose guessed is %t, and has %+v", name, guessed, got)
	}
}

func TestP9TheCopyOfAQuietOriginalMarksStopsThatItCannotDate(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	w.wholeLives = true
	reap := func(name string, guessed bool) {
		t.Helper()
		m.saveAbout(event.Reap, name, event.Unset)
		w.run(2 * time.Second)
		w.wantReaped(name, guessed)
	}
	m.saveAbout(event.Claim, "old", event.Unset)
	m.saveAbout(event.Claim, "reaped late", event.Unset)
	w.run(2 * time.Second)
	backup := m.fs.Clone()
	w.run(15 * time.Second)
	m.goAway()
	w.run(20 * time.Second)
	m.fs, m.bootedAt, m.cut = backup, w.elapsed+time.Hour-time.Second, false
	m.reboot()
	w.run(3 * time.Second)
	m.saveAbout(event.Claim, "own", event.Unset)
	reap("old", true)
	reap("perhaps the original's", true)
	reap("own", false)

	w.store.lose(1)
	w.run(3 * time.Second)
	reap("another host's", false)
	m.fs.Kill()
	m.open()
	w.run(3 * time.Second)
	reap("reaped late", true)
}

func TestBug2382ACloneInheritsNothingFromAnOriginalThatBecameDisposable(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	w.wholeLives = true
	image := m.fs.Clone()
	m.save(1)
	w.run(2 * time.Second)
	clone := w.add(image)
	w.run(3 * time.Second)
	m.ackLanded, m.opt.FenceAfter = true, 5*time.Second
	m.reboot()
	w.run(2 * time.Second)
	m.saveAbout(event.Claim, "runs", event.Unset)
	w.run(2 * time.Second)
	clone.fs.Kill()
	clone.open()
	w.run(3 * time.Second)
	clone.wantRunning("[]")
	m.goAway()
	w.run(20 * time.Second)
	if testkit.Must(clone.j.ReapAll(clone.now())) > 0 {
		t.Error("the clone's forced exit reaps a sandbox of its dropped original")
	}
}

// In each seed the original goes through some of its ways of leaving, and the copy restarts at random.
func TestP9ACopyInheritsExactlyWhenItsOriginalCannotBeRunning(t *testing.T) {
	for seed := range uint64(48) {
		w, m := newTrackedWorld(t, seed)
		w.wholeLives = true
		rng := testkit.Rand(seed)
		setAck := func(m *machine) {
			m.ackLanded, m.opt.FenceAfter = rng.IntN(2) == 0, 5*time.Second
			m.reboot()
			w.run(2 * time.Second)
		}
		setAck(m)
		image := m.fs.Clone()
		m.save(1)
		w.run(2 * time.Second)
		clone := w.add(image)
		w.run(3 * time.Second)
		setAck(clone)
		setAck(m)
		m.saveAbout(event.Claim, "runs", event.Unset)
		w.run(2 * time.Second)
		clone.fs.Kill()
		clone.open()
		w.run(3 * time.Second)
		for range rng.IntN(3) { // a disposable original is dropped, and comes back
			m.goAway()
			w.run(20 * time.Second)
			clone.wantRunning("[]")
			w.comeBack(m)
			clone.wantRunning("[]")
		}
		m.goAway()
		want := "[]"
		if !m.ackLanded || rng.IntN(2) == 0 {
			w.run(time.Second)
			w.store.lose(m.j.State().Epoch)
			want = "[runs]"
		}
		w.run(20 * time.Second)
		t.Logf("seed %d: %s", seed, w.store.states())
		clone.wantRunning(want)
	}
}

func TestACopyInheritsThoughAnEarlierMachineOfThatNameWasDropped(t *testing.T) {
	w, earlier := newTrackedWorld(t, 1)
	w.wholeLives = true
	earlier.ackLanded, earlier.opt.FenceAfter = true, 5*time.Second
	earlier.reboot()
	w.run(2 * time.Second)
	earlier.goAway()
	w.run(20 * time.Second)
	m := w.add(memdisk.New(2))
	w.run(3 * time.Second)
	backup := m.fs.Clone()
	m.saveAbout(event.Claim, "runs", event.Unset)
	w.run(2 * time.Second)
	m.goAway()
	restored := w.add(backup)
	w.run(3 * time.Second)
	w.store.lose(m.j.State().Epoch)
	w.run(3 * time.Second)
	restored.wantRunning("[runs]")
}

func TestADisposableCloneStallsIfTheLogCannotShowWhatLanded(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	m.ackLanded, m.opt.FenceAfter = true, 5*time.Second
	m.reboot()
	w.run(2 * time.Second)
	clone := m.snapshot(1, 2)[0]
	clone.ackLanded, clone.opt.FenceAfter = true, 5*time.Second
	m.save(3)
	clone.save(3)
	clone.reboot()
	m.reboot()
	m.save(4)
	w.comeBack(m)
	w.store.log = nil
	w.comeBack(clone)
	w.run(20 * time.Second)
	stalls := slices.ContainsFunc(w.store.holders(), func(h cell.Holder) bool { return h.Reason == cell.Damaged })
	knownBug(t, 2383, stalls, "an epoch waits for an operator, as damaged")
}
