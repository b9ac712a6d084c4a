package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/format/clue"
)

// A boot begins below the floor, and then its clock steps back. The first copy shifts a slow stamp to the floor,
// which is just where its append had put it.
func TestP9ASlowStampThatACopyShiftedToTheFloorIsNotTakenForRight(t *testing.T) {
	a := newAway(t, 1)
	a.disk.Crash()
	a.options.BootID = "lost"
	a.reopen()
	a.save(renews(1)...)
	a.now.Wall = a.truth.Add(-time.Hour)
	a.save(renews(1)...)
	copied := *a.rig
	copied.disk = a.disk.Clone()
	copied.options.FS = copied.disk
	first := &away{rig: &copied, truth: a.truth}
	a.wait(time.Second)
	happened := a.truth
	a.save(renews(1)...)

	first.reboot(0)
	first.must(first.settle())
	a.reboot(0)
	epoch := a.State().Epoch
	p, err := a.SeekPrecedents([]stamp.Stretch{{Epoch: epoch, Through: 2}})
	if a.must(err); p == nil {
		t.Fatal("it seeks no precedent")
	}
	a.must(first.Walk(0, func(seq event.Seq, _ int, c *event.Columns) error { return p.Take(epoch, seq, c, clue.Set{}) }))
	a.must(a.settle())
	a.wantLastBilledAt(happened)
	if rest, _ := a.shipped(0); billedAt(&rest[0]).Sub(happened).Abs() > a.options.MaxSkew {
		t.Errorf("the right clock's stamp lands as %+v", rest[0])
	}
}
