package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// The stop is too far ahead of a clock that has stepped back, and that clock's present is before its claim.
func TestP9ATimeFarAheadOfASmallStepBackIsNotMovedBeforeItsTake(t *testing.T) {
	for _, ahead := range []time.Duration{5500 * time.Millisecond, 90 * time.Second} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			a := newAway(t, 1)
			a.keepUp(time.Minute)
			first, claimed := a.Saved().Seq, a.save(about(event.Claim, "sb"))[0].Time
			a.wait(500 * time.Millisecond)
			a.now.Wall = a.now.Wall.Add(-time.Second)
			stop := dated(about(event.Hibernate, "sb"), a.now.Wall.Add(ahead))
			stop.ID = "stop"
			saved := a.save(stop)[0]
			landed, _ := a.shipped(first)
			if e := &landed[1]; billedAt(e) != claimed || e.Time != saved.Time || e.ReportedTime != stop.Time || !e.ClockFault {
				t.Errorf("after a claim at %v, the stop is saved as %+v, and lands as %+v", claimed, saved, *e)
			}
			if list := a.Running().Sandboxes; len(list) != 0 {
				t.Errorf("the list has %+v", list)
			}
			for _, when := range []string{"at once", "after a restart"} {
				if again := a.save(stop)[0]; !again.Duplicate || again.Time != saved.Time {
					t.Errorf("it is saved as %+v, and a retry %s gets %+v", saved, when, again)
				}
				a.must(a.Close())
				a.reopen()
			}
		})
	}
}
