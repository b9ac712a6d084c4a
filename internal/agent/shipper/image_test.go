package shipper

import (
	"errors"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// Only its low ceiling shows that an image is old, and the ceiling rises while it is connected.
func TestP1AnOldImageStaysOldWhenItsSearchIsInterrupted(t *testing.T) {
	w, m := newWorld(t, 1)
	first, second := m.fs.Clone(), m.fs.Clone()
	w.run(10 * time.Second)
	m.goAway()
	unsent := w.saved[m.save(1)[0]]
	w.add(first)
	w.run(5 * time.Second)

	late := w.add(second)
	late.save(1)
	if late.step(); late.s.Search() == nil {
		t.Fatal("the second image does not search the branch of the first")
	}
	late.do(late.j.NextMark(late.now()))
	late.check(errors.New("the connection breaks"))
	w.run(5 * time.Second)
	if w.store.watermark > unsent.Time {
		t.Fatal("the watermark has passed a saved event, and no loss was declared")
	}
}

// Machine images are often made with a journal that has an id and has never reached a store.
func TestP1AnImageFromBeforeEnrolmentDoesNotTakeOverTheEpoch(t *testing.T) {
	w, _ := newWorld(t, 1)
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
