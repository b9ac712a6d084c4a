package host_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
)

func TestBug1085AMeterThatACoarseTimeWouldHideIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &bench{T: t, journal: memjournal.New(), zero: time.Now()}
		b.track(0)
		meter := func(after time.Duration) host.Change {
			c := b.meter(0, "calls", 1)
			c.At = c.At.Add(after)
			return c
		}
		b.until(1)
		first := meter(time.Millisecond)
		b.give(first, first)
		b.wantRefused(meter(time.Millisecond), cell.IDConflict)

		b.give(meter(5001*time.Nanosecond), meter(5001*time.Nanosecond), meter(5*time.Microsecond))
		b.wantRefused(meter(5002*time.Nanosecond), cell.IDConflict)

		b.until(3)
		b.give(meter(time.Millisecond)) // as when a daemon reads its runtime's events again
		b.stopAt(4)
		b.wantMetered("calls", 2)
	})
}

func TestBug1085NowNeverGivesOneTimeTwice(t *testing.T) {
	var times [4][5000]time.Time
	var reading sync.WaitGroup
	for i := range times {
		reading.Go(func() {
			for j := range times[i] {
				times[i][j], _ = host.Now()
			}
		})
	}
	reading.Wait()
	distinct := map[int64]bool{}
	for i := range times {
		for _, at := range times[i] {
			distinct[at.UnixMicro()] = true
		}
	}
	if want := len(times) * len(times[0]); len(distinct) != want {
		t.Errorf("%d readings gave %d times", want, len(distinct))
	}
}
