package journal

import (
	"fmt"
	"testing"
	"time"
)

// An unchecked clock is an hour fast, then nearly right, then an hour fast again, and then right.
// The nearly right clock keeps its readings, and its error must not come between the two stamps of the fast clock.
func TestP9AWrongClockThatReturnsIsShiftedAlikeBothTimes(t *testing.T) {
	for _, lost := range []bool{false, true} {
		t.Run(fmt.Sprint("boot lost: ", lost), func(t *testing.T) {
			a := newTracked(t, 1)
			a.reboot(0)
			for _, wrong := range []time.Duration{time.Hour, -4 * time.Second, time.Hour, 0} {
				a.now.Wall = a.truth.Add(wrong)
				a.save(renews(1)...)
				a.wait(10 * time.Second)
			}
			if lost {
				a.reboot(0)
			}
			a.must(a.settle())
			events, _ := a.shipped(0)
			if billed := billedAt(&events[2]).Sub(billedAt(&events[0])); billed != 20*time.Second {
				t.Errorf("20 s are billed as %v", billed)
			}
		})
	}
}
