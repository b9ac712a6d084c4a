package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/tracker"
)

// lateStops has a sandbox renewed through its stops and takes, of which the daemon hears late. It may die at any point after that.
func (w *world) lateStops() {
	for range 4 {
		w.pass(w.upTo(6 * time.Second))
		w.settle()
		w.quiet = true
		w.pass(5 * time.Second)
		l := w.lives[w.random.IntN(len(w.lives))]
		if l.size == 0 {
			w.change(l, false)
			w.pass(6 * time.Second)
		}
		w.trusting = true
		for range 1 + w.random.IntN(4) {
			w.change(l, l.size != 0)
			l.sendAt = w.now.Add(time.Hour)
			w.pass(1100*time.Millisecond + w.upTo(12*time.Second))
		}
		w.trusting = false
		changes := l.unsent
		l.unsent, w.appends = nil, w.random.IntN(2)*(1+w.random.IntN(12))
		for _, c := range changes {
			w.record(c)
		}
		w.send(w.random)
		if dead := w.appends == 0; dead || w.one(3) {
			w.tell("the daemon dies")
			w.tracker, w.appends = nil, 0
			w.advance(w.upTo(10 * time.Minute))
			w.restartJournal()
			w.startDaemon()
		}
		w.appends, w.quiet = 0, false
	}
}

func TestATrackerTakesBackTheRenewsThatOvertookAStop(t *testing.T) { runSeeds(t, (*world).lateStops) }

func TestANoFromAliveInAnOutageCostsOnlyItsOwnTime(t *testing.T) {
	for name, test := range map[string]struct {
		outage func(w *world, say func(bool, time.Duration))
		lost   time.Duration
	}{
		"it waits for a lock until the sandbox has died": {outage: func(w *world, _ func(bool, time.Duration)) { w.advance(16 * time.Second) }},
		"it says no for a moment, twice": {lost: 2 * time.Second, outage: func(_ *world, say func(bool, time.Duration)) {
			for range 2 {
				say(false, 1200*time.Millisecond)
				say(true, 8*time.Second)
			}
		}},
		// The time since the last yes before a no is free too, which is up to a third of the lease.
		"it says no for long": {lost: 11 * time.Second, outage: func(_ *world, say func(bool, time.Duration)) {
			say(false, 1200*time.Millisecond)
			say(true, 8*time.Second)
			say(false, 10*time.Second)
			say(true, 8*time.Second)
		}},
	} {
		w, l := quietWorld(t)
		w.change(l, false)
		w.pass(1300 * time.Millisecond)
		w.failing, w.refusing = true, true
		var asked tracker.Question
		if test.lost == 0 {
			w.advance(time.Second)
			w.observe()
			asked = w.tracker.Due()
		}
		test.outage(w, func(alive bool, d time.Duration) {
			for ; d > 0; d -= worldTick {
				w.advance(worldTick)
				w.renew(func(Name) bool { return alive })
				w.send(w.random)
			}
		})
		w.change(l, true)
		w.advance(worldTick)
		w.observe()
		w.answer(asked, func(Name) bool { return false })
		w.failing, w.refusing = false, false
		w.settle()
		events := w.events(l.Name)
		if lost := time.Duration(l.ran.running-billOf(events).running) * time.Microsecond; lost > test.lost || lost < test.lost-3*time.Second || lost < 0 {
			t.Errorf("%s: %v is not billed: %s", name, lost, describe(events))
		}
	}
}
