package shipper

import (
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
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
