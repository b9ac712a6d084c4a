package shipper

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// landMany lands more meters than a reading keeps in memory, and returns the last.
func (m *machine) landMany() event.Event {
	meters := make([]event.Event, 17_000)
	for i := range meters {
		meters[i] = m.meter("meter")
		meters[i].Sandbox, meters[i].ID = fmt.Sprint("meter", i), fmt.Sprint("meter", i)
		m.elapsed -= time.Millisecond
	}
	m.giveAll(meters)
	m.run(3 * time.Second)
	m.goAway()
	return meters[len(meters)-1]
}

// saveNoise saves events that each take about so many bytes of disk.
func (m *machine) saveNoise(events, bytes int) []string {
	return m.stamp(events, func(e *event.Event) {
		noise := make([]byte, bytes)
		testkit.Must(m.entropy.Read(noise))
		e.Labels = []event.Label{{Name: "noise", Text: fmt.Sprintf("%x", noise)}}
	})()
}

func TestP1LandedEventsMakeWayForAnotherJournalsIDs(t *testing.T) {
	testkit.Slow(t)
	w, m := newWorld(t, 1)
	next := m.successor(memdisk.New(2))
	w.run(3 * time.Second)
	for range 8 {
		next.saveNoise(500, 500)
		testkit.Check(t, next.j.CloseSegment())
	}
	w.run(3 * time.Second)
	next.goAway()
	next.fs.SetCapacity(next.fs.Used())
	landed := m.landMany()
	next.cut = false
	w.run(5 * time.Second)
	if next.give(landed) != 1 {
		t.Fatalf("the retry is saved as %+v", w.saved[landed.Sandbox])
	}
}

// The horizon refuses no time that the wall clock has just shown. The store fails the test if the retry lands.
func TestP1ARetryIsLeftOutThoughItsFirstTrysIDCouldNotBeStored(t *testing.T) {
	testkit.Slow(t)
	w, m := newWorld(t, 1)
	landed := m.landMany()
	next := m.successor(memdisk.New(2))
	next.fs.SetHook(func(_ memdisk.Op, path string) error {
		if strings.Contains(path, "ids-recalled-") {
			return syscall.EIO
		}
		return nil
	})
	w.run(3 * time.Second)
	next.skew = landed.Time.Sub(w.store.now()) - 2*time.Second
	w.run(2100 * time.Millisecond)
	if next.give(landed) != 0 {
		t.Fatal("the id was stored")
	}
	next.skew = 0
	next.save(1)
	w.run(3 * time.Second)
	w.wantAllLanded()
}
