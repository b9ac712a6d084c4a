package journal

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func newWitnessedRig(t *testing.T) *rig {
	return newRig(t, 1, func(o *Options) { o.WitnessDirs = []string{"/w"} })
}

// backUp returns what restores the journal's directory in place, and opens it.
func (r *rig) backUp() (restore func()) {
	files := map[string][]byte{}
	for _, name := range testkit.Must(r.disk.List("/j")) {
		files["/j/"+name] = testkit.Must(disk.ReadFile(r.disk, "/j/"+name))
	}
	return func() {
		r.disk.Kill()
		for path, data := range files {
			r.must(disk.CreateSynced(r.disk, path, data))
		}
		r.reopen()
	}
}

func (r *rig) isCopy() bool { return r.State().Enrolment.Shared != nil }

func TestP1AWitnessKnowsABackupEachTimeItIsRestored(t *testing.T) {
	r := newWitnessedRig(t)
	r.save(renews(1)...)
	restore := r.backUp()
	if restore(); r.isCopy() {
		t.Fatal("a backup that lacks nothing passes for a copy")
	}
	r.save(renews(100)...)
	for i := range 3 {
		if restore(); !r.isCopy() || r.State().Enrolment.Witnessed != 101 {
			t.Fatalf("restore %d gives %+v", i+1, r.State().Enrolment)
		}
	}
}

func TestP1AWitnessKnowsWhatWasSavedBeforeARestoreWasUndone(t *testing.T) {
	r := newWitnessedRig(t)
	restoreOld := r.backUp()
	r.save(renews(100)...)
	restoreNew := r.backUp()
	restoreOld()
	r.save(withIDs("other", renews(50))...)
	if restoreNew(); !r.isCopy() {
		t.Fatal("50 saved events are gone with no trace")
	}
}

func TestP1AJournalWhoseDefaultWitnessesDoNotLastIsRefused(t *testing.T) {
	for _, c := range []struct {
		places                  WitnessPlaces
		rebooted, sealed, opens bool
	}{
		{places: FleetingPlaces},
		{places: FleetingPlaces, rebooted: true},
		{places: UsualPlaces},
		{places: UsualPlaces, rebooted: true, opens: true},
		{places: FleetingPlaces, sealed: true, opens: true},
		{places: ChosenPlaces, opens: true},
	} {
		r := newWitnessedRig(t)
		r.save(renews(1)...)
		if r.options.WitnessPlaces = c.places; c.sealed {
			r.must(r.Seal())
		}
		r.disk.Kill()
		r.reopen() // with its witness
		r.disk.Kill()
		if r.must(r.disk.Remove(r.witnessPaths(r.state)[0])); c.rebooted {
			r.options.BootID = "next"
		}
		if _, err := Open(r.options, r.now); c.opens && err != nil || !c.opens && !errors.Is(err, ErrWitnessesLost) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestP1AnAdopterIsRefusedIfTheAgentsDefaultWitnessesAreGone(t *testing.T) {
	for _, agents := range []WitnessPlaces{UsualPlaces, FleetingPlaces, ChosenPlaces} {
		r := newWitnessedRig(t)
		r.must(r.Close())
		r.options.WitnessPlaces = agents
		r.reopen()
		r.must(r.Close())
		r.must(r.disk.Remove(r.witnessPaths(r.state)[0]))
		r.options.Host, r.options.WitnessPlaces = "", UsualPlaces
		if _, err := Open(r.options, r.now); errors.Is(err, ErrWitnessesLost) != (agents != ChosenPlaces) {
			t.Errorf("with the agent's places of kind %d: %v", agents, err)
		}
	}
}

// A witness is named after the lock file, so a new lock file needs a new witness.
func TestBug2580AJournalThatDiesWhileItReplacesItsLockOpens(t *testing.T) {
	for n, died := 0, true; died; n++ {
		r := newWitnessedRig(t)
		r.options.WitnessPlaces = UsualPlaces
		r.save(renews(100)...)
		r.must(r.disk.Remove("/j/lock"))
		r.disk.DieAfter(n)
		_, _ = r.Mend() // the process may die
		died = r.disk.Dead()
		r.disk.Kill()
		if r.reopen(); r.Saved().Seq != 100 || !died && r.isCopy() {
			t.Fatalf("crash point %d: %d events, and %+v", n, r.Saved().Seq, r.State().Enrolment)
		}
	}
}

func TestBug2580ANewLocksWitnessIsTriedAgain(t *testing.T) {
	r := newWitnessedRig(t)
	r.must(r.disk.Remove("/j/lock"))
	r.disk.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpCreate && strings.HasPrefix(path, "/w/") {
			return syscall.EMFILE
		}
		return nil
	})
	if _, err := r.Mend(); !errors.Is(err, syscall.EMFILE) {
		t.Fatalf("with no descriptors, mending gave %v", err)
	}
	r.disk.SetHook(nil)
	testkit.Must(r.Mend())
	restore := r.backUp()
	r.save(renews(100)...)
	if restore(); !r.isCopy() {
		t.Fatal("100 saved events are gone with no trace")
	}
}

func TestAFrozenWitnessIsRead(t *testing.T) {
	r := newWitnessedRig(t)
	r.disk.Kill()
	r.must(disk.CreateSynced(r.disk, r.witnessPaths(r.state)[0], testkit.Must(os.ReadFile("testdata/witness-v1/journal"))))
	if r.reopen(); r.State().Enrolment.Witnessed != 101 {
		t.Fatalf("it gives %+v", r.State().Enrolment)
	}
}
