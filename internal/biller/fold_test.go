package biller

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// startFolding runs the folding stage alone, on one cell, until the test ends.
func startFolding(t *testing.T, window time.Duration, memory int64) (context.Context, *folding) {
	b := &biller{Config: Config{Memory: memory, Log: slog.New(slog.DiscardHandler)}, window: window, pin: billdb.Pin{Cells: make([]billdb.Cell, 1)}, sources: make([]source, 1)}
	b.registrars = []*registrar{b.newRegistrar(nil)}
	p := &pass{pace: newBacklogPace(1, 1, window), biller: b, jobs: make(chan job, queuedSlices+1), freed: make(chan struct{}, 1), wake: make(chan struct{}, 1)}
	p.tails, p.recorder = p.newTails(), transcript.NewRecorder(1, fold.NewGrid(window, 0, 0), event.Unset, 0, 0)
	intake, _, err := core.New(core.Config{Names: []string{"c"}, Options: billing.Options{Window: window, MaxBytes: DefaultMemory}}, core.Saved{})
	testkit.Check(t, err)
	s := p.newFolding(intake, nil, event.Unset)
	go func() { _ = s.run(t.Context()) }()
	return t.Context(), s
}

func TestABacklogIsFoldedNoFurtherAheadThanAWorkingClosingStageNeeds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const pages, windowsEach = 100, 10
		ctx, s := startFolding(t, time.Minute, 1<<20) // so that each page is all that may wait
		go func() {
			for i := range pages {
				var builder event.Builder
				for range s.queuedEvents() {
					builder.Add(&event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: minute(i * windowsEach)})
				}
				batch := reader.Batch{Producer: event.Producer{Host: "h", Epoch: 1}, FirstSeq: event.Seq(1 + i*builder.Len()), Columns: &builder.Columns}
				page := &reader.Page{Batches: []reader.Batch{batch}, Watermark: minute(i * windowsEach), Cursor: cell.Cursor{Cell: 1, Life: 1, Index: uint64(1 + i)}}
				if s.feeds[0].room.Acquire(ctx, s.weight(page)) != nil {
					return
				}
				s.feeds[0].pages <- page
				signal(s.wake)
			}
		}()
		for billed := event.Unset; billed < minute(pages*windowsEach/2); time.Sleep(10 * time.Millisecond) {
			billed = (<-s.jobs).sealed.End
			signal(s.freed)
			if ahead := event.Time(s.low.Load()).Sub(billed); ahead > (queuedSlices+2*windowsEach)*time.Minute {
				t.Fatalf("folding is %v ahead", ahead)
			}
		}
		time.Sleep(time.Second)
		if low := event.Time(s.low.Load()); low != minute((pages-1)*windowsEach) {
			t.Errorf("behind a closing stage that stands still, folding stopped at %v", low)
		}
	})
}

func TestProvisionalRowsPauseOnlyWhileABacklogLands(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, s := startFolding(t, time.Hour, DefaultMemory)
		b, p := s.biller, s.pass
		var index uint64
		seqs := map[string]event.Seq{}
		land := func(host string, events int, at event.Time) {
			var builder event.Builder
			for range events {
				builder.Add(&event.Event{Type: event.Renew, Tenant: "t", Sandbox: host, Time: at})
			}
			batch := reader.Batch{Producer: event.Producer{Host: host, Epoch: 1}, FirstSeq: seqs[host] + 1, Columns: &builder.Columns}
			seqs[host] += event.Seq(events)
			index++
			page := &reader.Page{Batches: []reader.Batch{batch}, Watermark: minute(0), Cursor: cell.Cursor{Cell: 1, Life: 1, Index: index}}
			testkit.Check(t, s.feeds[0].room.Acquire(ctx, b.weight(page)))
			s.feeds[0].pages <- page
			signal(p.wake)
			synctest.Wait()
		}
		expect := func(when string, preview bool) {
			t.Helper()
			p.atLeisure.Store(true)
			signal(p.wake)
			synctest.Wait()
			if got := p.mayDraft(); got != preview {
				t.Errorf("%s, a preview may begin: %v", when, got)
			}
		}
		land("busy", 5000, minute(30))
		expect("after a large batch that is new", true)
		land("slow", 10, minute(5))
		expect("after a small batch that is old", true)
		for range 5 {
			land("back", 5000, minute(5))
			time.Sleep(600 * time.Millisecond)
			expect("between a backlog's batches", false)
		}
		time.Sleep(2 * time.Second)
		if !p.mayDraft() {
			t.Error("no preview may follow the backlog")
		}
	})
}

// Such a biller must not pause for its closes, or cut short slices.
func TestBug3960ABillerThatGainsSlowlyIsBehind(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		read, queueing time.Duration
		behind         bool
	}{{time.Second, 0, false}, {time.Second, 12 * time.Second, false}, {2 * time.Second, 0, true}, {time.Second, time.Minute, true}} {
		if isBehind(c.read, time.Second, c.queueing) != c.behind {
			t.Errorf("%+v is misjudged", c)
		}
	}
}
