package shipper

import (
	"testing"
	"time"
)

// The copy is made while a new epoch is being asked for, and is the first to ask. So the cell lists the copy's own
// run under that epoch, and every event that the copy saves could land there.
func TestABusyCopyThatEnrolsItsOriginalsEpochGoesOnUnderItsOwn(t *testing.T) {
	w, original := newTrackedWorld(t, 1)
	original.ackLanded = true
	original.reboot()
	for original.j.State().Next == nil {
		w.run(LiveEvery)
	}
	original.cut = true
	clone := w.add(original.fs.Copy())
	for end := w.elapsed + 10*time.Second; w.elapsed < end; w.run(LiveEvery) {
		clone.save(1)
	}
	if state := clone.j.State(); state.Enrolment.Shared != nil {
		t.Errorf("the copy is still a guest of epoch %d, whose bound it cannot raise", state.Epoch)
	}
	w.run(2 * time.Second)
	w.wantAllLanded()
}
