package shipper

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A driver holds its lock for a step, and pings the watchdog between them.
func TestP8ANewEpochForALongBacklogIsPlannedInSteps(t *testing.T) {
	const segments = 80
	w, m := newWorld(t, 1)
	m.goAway()
	var damaged []string
	for i := range segments {
		names := m.save(2)
		if i%30 == 29 {
			m.fs.FlipBitAt(m.lastSegment(), 75)
			damaged = append(damaged, names...)
		}
		m.check(m.j.CloseSegment())
	}
	w.run(5 * time.Second)
	w.store.lose(1)
	w.run(5 * time.Second)
	read := map[string]bool{}
	m.fs.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpRead && strings.HasSuffix(path, ".seg") {
			read[path] = true
		}
		return nil
	})
	for m.cut = false; m.j.State().Next == nil && w.elapsed < time.Minute; clear(read) {
		if w.run(25 * time.Millisecond); len(read) > segments/4 {
			t.Fatalf("one step reads %d segments", len(read))
		}
	}
	w.run(10 * time.Second)
	w.wantAllLanded(damaged...)
}

// returnInSteps connects a host with a backlog of so many segments, and returns an error if one step reads most of them.
func (m *machine) returnInSteps(segments int, between ...func()) (wrong error) {
	read := map[string]bool{}
	m.fs.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpRead && strings.HasSuffix(path, ".seg") {
			read[path] = true
		}
		return nil
	})
	defer m.fs.SetHook(nil)
	m.cut = false
	for landed, end := len(m.store.landed), m.elapsed+time.Minute; len(m.store.landed) == landed && m.j.State().Next == nil && m.elapsed < end; clear(read) {
		if m.run(25 * time.Millisecond); len(read) > segments/2 && len(m.store.landed) == landed {
			wrong = fmt.Errorf("one step reads %d of %d segments", len(read), segments)
		}
		for _, do := range between {
			do()
		}
	}
	return wrong
}

func TestP8ARecallReadsALongBacklogInSteps(t *testing.T) {
	const segments = 80
	w, m := newWorld(t, 1)
	m.localIDs = true
	m.reboot()
	w.run(3 * time.Second)
	next := m.successor(memdisk.New(2))
	w.run(3 * time.Second)
	next.goAway()
	next.reboot() // so that it looks for the stops of an outage
	for i := range segments {
		next.give(next.meter(fmt.Sprint("later", i)))
		next.check(next.j.CloseSegment())
	}
	m.give(m.meter("first"))
	w.run(3 * time.Second)
	m.goAway()
	wrong := next.returnInSteps(segments)
	w.run(10 * time.Second)
	w.wantAllLanded()
	testkit.Check(t, wrong)
}

func TestP8ARecoveredCellsNewEpochForALongBacklogIsPlannedInSteps(t *testing.T) {
	const segments = 80
	w, m := newWorld(t, 1)
	m.goAway()
	for range segments {
		m.save(2)
		m.check(m.j.CloseSegment())
	}
	w.run(5 * time.Second)
	w.store.lose(1)
	w.run(5 * time.Second)
	w.store.recover(w.store.survivor())
	w.settleRecovery(true)
	wrong := m.returnInSteps(segments)
	w.run(10 * time.Second)
	w.wantAllLanded()
	testkit.Check(t, wrong)
}

// Each step must go on from the last, whatever is appended between them.
func TestP1ARecallInStepsLeavesOutEveryRetry(t *testing.T) {
	const segments = 80
	withAndWithoutLocalIDs(t, "rebooted", func(t *testing.T, w *world, m *machine) {
		next := m.successor(memdisk.New(2))
		w.run(3 * time.Second)
		next.goAway()
		next.reboot() // so that it looks for the stops of an outage too
		for i := range segments {
			if meter := next.meter(fmt.Sprint("meter", i)); next.give(meter) == 0 && i%16 < 2 {
				m.give(meter)
			}
			next.check(next.j.CloseSegment())
		}
		w.run(3 * time.Second)
		m.goAway()
		testkit.Check(t, next.returnInSteps(segments, func() { next.save(1) }))
		w.run(10 * time.Second)
		w.wantAllLanded() // the store fails the test if one lands twice
	})
}
