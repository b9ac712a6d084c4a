package tracker_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
		var names []tracker.Name
		for i := first; i < min(first+tracker.MaxBatch, sandboxes); i++ {
			part = append(part, change(i, tracker.Start))
			names = append(names, part[len(part)-1].Name)
		}
		testkit.OK(driver.AddHistory(t.Context(), part))
		testkit.OK(driver.Vouch(names))
	}
	return driver
}

func TestAChangeWaitsForOneAppendWhileAHundredThousandAreRenewed(t *testing.T) {
	testkit.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		j := &slowJournal{sync: 20 * time.Millisecond}
		driver := crowd(t, j, tracker.Options{Paced: true}, 100_000)
		go driver.KeepAsking(nil)
		testkit.Check(t, driver.Start(t.Context(), true))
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

func BenchmarkRecord(b *testing.B) {
	driver := crowd(b, &slowJournal{}, tracker.Options{Paced: true}, 100_000)
	defer driver.Fence()
	testkit.OK(driver.Start(b.Context(), false))
	for i := 0; b.Loop(); i++ {
		testkit.OK(driver.Record(b.Context(), change(i%100_000, tracker.Resize)))
	}
}
