package biller

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestHistoryThatASliceWaitsForIsWrittenBeforeACheckpointsPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkpoint, archive = 1, 2
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		w := &writer{session: new(billdb.Session), biller: &biller{Config: Config{Memory: DefaultMemory}}, ctx: ctx, changed: make(chan struct{}), leads: true}
		data := make([]byte, bytesPerWrite)
		testkit.Check(t, w.forBook().Put([]history.Page{{File: checkpoint, Data: data}, {File: checkpoint, Last: 1, Data: data}, {File: archive, Data: data}}))
		go func() { _, _ = w.forBook().Find([]int64{archive}, []int64{0}) }()
		synctest.Wait()
		w.mu.Lock()
		defer w.mu.Unlock()
		if _, _, staged := w.next(); len(staged) != 1 || staged[0].Pages[0].File != archive || len(w.staged) != 3 {
			t.Errorf("the next write has %d pages, from file %d", len(staged), staged[0].Pages[0].File)
		}
	})
}
