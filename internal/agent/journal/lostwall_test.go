package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// stepInLostBoot stamps a claim in a boot that never reaches the cell. Its clock is wrong by one amount and then by
// another, and a caller reads the second. It returns the true times of the claim and of that reading, and the reading.
func (a *away) stepInLostBoot(first, second time.Duration) (claimed, stopped, read event.Time) {
	a.wait(2 * time.Minute)
	a.reboot(first)
	claimed = a.truth
	a.save(about(event.Claim, "sb"))
	a.wait(time.Minute)
	a.NoteAlive(a.now)
	a.now.Wall = a.truth.Add(second)
	a.NoteAlive(a.now)
	a.wait(time.Minute)
	stopped, read = a.truth, a.now.Wall
	a.NoteAlive(a.now)
	a.must(a.Close())
	return claimed, stopped, read
}

func TestP9ALostBootGoesByItsCorrectedClock(t *testing.T) {
	for name, c := range map[string]struct {
		first, second, next time.Duration
		settled             bool // before the caller's time is appended
	}{
		"slow":                             {first: -time.Hour, next: -time.Hour + 20*time.Second},
		"slow, and settled":                {first: -time.Hour, settled: true},
		"fast":                             {first: time.Hour, next: time.Hour - 20*time.Second},
		"fast, and settled":                {first: time.Hour, settled: true},
		"slow by less than it was away":    {first: -20 * time.Second},
		"right, and then impossibly fast":  {second: time.Hour},
		"right, and then impossibly slow":  {second: -time.Hour, settled: true},
		"twice wrong, and the next as one": {first: -time.Hour, second: time.Hour, next: -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAway(t, 1)
			claimed, stopped, read := a.stepInLostBoot(c.first, c.second)
			if a.reboot(c.next); c.settled {
				a.must(a.settle())
			}
			a.save(dated(about(event.Reap, "sb"), read))
			a.must(a.settle())
			events, _ := a.shipped(0)
			if got := []event.Time{billedAt(&events[0]), billedAt(&events[1])}; got[0] != claimed || got[1] != stopped {
				t.Errorf("a run from %v to %v is billed as %v", claimed, stopped, got)
			}
		})
	}
}

// Either clock can have been right, and the stamp is final before the caller's time comes.
func TestP9ARunKeepsItsLengthIfEitherOfALostBootsClocksCanBeRight(t *testing.T) {
	for _, wrong := range [][2]time.Duration{{-20 * time.Second, 0}, {0, 20 * time.Second}} {
		a := newAway(t, 1)
		claimed, stopped, read := a.stepInLostBoot(wrong[0], wrong[1])
		a.reboot(0)
		a.must(a.settle())
		a.save(dated(about(event.Reap, "sb"), read))
		events, _ := a.shipped(0)
		if got, want := billedAt(&events[1]).Sub(billedAt(&events[0])), stopped.Sub(claimed); got != want {
			t.Errorf("with clocks that are off by %v, a run of %v is billed as %v", wrong, want, got)
		}
	}
}
