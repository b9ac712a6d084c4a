package shipper

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A small store has room for about 400 large events, and retains 2 s.
const smallStoreBytes, smallStoreRetain = 256 << 10, 2 * time.Second

// shrink makes the store a small one, under a new leader.
func (s *testStore) shrink() {
	for _, m := range s.copies {
		m.hangUp()
	}
	s.retain, s.reserve = smallStoreRetain, smallStoreBytes/4
	s.restore(s.survivor())
}

// runSmall is run, in a store whose space is what retention leaves free.
func (w *world) runSmall(d time.Duration) {
	for end := w.elapsed + d; w.elapsed < end; w.run(LiveEvery) {
		free, keep := int64(smallStoreBytes), w.store.ledger().Keep(smallStoreRetain)
		for _, l := range w.store.log {
			if l.Index >= keep {
				free -= int64(len(l.Entry))
			}
		}
		w.store.space = max(free, 1)
	}
}

// saveLarge saves events of half a KiB that cannot be compressed.
func (m *machine) saveLarge(n int, tenant string) []string {
	return m.stamp(n, func(e *event.Event) {
		noise := make([]byte, 512)
		testkit.Must(io.ReadFull(m.entropy, noise))
		e.Tenant, e.Labels = tenant, []event.Label{{Name: "x", Text: hex.EncodeToString(noise)}}
	})()
}

func newSmallWorld(t *testing.T, seed uint64, ackLanded, grants bool) (w *world, healthy, m *machine) {
	w, healthy = newTrackedWorld(t, seed)
	w.store.shrink()
	m = &machine{world: w, fs: memdisk.New(seed), host: "away", ackLanded: ackLanded, grants: grants}
	m.opt.FenceAfter = 5 * time.Second
	w.copies = append(w.copies, m)
	m.open()
	w.runSmall(5 * time.Second)
	return w, healthy, m
}

func TestABacklogWithLateEventsDrainsThroughASmallStore(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"dropped", "no grant", "overtaken after a reboot"} {
		for seed := range testkit.Seeds(uint64(2)) {
			t.Run(fmt.Sprint(kind, "/seed=", seed), func(t *testing.T) { drainLateEvents(t, kind, seed) })
		}
	}
}

func drainLateEvents(t *testing.T, kind string, seed uint64) {
	w, healthy, m := newSmallWorld(t, seed, kind == "dropped", kind == "no grant")
	m.cut = true
	m.reboot()

	var onTime, sinceReturn []string
	cutAt := m.now().Wall
	for range 60 {
		if names := m.saveLarge(20, "t"); !m.ackLanded && !m.grants {
			onTime = append(onTime, names...)
		}
		if !m.grants { // or the horizon would stop the frontier, and the backlog would keep its times
			onTime = append(onTime, healthy.save(1)...)
		}
		w.runSmall(time.Second)
	}
	m.stamp(1, func(e *event.Event) { e.Time = cutAt.Add(3 * time.Second) })()

	m.cut = false
	for second := range 90 {
		sinceReturn = append(sinceReturn, m.save(1)...)
		onTime = append(onTime, healthy.save(1)...)
		w.runSmall(time.Second)
		switch n := w.rng.IntN(10); {
		case second > 30 || seed%2 == 0:
		case n == 0:
			m.reboot()
		case n == 1:
			w.store.shrink()
		}
	}
	w.wantAllLanded()
	w.wantCurrentWatermark()
	for name, saved := range w.saved {
		if got := w.store.landed[name]; !saved.Moved && retime.Billed(&got.Event) != saved.Time {
			t.Fatalf("%s was saved as %+v, and is billed at %v", name, saved, retime.Billed(&got.Event))
		}
	}
	for _, name := range onTime {
		if got := w.store.landed[name]; got.Time != w.saved[name].Time {
			t.Fatalf("%s was on time, and was moved from %v to %v", name, got.ReportedTime, got.Time)
		}
	}
	if m.grants && seed == 0 {
		got := w.store.landed[sinceReturn[2]] // by then the host had its grant
		var wrong error
		if got.Moved() {
			wrong = errors.New("an event that was saved under a grant has been moved")
		}
		testkit.KnownBug(t, 2421, wrong)
	}
}

func TestBug2420LateEventsOfAConnectedHostAreNoJam(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	w.store.shrink()
	w.run(5 * time.Second)
	w.store.space = w.store.reserve - 1
	for range 50 {
		m.stamp(100, func(e *event.Event) { e.Time = m.now().Wall.Add(-3 * time.Second) })()
		w.run(200 * time.Millisecond)
	}
	w.run(time.Second)
	w.wantStates("live 5000")
	w.wantCurrentWatermark()
}

func TestABacklogThatIsPartlyGrantedDrainsThroughASmallStore(t *testing.T) {
	t.Parallel()
	w, _, m := newSmallWorld(t, 1, false, true)
	var granted []string
	for i := range 130 {
		m.cut = i >= 10
		if granted = append(granted, m.saveLarge(1, "granted")...); m.cut {
			m.saveLarge(10, "other")
		}
		w.runSmall(time.Second / 2)
	}
	m.cut = false
	w.runSmall(30 * time.Second)
	for _, name := range granted {
		if got := w.store.landed[name]; got.Moved() {
			t.Fatalf("%s had a grant, and was moved from %v to %v", name, got.ReportedTime, got.Time)
		}
	}
	var wrong error
	if len(w.store.landed) < len(w.saved) {
		if holder := w.store.holders()[0]; holder.Cause != cell.CauseStoreFull {
			t.Fatalf("the watermark is held by %+v", holder)
		}
		wrong = errors.New("the store stays full")
	}
	testkit.KnownBug(t, 2077, wrong)
}
