package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (w *world) meter(l *life, egress int64) Change {
	return w.metered(Change{Name: l.Name, Step: Meter, At: w.wall().Std()}, egress)
}

func TestARepeatOfAQueuedMeterOfAStoppedSandboxBeginsNoRun(t *testing.T) {
	w, l := overtakenWorld(t)
	w.failing, w.refusing = true, true
	w.change(l, true)
	w.pass(worldTick)
	meter := w.meter(l, 5)
	l.ran.egress += 5
	for range 3 {
		w.record(meter)
	}
	w.failing, w.refusing = false, false
	w.pass(10 * time.Second)
	testkit.Check(t, w.end(l))
}

func TestTwoMetersOfOneTimeAroundATakeAreEachBilledOnce(t *testing.T) {
	for variant := range 8 {
		queued, kept, least := variant&1 != 0, variant&2 != 0, variant&4 != 0
		w, l := overtakenWorld(t)
		w.change(l, true)
		if !queued {
			w.pass(2 * time.Second)
		}
		w.failing, w.refusing = queued, queued
		if w.pass(2 * time.Second); least {
			l.history = nil
		}
		first, saved := w.meter(l, 1), w.meter(l, 500)
		l.ran.egress++
		if w.record(first); kept {
			l.history = append(l.history, first)
		}
		w.change(l, false)
		l.history, l.unsent, l.ran.egress = append(l.history, saved), append(l.unsent, saved), l.ran.egress+500
		w.pass(worldTick)
		w.failing, w.refusing = false, false
		w.pass(time.Second)
		w.startWith(3 * time.Second)
		if err := w.end(l); err != nil {
			t.Errorf("queued: %t, kept: %t, least: %t; %v", queued, kept, least, err)
		}
	}
}

func TestAnOldChangeThatIsGivenAgainChangesNothingThoughItsCallTimesOut(t *testing.T) {
	for _, remembered := range []bool{true, false} {
		w, l := quietWorld(t)
		w.maxLate = 10 * time.Minute
		w.restartJournal()
		take := Change{Name: l.Name, Step: Start, At: w.wall().Std(), Size: Size{VCPUMilli: 1}}
		if remembered {
			l.history = []Change{take, {Name: l.Name, Step: End, At: take.At.Add(time.Second)}}
		}
		w.advance(15 * time.Minute)
		w.startWith(3 * time.Second)
		w.trusting = true
		w.record(take)
		w.pass(5 * time.Second)
		if err := w.end(l); err != nil {
			t.Errorf("remembered: %t; %.300v", remembered, err)
		}
	}
}

func TestAnOldStopThatIsGivenAgainTakesBackNothingOfARunThatBeganAtItsTime(t *testing.T) {
	w, l := overtakenWorld(t)
	w.change(l, true)
	w.change(l, false)
	both := l.unsent
	w.pass(15 * time.Second)
	l.history = both[1:]
	w.startWith(3 * time.Second)
	for _, c := range both {
		w.record(c)
	}
	testkit.Check(t, w.end(l))
}

func TestAliveIsAskedThroughAnOutageThoughAChangeWaits(t *testing.T) {
	type spell struct {
		alive   bool
		seconds int
	}
	for name, spells := range map[string][]spell{
		"a no as the journal returns": {{true, 20}, {false, 2}},
		"a long no":                   {{true, 2}, {false, 14}, {true, 4}},
	} {
		bill := func(waits Step) time.Duration {
			w, l := quietWorld(t)
			w.change(l, false)
			if w.failing, w.refusing = waits == Start, waits == Start; waits == Meter {
				l.unsent = append(l.unsent, w.meter(l, 5))
				w.record(l.unsent[0])
				w.send(w.random)
				w.failing, w.refusing, l.unsent = true, true, l.unsent[1:]
			}
			w.pass(worldTick)
			w.failing, w.refusing = true, true
			for _, s := range spells {
				for range 10 * s.seconds {
					w.advance(worldTick)
					w.renew(func(Name) bool { return s.alive })
					w.send(w.random)
				}
			}
			w.failing, w.refusing = false, false
			w.send(w.random)
			w.renew(func(Name) bool { return spells[len(spells)-1].alive })
			w.pass(4 * time.Second)
			w.change(l, true)
			w.pass(6 * time.Second)
			return time.Duration(billOf(w.events(l.Name)).running) * time.Microsecond
		}
		want := bill("")
		for _, waits := range []Step{Meter, Start} {
			if got := bill(waits); (got - want).Abs() > time.Second {
				t.Errorf("%s: with a %s in the queue %v is billed, and otherwise %v", name, waits, got, want)
			}
		}
	}
}
