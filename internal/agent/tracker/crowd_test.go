package tracker_test

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// slowJournal keeps nothing, and takes a while over each append.
type slowJournal struct {
	sync   time.Duration
	renews atomic.Int64
}

func (*slowJournal) Running() journal.Running { return journal.Running{} }

func (j *slowJournal) Append(_ context.Context, events []event.Event) ([]journal.Saved, error) {
	time.Sleep(j.sync)
	for i := range events {
		if events[i].Type == event.Renew {
			j.renews.Add(1)
		}
	}
	return make([]journal.Saved, len(events)), nil
}

func change(i int, step tracker.Step) tracker.Change {
	name := tracker.Name{Tenant: fmt.Sprint("tenant-", i%1000), Sandbox: fmt.Sprintf("%036d", i)}
	return tracker.Change{Name: name, Step: step, At: time.Now(), Size: tracker.Size{VCPUMilli: 1000}}
}

// crowd gives a tracker a history of so many running sandboxes, in parts.
func crowd(t testing.TB, j *slowJournal, o tracker.Options, sandboxes int) *tracker.Tracker {
	o.Log = slog.New(slog.DiscardHandler)
	driver := testkit.Must(tracker.New(t.Context(), j, o))
	for first := 0; first < sandboxes; first += tracker.MaxBatch {
		var part []tracker.Change
		for i := first; i < min(first+tracker.MaxBatch, sandboxes); i++ {
			part = append(part, change(i, tracker.Start))
		}
		testkit.OK(driver.AddHistory(t.Context(), part))
	}
	return driver
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAChangeWaitsForOneAppendWhileAHundredThousandAreRenewed(t *testing.T) {
	testkit.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		j := &slowJournal{sync: 20 * time.Millisecond}
		driver := crowd(t, j, tracker.Options{Paced: true}, 100_000)
		testkit.Check(t, driver.StartAsking(t.Context(), nil))
		var waits []time.Duration
		for i, end := 0, time.Now().Add(15*time.Second); time.Now().Before(end); i++ {
			began := time.Now()
			testkit.Check(t, driver.Record(t.Context(), change(i, tracker.Hibernate)))
			waits = append(waits, time.Since(began))
		}
		testkit.Check(t, driver.Close(t.Context()))
		if slices.Max(waits) > 2*j.sync || j.renews.Load() < int64(2*(100_000-len(waits))) {
			t.Errorf("a change waited %v, and %d renews were saved", slices.Max(waits), j.renews.Load())
		}
	})
}

func TestAFullTrackerRefusesOnlyNewSandboxes(t *testing.T) {
	testkit.Slow(t)
	before := liveBytes()
	driver := crowd(t, &slowJournal{}, tracker.Options{MaxBytes: tracker.AgentBytes}, 100_000)
	defer driver.Fence()
	testkit.Check(t, driver.Start(t.Context(), true))
	next := 100_000
	var refusal error
	for ; refusal == nil && next < 200_000; next++ {
		refusal = driver.Record(t.Context(), change(next, tracker.Start))
	}
	if cell.CodeOf(refusal) != cell.TooLarge {
		t.Fatalf("sandbox %d gave %v", next, refusal)
	}
	used := liveBytes() - before
	if t.Logf("%d sandboxes fill it, and take %d KiB", next-1, used>>10); used > tracker.AgentBytes*3/2 {
		t.Errorf("that is far past its limit of %d KiB", tracker.AgentBytes>>10)
	}
	testkit.Check(t, driver.Record(t.Context(), change(0, tracker.Resize), change(1, tracker.End), change(2, tracker.End), change(3, tracker.End)))
	testkit.Check(t, driver.Record(t.Context(), change(next, tracker.Start)))
}

func BenchmarkRecord(b *testing.B) {
	driver := crowd(b, &slowJournal{}, tracker.Options{Paced: true}, 100_000)
	defer driver.Fence()
	testkit.OK(driver.Start(b.Context(), false))
	for i := 0; b.Loop(); i++ {
		testkit.OK(driver.Record(b.Context(), change(i%100_000, tracker.Resize)))
	}
}
