package journal

import (
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// A journal stops on a failed sync, so its next start cannot tell when in the next seconds the clock stepped. Two daemons
// then send the same time: one read it from the stepped clock, and one added to a right clock. The journal cannot be right
// for both, so it must mark the event. A time that the stepped clock cannot have shown goes to the present.
func TestBug3560AFutureTimeThatAWrongClockCanHaveShownIsMarked(t *testing.T) {
	const step = 25 * time.Second
	for name, c := range map[string]struct {
		sinceFailure time.Duration // when the stepped clock would have shown the time
		byStepped    bool
	}{
		"after the failure":  {time.Second, true},
		"before the failure": {-10 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			a := newTracked(t, 1)
			a.keepUp(time.Hour)
			a.save(about(event.Claim, "sb"))
			failed := a.truth
			a.refuse(memdisk.OpSync, "", syscall.EIO)
			if _, err := a.try(about(event.Renew, "sb")); err == nil || a.Failed() == nil {
				t.Fatal("the journal goes on")
			}
			a.wait(8 * time.Second)
			a.NoteAlive(a.now) // it sees a right clock, and cannot record that
			a.now.Wall = a.truth.Add(step)
			a.disk.SetHook(nil)
			a.restart()
			a.now.Wall = a.truth
			a.must(a.settle())

			a.save(dated(about(event.Renew, "sb"), failed.Add(c.sinceFailure+step)))
			want := a.truth
			if c.byStepped {
				want = failed.Add(c.sinceFailure)
				a.wantLastMarked()
			}
			if events, _ := a.shipped(a.Saved().Seq - 1); billedAt(&events[0]) != want {
				t.Errorf("the event ships as %+v, and should be billed at %v", events[0], want)
			}
		})
	}
}
