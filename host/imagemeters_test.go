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

// The original never heard of the resize, so only the image gives the meter its dimensions.
func TestAMeterWithAnIDLandsOnceAlthoughAnImageGivesItOtherDimensions(t *testing.T) {
	original, l := overtakenWorld(t)
	resize := original.happen(l, Resize, 4)
	resize.Dimensions = map[string]string{"region": "eu"}
	original.pass(time.Second)
	history := []Change{l.history[0], resize}
	for _, id := range []string{"a", "b"} {
		meter := original.happen(l, Meter, 0)
		meter.ID = id
		original.record(meter)
		history = append(history, meter)
	}
	original.pass(time.Second)
	for _, connected := range []bool{false, true} {
		if events := restoredWith(t, original, history, 3*time.Second, connected); billOf(events).egress != l.ran.egress {
			t.Errorf("connected %v: %d meters are billed as %d", connected, l.ran.egress, billOf(events).egress)
		}
	}
}

// An image that is cut off may give the plain id to another meter than its original did.
func TestBug1150MetersOfOneTimeLandOnceInWhateverOrderAnImageGetsThem(t *testing.T) {
	original, l := overtakenWorld(t)
	first := original.happen(l, Meter, 0)
	meters := func(amounts ...int64) (changes []Change) {
		for _, amount := range amounts {
			first.Meters = map[string]int64{"egress": amount}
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

// What lands has no trace of a meter's uptime.
func TestBug2001EqualMetersOfOneMicrosecondBothCountAcrossARestore(t *testing.T) {
	original, l := overtakenWorld(t)
	first := original.happen(l, Meter, 0)
	second := first
	first.Uptime.Elapsed, second.Uptime.Elapsed = 1, 2
	original.record(first)
	original.pass(time.Second)
	switch got := billOf(restoredWith(t, original, []Change{l.history[0], second}, 3*time.Second, true)).egress; got {
	case l.ran.egress:
		testkit.KnownBug(t, 2001, fmt.Errorf("two meters of %d are billed as one", got))
	case 2 * l.ran.egress:
		testkit.KnownBug(t, 2001, nil)
	default:
		t.Errorf("two meters of %d are billed as %d", l.ran.egress, got)
	}
}
