package dst

import (
	"slices"
	"testing"
	"time"
)

// The cell is left with a retired epoch and a new disk, as after any retirement, so it owes no loss.
func TestEventsOfARestoredBackupThatIsWipedAfterItsOriginalRetiredLeaveNoTrace(t *testing.T) {
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatal(failure)
		}
	}()
	w := newWorld(1, nil)
	w.plan.hosts, w.plan.appendEvery, w.plan.journalBytes, w.plan.storeBytes = 1, forever, 0, 0
	w.found()
	w.runFor(2 * time.Second)
	original := w.hosts[0]
	backup, saved := original.disk.Clone(), slices.Clone(original.saved)
	backup.Crash()
	original.retire()
	original.rejoin = false
	w.runFor(2 * time.Second)
	if !original.shipper.Status().Left {
		t.Fatal(original)
	}

	original.id.copied = true
	original.destroy()
	restored := w.addHost(original.id, backup)
	restored.saved, restored.witnesses = saved, original.witnesses
	original.id.replaced[restored] = original
	restored.isolateFor(5 * time.Second)
	for range 20 {
		w.runFor(100 * ms)
		restored.process.after(0, restored.use)
	}
	w.runFor(time.Second)
	if len(restored.saved) == len(saved) {
		t.Fatal("the backup saved nothing")
	}
	restored.wipe()
	w.calm()
}
