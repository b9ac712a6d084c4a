package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// recall has the journal read what another has landed after the events that they share, as its shipper does before it sends any.
func (m *machine) recall(shared int, landed []naive.Event) { m.recallEpoch(1, shared, landed) }

// recallEpoch is recall for a journal that has landed its events in that epoch.
func (m *machine) recallEpoch(epoch event.Epoch, shared int, landed []naive.Event) {
	own := runs.Between(0, event.Seq(shared))
	r := testkit.Must(m.journal.BeginRecall(journal.HostLandings{
		Epochs: map[event.Epoch]event.Seq{epoch: event.Seq(len(landed))}, Own: own, Known: map[event.Epoch]runs.Ranges{epoch: own},
	}, m.clocks()))
	var b event.Builder
	for i := range landed {
		b.Add(&landed[i].Event)
	}
	testkit.Check(m.t, r.Take(epoch, 1, &b.Columns, clue.Set{}))
	testkit.Check(m.t, r.Done())
}

func TestAnImageThatIsCutOffTakesBackNothingThatItsOriginalLanded(t *testing.T) {
	untilTheImage := func() (*world, *life) {
		w, l := quietWorld(t)
		w.change(l, false)
		w.pass(2500 * time.Millisecond)
		return w, l
	}
	for _, history := range []string{"forgotten", "the image's", "the runtime's"} {
		for reboots := 1; reboots <= 2; reboots++ {
			original, l := untilTheImage()
			original.pass(4 * time.Second)
			meter := Change{Name: l.Name, Step: Meter, At: original.wall().Std()}
			original.record(meter)
			original.pass(6 * time.Second)
			original.change(l, true)
			original.pass(6 * time.Second)
			events := original.events(l.Name)
			testkit.Check(t, l.misbilled(events))

			image, restored := untilTheImage()
			shared := len(image.events(l.Name))
			switch history {
			case "forgotten":
				restored.history, restored.size = nil, 0
			case "the runtime's":
				restored.history = append(restored.history, meter)
			}
			image.cutOff = true
			for range reboots {
				image.powerCycle(time.Minute)
				restored.since, restored.ran = image.now, usage{}
				image.startWith(3 * time.Second)
				if image.pass(2 * time.Second); restored.size != 0 {
					image.change(restored, true)
					image.pass(6 * time.Second)
				}
				l.ran.running += restored.ran.running
			}
			image.cutOff = false
			image.advance(time.Second)
			saved := image.journal.Saved()
			if image.recall(shared, events); image.journal.Saved() != saved || len(image.Running().Sandboxes) > 0 {
				t.Errorf("the recall changed %v to %v, or left %v running", saved, image.journal.Saved(), image.Running().Sandboxes)
			}
			for _, e := range image.events(l.Name)[shared:] {
				e.Epoch++
				events = append(events, e)
			}
			if err := l.misbilled(events); err != nil {
				t.Errorf("with a history that is %s, and %d reboots, %v: %s", history, reboots, err, describe(events))
			}
		}
	}
}

// The journal is the real one, and an image of it took its place during the outage.
func TestAStopAtARealPowerCutStaysThereThoughAnImageHasWokenItsSandbox(t *testing.T) {
	untilThePowerCut := func(outage time.Duration) (*world, *life, int) {
		w, l := quietWorld(t)
		w.change(l, false)
		w.pass(2500 * time.Millisecond)
		l.account(w.now)
		shared := len(w.events(l.Name))
		w.powerCycle(outage)
		l.since = w.now
		return w, l, shared
	}
	image, l, shared := untilThePowerCut(time.Minute)
	image.startWith(3 * time.Second)
	image.pass(5 * time.Second)
	image.change(l, true)
	image.pass(6 * time.Second)

	original, forgotten, _ := untilThePowerCut(time.Hour)
	forgotten.history = nil
	original.startWith(3 * time.Second)
	before := describe(original.events(l.Name))
	if original.recall(shared, image.events(l.Name)); describe(original.events(l.Name)) != before {
		t.Errorf("%s became %s", before, describe(original.events(l.Name)))
	}
}

// The history has only the present run, so nothing in it says how the one that the image lists had ended.
func TestAnImageTakesBackNothingOfASandboxThatRanAgainSince(t *testing.T) {
	for _, stillRuns := range []bool{false, true} {
		original, l := quietWorld(t)
		original.change(l, false)
		original.pass(12500 * time.Millisecond)
		original.change(l, true)
		original.pass(6 * time.Second)
		original.change(l, false)
		original.pass(5 * time.Second)
		original.change(l, true)
		original.pass(6 * time.Second)
		events := original.events(l.Name)

		image, restored := quietWorld(t)
		image.change(restored, false)
		image.pass(2500 * time.Millisecond)
		shared := len(image.events(l.Name))
		if restored.history, restored.size = l.history[2:], 0; stillRuns {
			restored.history, restored.size = l.history[2:3], 1
		}
		image.cutOff = true
		image.powerCycle(time.Minute)
		restored.since, restored.ran = image.now, usage{}
		image.startWith(3 * time.Second)
		if image.pass(2 * time.Second); stillRuns {
			image.change(restored, true)
			image.pass(6 * time.Second)
		}
		l.ran.running += restored.ran.running
		image.cutOff = false
		image.advance(time.Second)
		image.recall(shared, events)
		for _, e := range image.events(l.Name)[shared:] {
			e.Epoch++
			events = append(events, e)
		}
		if err := l.misbilled(events); err != nil {
			t.Errorf("it still runs: %t; %v: %s", stillRuns, err, describe(events))
		}
	}
}

func TestAnImageTakesBackNothingThatItsOriginalLandsAfterwards(t *testing.T) {
	original, l := quietWorld(t)
	original.change(l, false)
	original.pass(12500 * time.Millisecond)
	original.change(l, true)
	original.pass(6 * time.Second)
	events := original.events(l.Name)

	image, forgotten := quietWorld(t)
	image.change(forgotten, false)
	image.pass(2500 * time.Millisecond)
	shared := len(image.events(l.Name))
	forgotten.history, forgotten.size = nil, 0
	image.powerCycle(time.Minute)
	image.startWith(3 * time.Second)
	image.recall(shared, events[:shared+3])
	for _, e := range image.events(l.Name)[shared:] {
		e.Epoch++
		events = append(events, e)
	}
	testkit.Check(t, l.misbilled(events))
}

func TestALateStopOnAnImageTakesBackItsOriginalsRenews(t *testing.T) {
	testkit.Check(t, lateStopOnAnImage(t, 0))
}

func TestALateStopOnAnImageTakesBackWhatItsOriginalLandsAfterwards(t *testing.T) {
	testkit.Check(t, lateStopOnAnImage(t, 4))
}

// lateStopOnAnImage has so many of the original's events land only after the image's recall.
func lateStopOnAnImage(t *testing.T, afterwards int) error {
	original, l := overtakenWorld(t)
	original.pass(3 * time.Second)
	stop := original.unheard(l, 10*time.Second)
	events := original.events(l.Name)

	image, _ := overtakenWorld(t)
	shared := len(image.events(l.Name))
	image.cutOff = true
	image.powerCycle(time.Minute)
	image.startWith(3 * time.Second)
	image.record(stop)
	image.pass(time.Second)
	image.cutOff = false
	image.advance(time.Second)
	image.recall(shared, events[:len(events)-afterwards])
	for _, e := range image.events(l.Name)[shared:] {
		e.Epoch++
		events = append(events, e)
	}
	return l.misbilled(events)
}

// A name that is not known fails the start, so the sandbox cannot go unrenewed in silence.
func TestBug735AnImageRefusesTheNameOfASandboxWhichItsOriginalBegan(t *testing.T) {
	original, l := quietWorld(t)
	original.change(l, false)
	original.pass(5 * time.Second)
	image, _ := quietWorld(t)
	image.powerCycle(time.Minute)
	image.recall(0, original.events(l.Name))
	image.advance(time.Second)
	image.restartJournal()
	image.tracker = tracker.NewCore(tracker.Config{Lease: 3 * time.Second, Paced: true}.Connect(image.machine), image.read())
	if image.tracker.Vouch(l.Name) {
		t.Error("a tracker takes the name, though it has no size for it")
	}
}
