package host

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// lateReports has a daemon that hears of every change late, has no Alive, and is killed at any point. Its next tracker
// gets only what it has heard of, and perhaps no more of that than it must.
func (w *world) lateReports() {
	w.quiet = true
	lease, most := w.lease, []time.Duration{2 * time.Second, 8 * time.Second, 30 * time.Second}[w.random.IntN(3)]
	heard, coming := map[*life][]Change{}, map[*life][]Change{}
	restart := func() {
		var history []Change
		least := w.one(2)
		for _, l := range w.lives {
			history = append(history, slices.DeleteFunc(slices.Clone(heard[l]), func(c Change) bool { return least && !c.At.After(w.confirmed[l.Name]) })...)
		}
		w.tell("the daemon starts, with the least history:", least)
		w.track(lease, history)
	}
	for tick, waiting := 0, 0; tick < 900 || waiting > 0 || w.tracker == nil; tick++ {
		w.advance(worldTick + w.upTo(time.Millisecond))
		waiting = 0
		for _, l := range w.lives {
			if tick < 900 && w.now >= l.idle && w.one(25) {
				w.change(l, false)
				if len(coming[l]) == 0 {
					l.sendAt = w.now.Add(w.upTo(most))
				}
				coming[l], l.unsent, l.idle = append(coming[l], l.unsent...), nil, w.now.Add(1100*time.Millisecond)
			}
			for w.tracker != nil && w.started && len(coming[l]) > 0 && w.now >= l.sendAt {
				c := coming[l][0]
				w.tell("heard of", c.Sandbox, c.Step, c.At.Sub(worldStart.Std()))
				w.record(c)
				heard[l], coming[l], l.sendAt = append(heard[l], c), coming[l][1:], w.now.Add(w.upTo(most)-most/2)
			}
			waiting += len(coming[l])
		}
		if w.tracker == nil && w.one(20) {
			restart()
		} else if w.tracker == nil {
			continue
		}
		if w.one(40) {
			w.failing = w.one(3)
			w.tell("the journal fails:", w.failing)
		}
		if w.started {
			w.renew(func(Name) bool { return true })
		}
		dies := w.one(60)
		if dies {
			w.appends = 1 + w.random.IntN(4)
		}
		if w.send(w.random); dies {
			w.tell("the daemon dies")
			w.tracker = nil
		}
		w.appends = 0
	}
	w.settle()
}

func (w *world) lateReportsWithOnlyAList() {
	w.plain = true
	w.startDaemon()
	w.lateReports()
}

func TestATrackerBillsChangesThatItHearsOfLate(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, (*world).lateReports)
}

func TestATrackerWithOnlyAListBillsChangesThatItHearsOfLate(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, (*world).lateReportsWithOnlyAList)
}
