package biller

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestHistoryThatASliceWaitsForIsWrittenBeforeACheckpointsPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkpoint, archive = 1, 2
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		w := &writer{biller: &biller{Config: Config{Memory: DefaultMemory}}, ctx: ctx, changed: make(chan struct{}), leads: true}
		data := make([]byte, leastBatch)
		testkit.Check(t, w.forBook().Put([]history.Page{{File: checkpoint, Data: data}, {File: checkpoint, Last: 1, Data: data}, {File: archive, Data: data}}))
		go func() { _, _ = w.forBook().Find([]int64{archive}, []int64{0}) }()
		synctest.Wait()
		w.mu.Lock()
		defer w.mu.Unlock()
		if batch := w.dueQueue(1).take(leastBatch); len(batch) != 1 || batch[0].File != archive || len(w.state.waiting) != 2 {
			t.Errorf("the next write has %d pages, from file %d", len(batch), batch[0].File)
		}
	})
}

// The closing stage does nothing here, as during a long slice, and the state's pages keep all their streams busy.
func TestBug3026TheTranscriptGoesOutDuringACheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streams, state, file, pages = 8, 1, 2, 10
		p := &pass{biller: &biller{Config: Config{Memory: DefaultMemory}}, recorder: transcript.NewRecorder(1, minute(0), 2*transcript.PageBytes, transcript.PageBytes)}
		w := &writer{biller: p.biller, ctx: t.Context(), changed: make(chan struct{}), leads: true}
		for last := range int64(2 * streams) {
			testkit.Check(t, w.forBook().Put([]history.Page{{File: state, Last: last, Data: make([]byte, leastBatch)}}))
		}
		for w.dueQueue(streams) != nil {
			w.state.take(leastBatch)
		}
		c := &closing{pass: p, writer: w}
		p.recorder.Supply(func() int64 { return file })
		defer c.pourTranscript(t.Context())()
		for range pages {
			batch := billing.Batch{Highest: minute(0)}
			batch.Encoded = reader.Encoded{Block: make([]byte, transcript.PageBytes), Events: 1}
			p.recorder.Add([]billing.Batch{batch})
			synctest.Wait()
		}
		if _, whole := p.recorder.Flush(minute(0), nil); !whole || w.transcript.files[file] != pages {
			t.Errorf("the writer has %d pages; whether that is all: %v", w.transcript.files[file], whole)
		}
		if w.state.streams == streams || w.dueQueue(streams) != &w.transcript {
			t.Error("no stream is free for the transcript")
		}
	})
}

func TestBug2284AWriterThatIsNeverIdleFreesItsTranscripts(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		const commitTakes, windows = 4 * time.Second, 38
		h, config := billingtest.Parse("a 0 claim lease=900"+renews("a", 10, 3000), time.Minute), tempDB(t)
		h.End = minute(50)
		config.OnClosed = func(_, _ event.Time) { time.Sleep(commitTakes) } // so some window always waits for the writer
		c := &gatedCell{fakeCell: cellsOf(h, 1)[0]}
		c.through.Store(int64(minute(1)))
		db := testkit.Must(billdb.Open(t.Context(), config.DB))
		defer db.Close()
		defer testkit.Background(t, func(ctx context.Context) error {
			if err := run(ctx, config, []source{c}); ctx.Err() == nil {
				return err
			}
			return nil
		})()
		for range windows {
			time.Sleep(commitTakes - 300*time.Millisecond)
			c.through.Add(time.Minute.Microseconds())
		}
		if last := testkit.Must(db.Load(t.Context())).Last(); last.Through().Sub(last.AsOf) > windows*time.Minute/2 {
			t.Errorf("the transcript runs from %v to %v", last.AsOf, last.Through())
		}
	})
}
