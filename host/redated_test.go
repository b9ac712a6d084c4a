package host

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// recallFrom has the journal read all that its original saved after the events that they share, as the cell's log has it.
func (m *machine) recallFrom(original *journal.Journal, shared event.Seq) {
	own, end := runs.Between(0, shared), original.Saved().Seq
	r := testkit.Must(m.journal.BeginRecall(journal.HostLandings{
		Epochs: map[event.Epoch]event.Seq{1: end}, Own: own, Known: map[event.Epoch]runs.Ranges{1: own},
	}, m.clocks()))
	for at := shared; at < end; {
		var c event.Columns
		b := testkit.Must(original.Read(at, end))
		testkit.Check(m.t, block.Decode(b.Block, &c))
		testkit.Check(m.t, r.Take(1, at+1, &c, original.Clues(b)))
		at = b.End.Seq
	}
	testkit.Check(m.t, r.Done())
}

// meters lists the times of a sandbox's meters that the journal would send.
func (m *machine) meters(name Name) (times []event.Time) {
	for _, e := range m.events(name) {
		if valueOf(&e.Event, "egress") > 0 && !m.journal.State().Enrolment.Disputed.Has(e.Seq) {
			times = append(times, e.FirstTime())
		}
	}
	return times
}

func TestP1AChangeThatIsGivenAgainToACutOffImageLandsOnce(t *testing.T) {
	for _, c := range []struct {
		wrong, lease time.Duration
		history      bool
	}{
		{time.Hour, 3 * time.Second, true}, {-time.Hour, 3 * time.Second, true}, {-time.Hour, 3 * time.Second, false},
		{0, 6 * time.Second, true}, {0, 6 * time.Second, false},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			untilTheImage := func() (*world, *life) {
				w, l := quietWorld(t)
				w.change(l, false)
				w.pass(2500 * time.Millisecond)
				return w, l
			}
			original, l := untilTheImage()
			original.failing, original.refusing, original.wrong = true, true, c.wrong
			original.pass(time.Second)
			meter := original.metered(Change{Name: l.Name, Step: Meter, At: original.wall().Std()}, 100)
			original.record(meter)
			original.pass(time.Second)
			original.wrong = 0
			original.pass(time.Second)
			original.failing, original.refusing = false, false
			original.pass(time.Second)
			first := original.meters(l.Name)
			if len(first) != 1 || first[0] != event.TimeOf(meter.At) {
				t.Fatalf("the original has %v for a meter of %v", first, meter.At)
			}

			image, restored := untilTheImage()
			shared := image.journal.Saved().Seq
			image.cutOff = true
			image.advance(10 * time.Second)
			if c.history {
				restored.history = append(restored.history, meter)
			}
			if image.startWith(c.lease); !c.history {
				image.record(meter)
			}
			image.pass(time.Second)
			if again := image.meters(l.Name); !slices.Equal(again, first) {
				t.Fatalf("the image has %v, and the original %v", again, first)
			}
			image.cutOff = false
			image.advance(time.Second)
			if image.recallFrom(original.journal, shared); len(image.meters(l.Name)) > 0 {
				t.Error("the meter lands again")
			}
		})
	}
}

// resizeLandings has a tracker on a cut-off image given a resize that the original's has saved, and counts how often it
// lands. Both began with a lease of 3 s.
func resizeLandings(t *testing.T, originalLease, imageLease time.Duration) int {
	const size = 77
	untilTheImage := func() (*world, *life) {
		w, l := quietWorld(t)
		w.change(l, false)
		w.pass(2500 * time.Millisecond)
		return w, l
	}
	original, l := untilTheImage()
	if originalLease != 3*time.Second {
		original.startWith(originalLease)
	}
	original.pass(1200 * time.Millisecond)
	resize := Change{Name: l.Name, Step: Resize, At: original.wall().Std(), Size: Size{VCPUMilli: size}}
	original.record(resize)
	original.pass(time.Second)

	image, _ := untilTheImage()
	shared := image.journal.Saved().Seq
	image.cutOff = true
	image.advance(10 * time.Second)
	image.startWith(imageLease)
	image.record(resize)
	image.pass(time.Second)
	image.cutOff = false
	image.advance(time.Second)
	image.recallFrom(original.journal, shared)
	n := 1
	for _, e := range image.events(l.Name) {
		if e.FirstTime() == event.TimeOf(resize.At) && !image.journal.State().Enrolment.Disputed.Has(e.Seq) {
			n++
		}
	}
	return n
}

func TestP1AResizeThatIsGivenAgainToACutOffImageWithAnotherLeaseLandsOnce(t *testing.T) {
	for _, lease := range []time.Duration{3 * time.Second, time.Second, 6 * time.Second, time.Minute} {
		if n := resizeLandings(t, 3*time.Second, lease); n != 1 {
			t.Errorf("with a lease of %v, it lands %d times", lease, n)
		}
	}
}

// The image's next renew comes after the landed lease has run out, and nothing told it so.
func TestP1AResizeThatIsGivenAgainAfterItsOriginalHasCutItsLeaseLandsOnce(t *testing.T) {
	if n := resizeLandings(t, 600*time.Millisecond, time.Minute); n != 1 {
		t.Errorf("it lands %d times", n)
	}
}

// The stop counts on the longer lease, so the image lands its take too. That repeat bills no time twice.
func TestP1ATakeWithNoTrackerThatIsGivenAgainWithALongerLeaseIsBilledOnce(t *testing.T) {
	leased := func(lease time.Duration) []event.Value {
		return []event.Value{{Name: event.LeaseMS, Amount: lease.Milliseconds()}, {Name: event.MemoryMiB}, {Name: event.VCPUMilli, Amount: 1}}
	}
	original, image := newMachine(t), newMachine(t)
	take := event.Event{ID: "take", Type: event.Claim, Tenant: "t", Sandbox: "a", Time: original.now, Values: leased(time.Second)}
	testkit.Must(original.Append(t.Context(), []event.Event{take}))
	image.cutOff, take.Values = true, leased(time.Minute)
	image.advance(10 * time.Second)
	testkit.Must(image.AppendUngranted(t.Context(), []event.Event{take, {ID: "stop", Type: event.Reap, Tenant: "t", Sandbox: "a"}}))
	image.cutOff = false
	image.advance(time.Second)
	image.recallFrom(original.journal, 0)
	name := Name{Tenant: "t", Sandbox: "a"}
	events := original.events(name)
	for _, e := range image.events(name) {
		if e.Epoch++; !image.journal.State().Enrolment.Disputed.Has(e.Seq) {
			events = append(events, e)
		}
	}
	ran := (10 * time.Second).Microseconds()
	if got := billOf(events); got != (usage{running: ran, vcpu: ran}) {
		t.Errorf("10 s are billed as %+v: %s", got, describe(events))
	}
}

func TestAResizeByAWrongClockThatIsGivenAgainToACutOffImageBillsNothingMore(t *testing.T) {
	original, l := overtakenWorld(t)
	original.wrong = -10 * time.Minute
	original.pass(time.Second)
	resize := original.happen(l, Resize, 77)
	original.record(resize)
	original.pass(time.Second)
	original.wrong = 0
	original.pass(time.Second)
	stop := original.happen(l, End, 0)
	original.record(stop)
	testkit.Check(t, original.end(l))
	events := original.events(l.Name)

	image, restored := overtakenWorld(t)
	shared := image.journal.Saved().Seq
	image.cutOff = true
	image.powerCycle(time.Minute)
	restored.history = append(restored.history, resize, stop)
	image.startWith(3 * time.Second)
	image.cutOff = false
	image.advance(time.Second)
	image.recallFrom(original.journal, shared)
	for _, e := range image.events(l.Name)[shared:] {
		if e.Epoch++; !image.journal.State().Enrolment.Disputed.Has(e.Seq) {
			events = append(events, e)
		}
	}
	if err := l.misbilled(events); err != nil {
		t.Errorf("%v: %s", err, describe(events))
	}
}
