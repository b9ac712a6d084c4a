package shipper

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// Only its low ceiling shows that an image is old, and the ceiling rises while it is connected.
func TestP1AnOldImageStaysOldWhenItsCeilingRises(t *testing.T) {
	w, m := newWorld(t, 1)
	image := m.fs.Clone()
	w.run(10 * time.Second)
	m.goAway()
	unsent := w.saved[m.save(1)[0]]
	late := w.add(image)
	late.fs.SetHook(func(op memdisk.Op, path string) error { // its request for a branch fails
		if late.j.State().Enrolment.Shared != nil && strings.Contains(path, "state") {
			return syscall.EIO
		}
		return nil
	})
	w.run(time.Second)
	late.fs.SetHook(nil)
	late.reboot()
	w.run(5 * time.Second)
	if w.store.watermark > unsent.Time {
		t.Fatal("the watermark has passed a saved event, and no loss was declared")
	}
}

// Machine images are often made with a journal that has an id and has never reached a store.
func TestP1AnImageFromBeforeEnrolmentDoesNotTakeOverTheEpoch(t *testing.T) {
	w := emptyWorld(t, 1)
	m := w.add(memdisk.New(2))
	image := m.fs.Clone()
	w.run(10 * time.Second)
	m.goAway()
	unsent := w.saved[m.save(1)[0]]
	w.add(image)
	w.run(5 * time.Second)
	if w.store.watermark > unsent.Time {
		t.Fatal("the watermark has passed a saved event, and no loss was declared")
	}
}
