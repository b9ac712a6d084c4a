package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/format/clue"
)

// A copy has landed a part of a lost boot at a time that this one knows to be wrong: it is still in that boot, or has
// woken the sandbox before then. Following would move a known time, or put the hibernate after that wake.
func TestP9ACopyDoesNotFollowAGuessThatItKnowsToBeWrong(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		a := newAway(t, 1)
		a.reboot(time.Hour)
		a.save(about(event.Claim, "sb"))
		copied := *a.rig
		copied.disk = a.disk.Clone()
		copied.options.FS = copied.disk
		first := &away{rig: &copied, truth: a.truth}
		a.wait(time.Second)
		stopped := a.truth
		a.save(about(event.Hibernate, "sb"))
		if rebooted {
			a.reboot(0)
		}
		woke := a.truth
		a.save(about(event.Wake, "sb"))

		first.wait(10 * time.Minute)
		first.reboot(0)
		first.must(first.settle())
		a.wait(first.truth.Sub(a.truth))
		epoch := a.State().Epoch
		p, err := a.SeekPrecedents([]stamp.Stretch{{Epoch: epoch, Through: 1}})
		if a.must(err); p != nil {
			a.must(first.Walk(0, func(seq event.Seq, _ int, c *event.Columns) error { return p.Take(epoch, seq, c, clue.Set{}) }))
		}
		a.must(a.settle())
		rest, _ := a.shipped(1)
		if stop := billedAt(&rest[0]); stop < stopped || stop > woke || billedAt(&rest[1]) != woke {
			t.Errorf("rebooted %t: it stopped at %v and woke at %v, and they land as %+v", rebooted, stopped, woke, rest)
		}
	}
}
