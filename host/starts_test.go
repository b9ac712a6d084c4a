package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// setClock steps the wall clock once all is saved, since a change that either clock can have dated gets the later reading.
func (w *world) setClock(wrong time.Duration) {
	w.settle()
	w.tell("the clock is off by", wrong)
	w.wrong = wrong
	w.advance(0)
}

func (w *world) anyWrongClock() time.Duration {
	if w.one(2) {
		return w.wrongClock()
	}
	return []time.Duration{-72 * time.Hour, -time.Minute, -25 * time.Second, 20 * time.Second, time.Minute, 72 * time.Hour}[w.random.IntN(6)] + w.upTo(5*time.Second)
}

// absence has the daemon down for a while.
func (w *world) absence(meanwhile func()) {
	w.tell("the daemon dies")
	w.tracker = nil
	w.pass(w.upTo(30 * time.Second))
	meanwhile()
	w.startDaemon()
}

// dieInFlight has a change saved just before the next tracker reads the list, or just after.
func (w *world) dieInFlight(l *life) {
	w.settle()
	w.change(l, false)
	for _, c := range l.unsent {
		w.record(c)
	}
	batch, sender := w.tracker.Next(), w.sender
	w.tell("the daemon dies with an append in flight:", batch != nil)
	if w.early = w.one(2); batch != nil {
		w.inFlight = func() { _, _ = sender.Send(w.t.Context(), batch, w.steady) } // nobody hears the answer
	}
	w.startDaemon()
}

// latePause has a sandbox stopped and taken again, and renewed before the daemon hears of either.
func (w *world) latePause(l *life) {
	if w.settle(); l.size == 0 {
		return
	}
	w.quiet = true
	w.change(l, true)
	w.advance(200 * time.Millisecond)
	w.change(l, false)
	l.sendAt = w.now.Add(w.upTo(5 * time.Second))
	w.settle()
}

// refusal has a resize of a stopped sandbox refused, once the daemon has kept it. A meter of that sandbox is billed, and begins no run.
func (w *world) refusal(l *life) {
	if w.settle(); l.size == 0 {
		c := w.metered(Change{Name: l.Name, Step: []Step{Meter, Resize}[w.random.IntN(2)], At: w.wall().Std(), Size: Size{VCPUMilli: 50}}, 512)
		if w.tell(l.Sandbox, "is stopped, and has a", c.Step); c.Step == Meter {
			l.ran.egress += 512
		}
		l.history = append(l.history, c)
		w.record(c)
	}
}

// hardStarts starts trackers under wrong clocks and after them, and on histories that they dated.
func (w *world) hardStarts() {
	for range 5 {
		w.refusal(w.lives[w.random.IntN(len(w.lives))])
		w.pass(w.upTo(6 * time.Second))
		switch w.random.IntN(7) {
		case 0:
			w.setClock(w.anyWrongClock())
			w.pass(w.upTo(40 * time.Second))
			w.absence(func() {})
		case 1:
			w.setClock(w.anyWrongClock())
			w.pass(w.upTo(40 * time.Second))
			w.setClock(0)
			w.absence(func() {})
		case 2:
			w.setClock(w.wrongClock())
			w.absence(func() {
				w.tell("the clock is right")
				w.wrong = 0
				w.pass(w.upTo(10 * time.Second))
			})
		case 3:
			w.setClock(w.wrongClock())
			w.pass(w.upTo(15 * time.Second))
			w.cutOff = w.one(2)
			w.tell("cut off:", w.cutOff)
			w.reboot()
		case 4:
			w.settle()
			w.cutOff, w.bootsWrong = w.one(2), w.anyWrongClock()
			w.tell("the next boot is off by", w.bootsWrong, "and cut off:", w.cutOff)
			w.reboot()
			if w.pass(w.upTo(10 * time.Second)); w.one(2) {
				w.setClock(0)
			}
			w.absence(func() {})
		case 5:
			w.dieInFlight(w.lives[w.random.IntN(len(w.lives))])
		case 6:
			w.latePause(w.lives[w.random.IntN(len(w.lives))])
		}
		w.pass(w.upTo(5 * time.Second))
		w.cutOff, w.bootsWrong = false, 0
		w.setClock(0)
		if w.one(2) {
			w.absence(func() {})
		}
		w.quiet = true // until no clock can show a time again that one has shown
		w.pass(70 * time.Second)
		w.quiet = false
	}
}

func TestATrackerBillsWhatRanThroughHardStarts(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, (*world).hardStarts)
}

// slowBoots has a boot's clock show again some of the time in which changes were left unsaved.
func (w *world) slowBoots() {
	for range 3 {
		w.pass(w.upTo(6 * time.Second))
		w.settle()
		w.tell("the daemon dies")
		w.tracker = nil
		w.pass(30 * time.Second)
		outage := 15*time.Second + w.upTo(time.Minute)
		w.cutOff, w.bootsWrong = w.one(2), -outage-w.upTo(25*time.Second)
		w.tell("the next boot is off by", w.bootsWrong, "and cut off:", w.cutOff)
		w.cutPower(outage)
		w.quiet = true // until no clock can show a time again that one has shown
		w.pass(w.upTo(5 * time.Second))
		w.cutOff, w.bootsWrong = false, 0
		w.setClock(0)
		w.quiet = true
		w.pass(2 * time.Minute)
		w.quiet = false
	}
}

func TestATrackerKeepsItsHistoryInOrderThroughASlowBoot(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, func(w *world) {
		w.stamps = true
		w.slowBoots()
	})
}

func TestBug742ABareTimeThatASlowBootShowsAgainIsDatedByTheNextChange(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, (*world).slowBoots)
}

// A slow boot's clock shows the time of an unsaved resize again only after it has dated the next.
func TestAChangeStaysBeforeALaterOneThatASlowClockDatedEarlier(t *testing.T) {
	for _, c := range []struct{ cutOff, stamps bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		w, l := quietWorld(t)
		resize := func(size int64) {
			l.account(w.now)
			change := Change{Name: l.Name, Step: Resize, At: w.wall().Std(), Size: Size{VCPUMilli: size}}
			if c.stamps {
				change.Uptime = w.uptime()
			}
			l.size, l.history = size, append(l.history, change)
		}
		w.change(l, false)
		w.pass(2 * time.Second)
		w.tracker = nil
		w.pass(30 * time.Second)
		resize(20)
		w.pass(2 * time.Second)
		l.account(w.now)
		w.cutOff, w.bootsWrong = c.cutOff, -45*time.Second
		w.powerCycle(30 * time.Second)
		l.since = w.now
		resize(30)
		w.pass(20 * time.Second)
		w.startWith(3 * time.Second)
		w.change(l, true)
		w.pass(6 * time.Second)
		w.cutOff = false
		w.pass(time.Second)
		if events := w.events(l.Name); billOf(events) != l.ran {
			t.Errorf("%+v: %+v is billed as %+v: %s", c, l.ran, billOf(events), describe(events))
		}
	}
}

// uncheckedSteps has the clock of a boot that is cut off step while the daemon is down.
func (w *world) uncheckedSteps() {
	w.settle()
	w.cutOff = true
	w.cutPower(2 * time.Hour)
	w.pass(time.Minute + w.upTo(time.Minute))
	for range 3 {
		w.settle()
		w.tell("the daemon dies")
		w.tracker, w.quiet = nil, true // a change that either clock can have dated gets the later reading
		w.pass(w.upTo(40 * time.Second))
		w.wrong += []time.Duration{-10 * time.Minute, -45 * time.Second, -20 * time.Second, -8 * time.Second, 20 * time.Second}[w.random.IntN(5)]
		if w.wrong.Abs() <= producer.DefaultMaxSkew { // such an error is not corrected
			w.wrong -= 20 * time.Second
		}
		w.tell("the clock is off by", w.wrong)
		if w.pass(w.upTo(10 * time.Second)); w.one(3) {
			w.tell("the agent restarts")
			w.restartJournal()
		}
		if w.one(2) {
			w.appends = 2 + w.random.IntN(6)
			w.startDaemon()
			w.tell("it is killed as it catches up")
			w.appends = 0
		}
		w.startDaemon()
		w.pass(70 * time.Second)
		w.quiet = false
		w.pass(w.upTo(10 * time.Second))
	}
	w.settle()
	w.tell("the host is back")
	w.cutOff = false
	w.setClock(0)
}

func TestATrackerBillsItsAbsencesThoughAnUncheckedClockSteps(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, (*world).uncheckedSteps)
}

func TestAnAbsenceIsBilledThoughAnUncheckedClockStepsBackInIt(t *testing.T) {
	run := func(step time.Duration) error {
		w, l := quietWorld(t)
		w.cutOff = true
		w.powerCycle(10 * time.Minute)
		w.startWith(3 * time.Second)
		w.pass(time.Minute)
		w.change(l, false)
		w.pass(5 * time.Second)
		w.tracker = nil
		w.pass(30 * time.Second)
		w.wrong = step
		w.pass(5 * time.Second)
		w.startWith(3 * time.Second)
		w.pass(30 * time.Second)
		w.change(l, true)
		w.pass(6 * time.Second)
		w.cutOff = false
		w.pass(time.Second)
		return l.misbilled(w.events(l.Name))
	}
	testkit.Check(t, run(0))
	testkit.Check(t, run(-20*time.Second))
}
