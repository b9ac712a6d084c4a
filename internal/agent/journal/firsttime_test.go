package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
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

func TestP9AStopJustAheadOfASlowClockIsNotPlacedBeforeItsClaim(t *testing.T) {
	for _, slow := range []time.Duration{time.Minute, 10 * time.Minute} {
		for _, how := range []string{"one append", "two appends", "claimed twice", "cut off"} {
			t.Run(slow.String()+", "+how, func(t *testing.T) {
				a := newAway(t, 1)
				a.keepUp(time.Hour)
				if a.now.Wall = a.truth.Add(-slow); how != "cut off" {
					a.must(a.settle())
				}
				events := []event.Event{about(event.Claim, "sb")}
				if how == "claimed twice" {
					a.save(events...)
				}
				if how != "one append" {
					a.save(events...)
					events = nil
				}
				a.wait(3 * time.Second)
				reap := dated(about(event.Reap, "sb"), a.now.Wall.Add(8*time.Second))
				reap.ID = "reap"
				saved := a.save(append(events, reap)...)[len(events)]
				if again := a.save(reap)[0]; !again.Duplicate || again.Time != saved.Time || saved.Time != a.truth {
					t.Errorf("at %v it is saved as %+v, and its retry gets %+v", a.truth, saved, again)
				}
				a.must(a.settle())
				a.wantLastBilledAt(a.truth)
			})
		}
	}
}

// A hibernate and its wake are from before the clock was slow, and are appended after the reap.
func TestP9LateEventsJustAheadOfASlowClockKeepTheirTimes(t *testing.T) {
	a := newAway(t, 1)
	a.save(about(event.Claim, "sb"))
	a.keepUp(time.Hour)
	a.now.Wall = a.truth.Add(-time.Minute)
	a.must(a.settle())
	a.save(about(event.Reap, "sb"))
	for i, kind := range []event.Type{event.Hibernate, event.Wake} {
		happened := a.now.Wall.Add(time.Duration(10+i) * time.Second)
		a.save(dated(about(kind, "sb"), happened))
		a.wantLastBilledAt(happened)
	}
}

// The host boots with the slow clock. The claim is from that boot, or from before it and in the file of sandboxes.
func TestP9AStopJustAheadOfASlowBootsClockIsNotPlacedBeforeItsClaim(t *testing.T) {
	for _, slow := range []time.Duration{3 * time.Minute, 10 * time.Minute} {
		for _, cutOff := range []bool{true, false} {
			a := newAway(t, 1)
			a.keepUp(time.Hour)
			if !cutOff {
				a.save(about(event.Claim, "sb"))
				a.land()
				a.dropLanded(wal.SegmentBytes)
			}
			if a.reboot(-slow); cutOff {
				a.save(dated(about(event.Claim, "sb"), a.now.Wall))
			} else {
				a.must(a.settle())
			}
			a.wait(3 * time.Second)
			a.save(dated(about(event.Reap, "sb"), a.now.Wall.Add(8*time.Second)))
			happened := a.truth
			a.wait(time.Minute)
			a.must(a.settle())
			a.wantLastBilledAt(happened)
		}
	}
}
