package biller

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// saveCounts is a log that counts the saves which have been made and not committed.
type saveCounts struct {
	stages
	queued, most *atomic.Int64
}

func (s saveCounts) Handle(ctx context.Context, r slog.Record) error {
	if r.Message == "made a checkpoint" {
		s.most.Store(max(s.most.Load(), s.queued.Add(1)))
	}
	r.Attrs(func(a slog.Attr) bool {
		if r.Message == "committed" && a.Equal(slog.Bool("checkpoint", true)) {
			s.queued.Add(-1)
		}
		return true
	})
	return s.stages.Handle(ctx, r)
}

// The state is so small that it is due to be saved after every slice, and a commit takes as long as ten windows do.
func TestBug5102SavesDoNotQueueBeforeASlowDatabase(t *testing.T) {
	t.Parallel()
	for name, window := range map[string]time.Duration{"with transcripts": time.Minute, "with none": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h, config := shortLivesFor(80), tempDB(t)
				counts := saveCounts{stages{Handler: slog.DiscardHandler, commit: 10 * time.Second, over: new(atomic.Bool)}, new(atomic.Int64), new(atomic.Int64)}
				counts.queued.Store(1) // the first checkpoint, which is not logged
				h.Window, config.Log = window, slog.New(counts)
				m := startMember(t, config, h, minute(0))
				for end := minute(0); end <= h.End; end = end.Add(window) {
					m.allow(end)
					time.Sleep(time.Second)
				}
				time.Sleep(5 * counts.commit)
				if closed := event.Time(m.known.Load()); closed != h.End || counts.most.Load() > 2 {
					t.Errorf("up to %d saves have waited, and windows are closed through %v", counts.most.Load(), closed)
				}
				counts.over.Store(true)
			})
		})
	}
}

// The first cell is two windows ahead of the second, and each of its windows has more events than the recorder can hold.
func TestBug5106ACellThatLagsMakesNoCloseWaitForASave(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const window, windows, perWindow = 10 * time.Second, 6, 300
		end := func(n int) event.Time { return minute(0).Add(time.Duration(n) * window) }
		busy, r := billingtest.Journal{Producer: event.Producer{Host: "busy", Epoch: 1}}, rand.New(rand.NewPCG(1, 1))
		lagging := billingtest.Journal{Cell: 1, Producer: event.Producer{Host: "lagging", Epoch: 1}}
		for i := range (windows + 2) * perWindow {
			at := minute(0).Add(window * time.Duration(i) / perWindow)
			busy.Events = append(busy.Events, event.Event{Type: event.Claim, Tenant: "t", Sandbox: fmt.Sprintf("%01000d", r.IntN(20)), Time: at})
			lagging.Events = append(lagging.Events, event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: at})
		}
		h, config := billingtest.History{Cells: 2, Window: window, End: end(windows + 2), Journals: []billingtest.Journal{busy, lagging}}, tempDB(t)
		config.Memory, config.pourBytes = 4<<20, 1
		db := testkit.Must(billdb.Open(t.Context(), config.DB))
		defer db.Close()
		config.OnCommitted = func(w *core.Window) {
			if w.End > end(3) && testkit.Must(db.Load(t.Context())).Last().Transcript == nil {
				t.Errorf("window %v has waited for a save", w.Start)
			}
		}
		cells := cellsOf(h, 1)
		for _, c := range cells {
			c.pace = time.Millisecond
		}
		m := startOnCells(t, config, cells, end(1))
		m.await(t, end(1))
		for n := 2; n <= windows; n++ {
			m.cells[0].through.Store(int64(end(n + 2)))
			time.Sleep(time.Second)
			m.cells[1].through.Store(int64(end(n)))
			m.await(t, end(n))
		}
		m.stop()
	})
}
