package host

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// meterBeforeASleep has a restarted tracker hear of a meter from before a saved sleep, from which the sandbox woke with that size.
func meterBeforeASleep(t *testing.T, inHistory bool, size func(int64) int64) error {
	w, l := overtakenWorld(t)
	meter, was := w.happen(l, Meter, 0), l.size
	w.pass(worldTick)
	sleep := w.happen(l, Hibernate, 0)
	w.record(sleep)
	w.pass(20 * time.Second)
	wake := w.happen(l, Wake, size(was))
	w.record(wake)
	w.pass(worldTick)
	if l.history = append(l.history, sleep, wake); inHistory {
		l.history = append(l.history, meter)
	}
	if w.startWith(3 * time.Second); !inHistory {
		w.record(meter)
	}
	return w.end(l)
}

func TestALateMeterFromBeforeASleepDoesNotBillTheSleep(t *testing.T) {
	for _, inHistory := range []bool{false, true} {
		if err := meterBeforeASleep(t, inHistory, func(was int64) int64 { return was }); err != nil {
			t.Errorf("in the history: %t: %.200v", inHistory, err)
		}
	}
}

func TestAMeterThatIsGivenAfterALaterSizeHasTheSizeOfItsOwnTime(t *testing.T) {
	testkit.Check(t, meterBeforeASleep(t, false, func(was int64) int64 { return was + 4 }))
}

// A poller's meters are saved at once. The other changes are not, and the next tracker has them all in the order of their times.
func TestSavedMetersDoNotKeepAnEarlierChangeOfTheHistoryFromBeingMended(t *testing.T) {
	for _, steps := range [][]Step{
		{Resize, Meter, Meter, Meter},
		{Resize, End, Meter},
		{Resize, Meter, Resize, Meter},
		{Hibernate, Meter, Wake},
		{Hibernate, Wake, Meter},
		{Hibernate, Meter, Wake, Meter, Hibernate, Meter},
	} {
		w, l := overtakenWorld(t)
		var changes []Change
		for i, step := range steps {
			size := int64(70 + i)
			if step.Stops() || step == Meter {
				size = 0
			}
			if changes = append(changes, w.happen(l, step, size)); step == Meter {
				w.record(changes[i])
			}
			w.pass(4500 * time.Millisecond)
		}
		l.history = slices.Concat(l.history, changes)
		w.startWith(3 * time.Second)
		if err := w.end(l); err != nil {
			t.Errorf("%v: %.200v", steps, err)
		}
	}
}

func TestAResizeThatSavedMetersFollowIsRepairedThoughATrackerIsKilled(t *testing.T) {
	for appends, wait := range map[int]time.Duration{2: longWait, 3: 0, 4: 0, 5: 0} {
		w, l := overtakenWorld(t)
		l.history = append(l.history, w.happen(l, Resize, 77))
		for _, ms := range []int{1000, 4500, 8000} {
			w.pass(time.Duration(ms) * time.Millisecond)
			meter := w.happen(l, Meter, 0)
			l.history = append(l.history, meter)
			w.record(meter)
		}
		w.pass(2*time.Second + wait)
		w.appends = appends
		w.startWith(3 * time.Second)
		w.appends = 0
		w.startWith(3 * time.Second)
		if err := w.end(l); err != nil {
			t.Errorf("after %d appends, %.100v", appends-1, err)
		}
	}
}

func TestAStopTakesBackItsRenewsThoughTheHistoryHasALaterMeterBeforeItsTake(t *testing.T) {
	for _, inHistory := range []bool{false, true} {
		w, l := overtakenWorld(t)
		sleep := w.happen(l, Hibernate, 0)
		w.pass(4500 * time.Millisecond)
		wake := w.happen(l, Wake, 5)
		w.pass(2 * time.Second)
		stop := w.happen(l, End, 0)
		w.pass(4500 * time.Millisecond)
		for _, c := range []Change{w.happen(l, Meter, 0), sleep, wake} {
			l.history = append(l.history, c)
			w.record(c)
			w.pass(time.Second)
		}
		if inHistory {
			l.history = append(l.history, stop)
		}
		if w.startWith(3 * time.Second); !inHistory {
			w.record(stop)
		}
		if err := w.end(l); err != nil {
			t.Errorf("in the history: %t: %.200v", inHistory, err)
		}
	}
}
