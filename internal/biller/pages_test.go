package biller

import (
	"context"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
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
		p := &pass{biller: &biller{Config: Config{Memory: DefaultMemory}}, recorder: transcript.NewRecorder(1, fold.NewGrid(time.Minute, 0, 0), minute(0), 2*transcript.PageBytes, transcript.PageBytes)}
		w := &writer{biller: p.biller, ctx: t.Context(), changed: make(chan struct{}), leads: true}
		for last := range int64(2 * streams) {
			testkit.Check(t, w.forBook().Put([]history.Page{{File: state, Last: last, Data: make([]byte, leastBatch)}}))
		}
		for w.dueQueue(streams) != nil {
			w.state.take(leastBatch)
		}
		c := &closing{pass: p, writer: w}
		c.bookBytes.Store(largeBook)
		p.recorder.Supply(func() int64 { return file })
		defer c.pourTranscript(t.Context())()
		for range pages {
			p.recorder.Add([]billing.Batch{{Highest: minute(0), Abridged: make([]byte, transcript.PageBytes)}})
			synctest.Wait()
		}
		if _, whole := p.recorder.Flush(minute(0), math.MaxInt, func() int64 { return file + 1 }); !whole || w.transcript.files[file] != pages {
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

func TestTheNextWindowsTranscriptWaitsForACommit(t *testing.T) {
	const streams, file = 8, 1
	w := &writer{biller: &biller{Config: Config{Memory: DefaultMemory}}, ctx: t.Context(), changed: make(chan struct{}), closing: true}
	data := make([]byte, leastBatch)
	w.addTranscript([]history.Page{{File: file, Data: data}, {File: file, Last: 1, Data: data}}, nil)
	await := w.awaitTranscript(&core.Checkpoint{Transcript: &core.Transcript{Stretches: []transcript.Stretch{{Files: []transcript.File{{Number: file, Pages: 1}}}}}})
	w.transcript.noteStored(w.dueQueue(streams).take(leastBatch))
	if testkit.Check(t, await(t.Context())); w.dueQueue(streams) != nil {
		t.Error("a page that the commit does not need is written beside it")
	}
	if w.closing = false; w.dueQueue(streams) != &w.transcript {
		t.Error("that page is never written")
	}
}

// No stream stores anything here.
func TestBug3660ATranscriptThatTheDatabaseIsSlowToTakeWaitsInAScratchFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const file, memory, book = 1, 64 << 20, 20 * transcript.PageBytes
		p := &pass{biller: &biller{Config: Config{Memory: memory, ScratchDir: t.TempDir()}}}
		p.recorder = transcript.NewRecorder(1, fold.NewGrid(time.Minute, 0, 0), minute(0), 2*p.stagedBytes(), transcript.PageBytes)
		w := &writer{biller: p.biller, ctx: t.Context(), changed: make(chan struct{}), newScratch: p.scratch}
		defer w.spool.close()
		c := &closing{pass: p, writer: w}
		c.bookBytes.Store(book)
		p.recorder.Lead(nil)
		p.recorder.Supply(func() int64 { return file })
		defer c.pourTranscript(t.Context())()
		noise := make([]byte, transcript.PageBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
		for _, whole := range []bool{true, false} { // the second time, saving the book would be quicker
			for range book / transcript.PageBytes {
				p.recorder.Add([]billing.Batch{{Highest: minute(0), Abridged: noise}})
				synctest.Wait()
			}
			if _, got := p.recorder.Flush(minute(0), math.MaxInt, func() int64 { return file + 1 }); got != whole || w.transcript.inMemory > p.stagedBytes() {
				t.Errorf("%d bytes wait, %d of them in memory; whether that is all: %v", w.transcript.waitingBytes, w.transcript.inMemory, got)
			}
		}
	})
}

// Each window has thousands of renews, and no save is due by the clock.
func TestBug3660TheBookIsSavedBetweenClosesOnceTheTranscriptOutgrowsIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const window, windows, perWindow, bookWindows = 10 * time.Second, 16, 2000, 2
		end := func(n int) event.Time { return minute(0).Add(time.Duration(n) * window) }
		busy, r := billingtest.Journal{Producer: event.Producer{Host: "busy", Epoch: 1}}, rand.New(rand.NewPCG(1, 1))
		for i := range windows * perWindow {
			at := minute(0).Add(window*time.Duration(i)/perWindow + time.Duration(r.IntN(1000))*time.Microsecond)
			busy.Events = append(busy.Events, event.Event{Type: event.Renew, Tenant: "t", Sandbox: strconv.Itoa(r.IntN(20)), Time: at})
		}
		h, config := withLargeState(billingtest.History{Cells: 1, Window: window, End: end(windows), Journals: []billingtest.Journal{busy}}), tempDB(t)
		config.bookCountsAs = bookWindows * perWindow * 4
		db := testkit.Must(billdb.Open(t.Context(), config.DB))
		defer db.Close()
		config.OnCommitted = func(w *core.Window) {
			switch last := testkit.Must(db.Load(t.Context())).Last(); {
			case w.End <= end(1):
			case last.Transcript == nil:
				t.Errorf("window %v has waited for a save", w.Start)
			case last.Through().Sub(last.AsOf) > 2*bookWindows*window:
				t.Errorf("the transcript runs from %v to %v", last.AsOf, last.Through())
			}
		}
		m := startOnCells(t, config, cellsOf(h, 1), end(1))
		for n := 1; n <= windows; n++ {
			m.allow(end(n))
			m.await(t, end(n))
			synctest.Wait()
		}
		m.stop()
	})
}
