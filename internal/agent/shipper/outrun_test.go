package shipper

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/export"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// One disk lands events that the survivor forgets, and the other then returns with events of its own.
func TestAnEpochAndSeqNameOneEventThoughACopyIsForgotten(t *testing.T) {
	for _, returns := range []string{"image", "original"} {
		for _, saves := range []string{"before", "after"} { // the recovery
			t.Run(fmt.Sprint(returns, " ", saves), func(t *testing.T) {
				w, m := newWorld(t, 1)
				survivor := w.store.survivor()
				m.save(2)
				w.run(2 * time.Second)
				m.goAway()
				gone, back := m, w.add(m.fs.Clone())
				if back.cut = true; returns == "original" {
					gone, back = back, gone
				}
				gone.save(2)
				w.comeBack(gone)
				var own []string
				if saves == "before" {
					w.run(1500 * time.Millisecond) // to the middle of a window
					own = back.save(2)
					w.run(300 * time.Millisecond)
				}
				gone.goAway()
				before := maps.Clone(w.store.landed)
				w.store.recover(survivor)
				w.comeBack(back)
				back.reboot()
				own = append(own, back.save(3)...)
				w.settleRecovery(true)
				for name, is := range w.store.landed {
					for other, was := range before {
						if (is.epoch == was.epoch && is.seq == was.seq) != (name == other) {
							t.Errorf("%s was %d/%d, and %s is %d/%d", other, was.epoch, was.seq, name, is.epoch, is.seq)
						}
					}
				}
				for _, name := range own {
					if is, landed := w.store.landed[name]; !landed || is.Time != w.saved[name].Time {
						t.Errorf("%s was saved as %+v, and has landed as %+v", name, w.saved[name], is)
					}
				}
				w.wantCurrentWatermark()
			})
		}
	}
}

// Another host holds the watermark, so the image has no sign that its original went on.
func TestAnExportedIDNamesOneEventThoughTheWatermarkStood(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor, stood := w.store.survivor(), w.store.watermark
	image := w.add(m.fs.Clone())
	image.cut = true
	first := m.save(1)[0]
	w.run(3 * time.Second)
	was := w.store.landed[first]
	m.goAway()
	w.store.watermark = stood
	w.store.recover(survivor)
	second := image.save(1)[0]
	w.comeBack(image)
	w.settleRecovery(true)
	w.wantAllLanded(first)
	if id := exportedID(was); id == exportedID(w.store.landed[second]) {
		t.Errorf("%s was %s, and is now %s", id, first, second)
	}
	is := w.store.landed[second]
	knownBug(t, 23, is.epoch == was.epoch && is.seq == was.seq, "one epoch and seq name two events")
}

// The operator's --watermark is long after the cell stopped, and no bill shows that the cell went on.
func TestP1AWatermarkThatIsTooHighChangesNoEpochOrSeq(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, m := newWorld(t, 1)
		survivor := w.store.survivor()
		m.save(2)
		w.run(2 * time.Second)
		m.goAway()
		w.run(10 * time.Second)
		w.store.id.Published = w.store.now()
		w.store.recover(survivor)
		if m.cut = false; restarts {
			m.reboot()
		}
		w.run(3 * time.Second)
		m.save(2)
		w.run(3 * time.Second)
		w.settleRecovery(false)
		m.save(2)
		w.run(3 * time.Second)
		w.wantAllLanded()
		w.wantStates("live 6")
	}
}

// A new epoch starts at the recovery's watermark, which is past a hold that was taken before the cell stopped.
func TestP5ANewEpochForTheSeqsSakeMovesNoHeldEvent(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	m.goAway()
	w.run(5100*time.Millisecond - w.store.now().Sub(w.store.now().Window(time.Second)))
	hold := testkit.Must(m.j.Hold(time.Minute, m.now()))
	w.run(500 * time.Millisecond)
	w.store.watermark = w.store.now()
	w.store.recover(survivor)
	m.cut = false
	w.settleRecovery(true)
	m.save(1)
	w.run(3 * time.Second)
	m.save(1)
	w.run(3 * time.Second)
	held := m.stamp(1, func(e *event.Event) { e.Hold = hold.Token })()[0]
	w.run(5 * time.Second)
	m.save(1)
	w.run(5 * time.Second)
	w.wantAllLanded()
	if got := w.store.landed[held]; got.Time != hold.Time || m.j.State().Epoch == 1 {
		t.Errorf("it was held at %v, and has landed as %+v; the epoch is %d", hold.Time, got, m.j.State().Epoch)
	}
}

// The image cannot tell the recovery's watermark from one that is too high, and nothing else speaks of its original.
func TestAnExportedIDNamesOneEventThoughARecoveryHasNoBills(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	image := w.add(m.fs.Clone())
	image.cut = true
	first := m.save(1)[0]
	w.run(3 * time.Second)
	was := w.store.landed[first]
	m.goAway()
	w.store.recover(survivor)
	w.comeBack(image)
	second := image.save(1)[0]
	w.settleRecovery(false)
	w.wantAllLanded(first)
	if id := exportedID(was); id == exportedID(w.store.landed[second]) {
		t.Errorf("%s was %s, and is now %s", id, first, second)
	}
	is := w.store.landed[second]
	knownBug(t, 23, is.epoch == was.epoch && is.seq == was.seq, "one epoch and seq name two events")
}

// exportedID returns the source and id of the CloudEvent that a cell of level 2 exports for an event.
func exportedID(l landing) string {
	var out bytes.Buffer
	writer := testkit.Must(export.NewWriter(&out, "cloudevents", "cell", entry.Wanted{}))
	writer.SetLevel(2)
	testkit.OK(writer.Write(export.Batch{Producer: event.Producer{Host: "h", Epoch: l.epoch}, FirstSeq: l.seq, Columns: eventtest.Columns([]event.Event{l.Event})}))
	testkit.OK(writer.Close())
	var exported struct{ Source, ID string }
	testkit.OK(json.Unmarshal(out.Bytes(), &exported))
	return exported.Source + " " + exported.ID
}
