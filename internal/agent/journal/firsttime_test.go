package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

func TestP9AnEventThatIsCorrectedAndThenMovedKeepsTheTimeThatWasSent(t *testing.T) {
	for _, wrong := range []time.Duration{3 * time.Second, time.Hour, -time.Hour} {
		a := newAway(t, 1)
		a.keepUp(time.Minute)
		a.now.Wall = a.truth.Add(wrong)
		sent, happened := a.now.Wall, a.truth
		for range 20 {
			a.must(a.settle())
			a.do(a.NextMark(a.now))
			a.Advance(a.now)
			a.wait(time.Second)
			a.NoteAlive(a.now)
		}
		if wrong == 3*time.Second { // a small step back, and the renew goes up to its claim
			a.must(a.settle())
			a.do(a.NextMark(a.now))
			a.Advance(a.now)
			a.now.Wall = a.truth
			a.NoteAlive(a.now)
			a.wait(200 * time.Millisecond)
			sent, happened = a.truth.Add(-150*time.Millisecond), a.truth
		}
		a.save(about(event.Claim, "sb"), dated(about(event.Renew, "sb"), sent))
		events, _ := a.shipped(1)
		if e := &events[0]; e.Time <= happened || e.FirstTime() != sent || billedAt(e) != happened {
			t.Errorf("%v off: it was sent with %v, happened at %v, and lands as %+v", wrong, sent, happened, *e)
		}
	}
}

func TestP1ARetryOfAShiftedEventGivesTheFirstResultAfterAPowerCut(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(time.Hour)
	e := about(event.Reap, "sb")
	e.ID = "id"
	want := a.save(e)[0]
	want.Duplicate = true
	a.must(a.settle())
	a.disk.CrashKeeping(0)
	a.reboot(0)
	if got := a.save(e)[0]; got != want {
		t.Errorf("the retry gives %+v, not %+v", got, want)
	}
}

// The wall clock is ten minutes slow, and each time is 8 s ahead of it. The right clock showed that 592 s ago.
func TestP9ATimeJustAheadOfASlowClockGoesByItsSandboxsLife(t *testing.T) {
	a := newAway(t, 1)
	a.save(about(event.Claim, "old"))
	a.keepUp(time.Hour)
	a.now.Wall = a.truth.Add(-10 * time.Minute)
	a.must(a.settle())
	a.save(about(event.Claim, "new"))
	a.wait(time.Minute)
	ahead := a.now.Wall.Add(8 * time.Second)
	a.save(dated(about(event.Reap, "old"), ahead)) // it was running then, so this may be late
	a.wantLastBilledAt(ahead)
	a.save(dated(about(event.Reap, "new"), ahead))
	a.wantLastBilledAt(a.truth)
}
