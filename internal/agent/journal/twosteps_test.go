package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// A hibernate lies between two steps back, and the hold of its wake follows the second.
func TestP9AStartKnowsWhichOfTwoStepsBackAnEventFollowed(t *testing.T) {
	for how, restart := range map[string]func(*away){
		"none":   func(*away) {},
		"clean":  func(a *away) { a.must(a.Close()); a.reopen() },
		"killed": func(a *away) { a.disk.Kill(); a.reopen() },
		"twice": func(a *away) {
			a.disk.Kill()
			a.reopen()
			a.NoteAlive(a.now)
			a.save(about(event.Claim, "other"))
			a.disk.Kill()
			a.reopen()
		},
	} {
		for _, overtaken := range []bool{false, true} {
			t.Run(fmt.Sprint(how, ", overtaken=", overtaken), func(t *testing.T) {
				a := newAway(t, 1)
				a.keepUp(time.Minute)
				a.save(about(event.Claim, "sb"))
				a.wait(3 * time.Second)
				a.NoteAlive(a.now)
				a.now.Wall = a.now.Wall.Add(-time.Second)
				a.wait(500 * time.Millisecond)
				want := a.save(about(event.Hibernate, "sb"))[0].Time
				a.do(a.NextMark(a.now))
				a.now.Wall = a.now.Wall.Add(-time.Second)
				a.wait(200 * time.Millisecond)
				hold := a.hold(0)
				if a.wait(time.Second); overtaken {
					want = hold.Time
					a.save(about(event.Hibernate, "sb"), about(event.Wake, "sb"), about(event.Hibernate, "sb"))
				}
				a.wait(time.Second)
				restart(a)
				if wake := a.save(held(about(event.Wake, "sb"), hold))[0]; wake.Time != want {
					t.Errorf("the wake is saved at %v, not %v", wake.Time, want)
				}
			})
		}
	}
}
