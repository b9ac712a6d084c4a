package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// restoredWith restores an image of overtakenWorld a while after its original has died, and gives it a history
// and then more changes. It returns all that the two land.
func restoredWith(t *testing.T, original *world, history []Change, lease time.Duration, connected bool, recorded ...Change) []naive.Event {
	image, l := overtakenWorld(t)
	shared, events := len(image.events(l.Name)), original.events(l.Name)
	image.cutOff = true
	image.powerCycle(original.now.Sub(image.now) + 8*time.Second)
	connect := func() {
		image.cutOff = false
		image.advance(time.Second)
		image.recall(shared, events)
	}
	if connected {
		connect()
	}
	l.history = history
	image.startWith(lease)
	for _, c := range recorded {
		image.record(c)
		image.pass(worldTick)
	}
	if image.pass(time.Second); !connected {
		connect()
	}
	for _, e := range image.events(l.Name)[shared:] {
		if e.Epoch++; !image.journal.State().Enrolment.Disputed.Has(e.Seq) {
			events = append(events, e)
		}
	}
	return events
}

// billedByImages compares what ran with the bill, whether the image reaches the cell before or after it is given the history.
func billedByImages(t *testing.T, original *world, l *life, history ...Change) {
	t.Helper()
	for _, connected := range []bool{false, true} {
		events := restoredWith(t, original, append(l.history[:1:1], history...), 3*time.Second, connected)
		if err := l.misbilled(events); err != nil {
			t.Errorf("connected %v: %v: %s", connected, err, describe(events))
		}
	}
}

// polled records so many meters, at uneven times.
func (w *world) polled(l *life, n int) (meters []Change) {
	for range n {
		w.pass(1700 * time.Millisecond)
		meters = append(meters, w.happen(l, Meter, 0))
		w.record(meters[len(meters)-1])
	}
	w.pass(1400 * time.Millisecond)
	return meters
}

func TestAnImageGivesNoLeaseToAMeterThatOvertookAStop(t *testing.T) {
	original, l := overtakenWorld(t)
	original.pass(time.Second)
	stop := original.happen(l, Hibernate, 0)
	meters := original.polled(l, 2)
	original.record(stop)
	original.pass(3 * time.Second)
	wake := original.happen(l, Wake, 4)
	original.record(wake)
	original.pass(time.Second)
	end := original.happen(l, End, 0)
	original.record(end)
	original.pass(time.Second)
	billedByImages(t, original, l, meters[0], meters[1], stop, wake, end)
	billedByImages(t, original, l, stop, meters[0], meters[1], wake, end)
}

func TestALateStopOnAnImageTakesBackItsOriginalsMetersAndTheRenewsAmongThem(t *testing.T) {
	for n := 1; n <= 3; n++ {
		original, l := overtakenWorld(t)
		original.pass(time.Second)
		stop := original.happen(l, End, 0)
		meters := original.polled(l, n)
		original.pass(5 * time.Second)
		billedByImages(t, original, l, append(meters, stop)...)
		billedByImages(t, original, l, append([]Change{stop}, meters...)...)
	}
}

func TestARecallMovesNoRealStopThatHasAMetersTime(t *testing.T) {
	original, l := overtakenWorld(t)
	original.pass(1300 * time.Millisecond)
	meter, stop := original.happen(l, Meter, 0), original.happen(l, End, 0)
	stop.Meters = nil
	original.pass(10 * time.Second)
	billedByImages(t, original, l, meter, stop)
}

// outageAfterALateChange records one on an image whose lease is ten times its original's, and fails if the outage is billed.
func outageAfterALateChange(t *testing.T, step Step, connected bool) error {
	original, l := overtakenWorld(t)
	original.pass(1300 * time.Millisecond)
	late := original.happen(l, step, 7)
	original.pass(5 * time.Second)
	events := restoredWith(t, original, l.history[:1:1], 30*time.Second, connected, late)
	middle := original.now.Add(5 * time.Second)
	for _, c := range naive.Rules(events).Covers {
		if c.From <= middle && middle < c.To {
			return fmt.Errorf("%v, connected %v: the outage is billed: %s", step, connected, describe(events))
		}
	}
	return nil
}

func TestAnImageWithALongerLeaseDoesNotLengthenItsOriginalsLast(t *testing.T) {
	testkit.Check(t, outageAfterALateChange(t, Meter, false))
	testkit.Check(t, outageAfterALateChange(t, Meter, true))
	testkit.Check(t, outageAfterALateChange(t, Resize, false))
}

func TestATrackersRepairsOnAnImageDoNotLengthenItsOriginalsLastLease(t *testing.T) {
	testkit.Check(t, outageAfterALateChange(t, Resize, true))
}

func TestAnImageLandsNoMeterAgainThatOvertookAResize(t *testing.T) {
	original, l := overtakenWorld(t)
	original.pass(1300 * time.Millisecond)
	resize := original.happen(l, Resize, 7)
	meters := original.polled(l, 2)
	end := original.happen(l, End, 0)
	original.pass(3 * time.Second)
	for _, connected := range []bool{false, true} {
		events := restoredWith(t, original, []Change{l.history[0], resize, meters[0], meters[1], end}, 3*time.Second, connected)
		testkit.Check(t, l.exactly(events))
	}
}

// exactly compares all that ran with the bill.
func (l *life) exactly(events []naive.Event) error {
	if got := billOf(events); got != l.ran {
		return fmt.Errorf("%+v is billed as %+v: %s", l.ran, got, describe(events))
	}
	return nil
}

func TestALateStopWakesARunAtAMeterThatOvertookALateResize(t *testing.T) {
	original, l := overtakenWorld(t)
	original.pass(1300 * time.Millisecond)
	resize := original.happen(l, Resize, 7)
	meter := original.polled(l, 1)[0]
	original.pass(2 * time.Second)
	end := original.happen(l, End, 0)
	original.pass(3 * time.Second)
	testkit.Check(t, l.exactly(restoredWith(t, original, []Change{l.history[0], meter}, 3*time.Second, false, resize, end)))
}

func TestAnImagesRepairOfAMeterDoesNotUndoItsOriginalsVoid(t *testing.T) {
	original, l := overtakenWorld(t)
	original.pass(1300 * time.Millisecond)
	resize := original.happen(l, Resize, 7)
	original.pass(2 * time.Second)
	end := original.happen(l, End, 0)
	meters := original.polled(l, 3)
	original.record(resize)
	original.pass(time.Second)
	original.record(end)
	original.pass(time.Second)
	testkit.Check(t, l.exactly(restoredWith(t, original, append(append(l.history[:1:1], meters...), resize, end), 3*time.Second, false)))
}

func TestBug2241AMeterLandsOnceAlthoughAnImageGetsOtherLabelsOrARoundedTime(t *testing.T) {
	for name, alter := range map[string]func(*Change){
		"labels": func(c *Change) { c.Labels = map[string]string{"attempt": "2"} },
		"time":   func(c *Change) { c.At = c.At.Truncate(time.Second) },
	} {
		original, l := overtakenWorld(t)
		original.pass(1300 * time.Millisecond)
		meter := original.happen(l, Meter, 0)
		original.record(meter)
		original.pass(time.Second)
		alter(&meter)
		for _, connected := range []bool{false, true} {
			if got := billOf(restoredWith(t, original, []Change{l.history[0], meter}, 3*time.Second, connected)).egress; got != 1 {
				t.Errorf("with other %s, connected %v: %d is billed", name, connected, got)
			}
		}
	}
}

func TestBug1150MetersOfOneTimeLandOnceInWhateverOrderAnImageGetsThem(t *testing.T) {
	original, l := overtakenWorld(t)
	first := original.happen(l, Meter, 0)
	meters := func(amounts ...int64) (changes []Change) {
		for _, amount := range amounts {
			first.ID, first.Meters = fmt.Sprint("of ", amount), map[string]int64{"egress": amount}
			changes = append(changes, first)
		}
		return changes
	}
	for _, c := range meters(1, 10) {
		original.record(c)
	}
	original.pass(time.Second)
	for _, amounts := range [][]int64{{10, 100}, {100}, {10, 1, 100}, {100, 10, 1}} {
		for _, connected := range []bool{false, true} {
			history := append(l.history[:1:1], meters(amounts...)...)
			if got := billOf(restoredWith(t, original, history, 3*time.Second, connected)).egress; got != 111 {
				t.Errorf("connected %v: with the history %v, %d is billed", connected, amounts, got)
			}
		}
	}
}

func TestBug2001EqualMetersOfOneMicrosecondBothCountAcrossARestore(t *testing.T) {
	original, l := overtakenWorld(t)
	first, second := original.happen(l, Meter, 0), original.happen(l, Meter, 0)
	original.record(first)
	original.pass(time.Second)
	for _, connected := range []bool{false, true} {
		if got := billOf(restoredWith(t, original, []Change{l.history[0], second}, 3*time.Second, connected)).egress; got != 2 {
			t.Errorf("connected %v: two meters are billed as %d", connected, got)
		}
	}
}
