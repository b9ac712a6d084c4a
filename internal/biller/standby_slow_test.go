package biller

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// stages is a log that holds up the goroutine which logs a stage, so that the stage takes so long by a bubble's clock.
type stages struct {
	slog.Handler
	load, slice, save, commit time.Duration
	over                      *atomic.Bool
}

func (stages) Enabled(context.Context, slog.Level) bool { return true }

func (s stages) Handle(_ context.Context, r slog.Record) error {
	if !s.over.Load() {
		time.Sleep(map[string]time.Duration{"loaded the checkpoint": s.load, "billed a slice": s.slice, "made a checkpoint": s.save, "committed": s.commit}[r.Message])
	}
	return nil
}

// closeBacklog has slow billers catch up with some windows, and returns how long that took, and the longest time without a close.
// Those are so long that a backlog has no whole transcript, and so each waits for a save.
func closeBacklog(t *testing.T, slow stages, billers int) (took, longestGap time.Duration, takeovers int64) {
	h, config := shortLivesFor(14), tempDB(t)
	h.Window = 2 * time.Minute
	slow.Handler, slow.over = slog.DiscardHandler, new(atomic.Bool)
	slow.over.Store(true)
	config.Log = slog.New(slow)
	var members []*member
	for range billers {
		members = append(members, startMember(t, config, h, minute(2)))
		time.Sleep(2 * time.Second)
	}
	slow.over.Store(false)
	began := time.Now()
	for _, m := range members {
		m.allow(h.End)
	}
	for closed, closedAt := minute(2), began; closed < h.End; time.Sleep(time.Second) {
		for _, m := range members {
			if known := event.Time(m.known.Load()); known > closed {
				closed, closedAt, longestGap = known, time.Now(), max(longestGap, time.Since(closedAt))
			}
		}
		if took = time.Since(began); took > 15*time.Minute {
			t.Fatalf("%d billers have closed through %v; the first %s", billers, closed, members[0].story())
		}
	}
	slow.over.Store(true)
	for _, m := range members {
		takeovers += m.takeovers.Load()
	}
	for _, m := range members {
		m.stop()
	}
	checkBills(t, config.DB, h, billingtest.Start)
	return took, longestGap, takeovers
}

var slowStages = map[string]stages{
	"billing":  {slice: 2 * time.Second},
	"saves":    {slice: time.Second, save: 45 * time.Second},
	"database": {slice: time.Second, commit: 25 * time.Second},
	"all":      {slice: 6 * time.Second, save: 15 * time.Second, commit: 15 * time.Second},
}

// Hosts come and go. With little memory and a book that counts as a few bytes, closes wait for saves, which the standby adopts.
func TestEveryWindowClosesAtTheCutoffWithAStandbyWhateverIsSlow(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	for name, slow := range slowStages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, _ := stalledFleet(t, 2)
				config := tempDB(t)
				slow.Handler, slow.over = slog.DiscardHandler, new(atomic.Bool)
				config.AtCutoff, config.Memory, config.bookCountsAs, config.pourBytes = true, 1<<16, 2, 1
				slow.over.Store(true)
				config.Log = slog.New(slow)
				var members []*member
				for range 2 {
					members = append(members, startOnCells(t, config, f.cellsAt(f.h.End), billingtest.Start.Add(2*f.h.Window)))
					time.Sleep(2 * time.Second) // a new entry of the roster has the real time, until its first renewal
				}
				testkit.Eventually(t, "a standby", members[1].standsBy.Load)
				slow.over.Store(false)
				for _, m := range members {
					m.allow(event.MaxTime)
				}
				for began := time.Now(); event.Time(members[1].known.Load()) < f.h.End; time.Sleep(time.Second) {
					if time.Since(began) > 15*time.Minute {
						t.Fatalf("the first %s\nthe second %s", members[0].story(), members[1].story())
					}
				}
				slow.over.Store(true)
				for _, m := range slices.Backward(members) {
					m.stop()
				}
				if f.check(config.DB) == 0 || members[0].takeovers.Load()+members[1].takeovers.Load() > 0 {
					t.Errorf("the first %s\nthe second %s", members[0].story(), members[1].story())
				}
			})
		})
	}
}

func TestBug5100AStandbyNeverMakesClosingSlower(t *testing.T) {
	t.Parallel()
	for name, slow := range slowStages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				took, _, takeovers := closeBacklog(t, slow, 2)
				if t.Logf("the backlog took %v", took); takeovers > 0 {
					t.Errorf("the billers took over from each other %d times", takeovers)
				}
			})
		})
	}
}

func TestBug5100AFinishedWindowDoesNotWaitForAWholeBacklog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		if took, gap, _ := closeBacklog(t, stages{slice: 3 * time.Second}, 1); gap > took/2 {
			t.Errorf("nothing closed for %v of the %v that the backlog took", gap, took)
		}
	})
}

// The standby gives a leader that bills ten times as long as an idle one, and no more.
func TestAStandbyTakesOverFromALeaderThatBillsFarTooSlowly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, config := shortLivesFor(3), tempDB(t)
		slow, slowed := stages{Handler: slog.DiscardHandler, slice: 5 * time.Minute, over: new(atomic.Bool)}, config
		slow.over.Store(true)
		slowed.Log = slog.New(slow)
		leader := startMember(t, slowed, h, minute(1))
		time.Sleep(2 * time.Second)
		standby := startMember(t, config, h, minute(1))
		time.Sleep(2 * time.Second)
		slow.over.Store(false)
		leader.allow(h.End)
		standby.allow(h.End)
		for _, takeovers := range []int64{0, 1} {
			if time.Sleep(deferencesForWork * deference * 2 / 3); standby.takeovers.Load() != takeovers {
				t.Errorf("it should have taken over %d times, and %s", takeovers, standby.story())
			}
		}
		slow.over.Store(true)
		standby.await(t, h.End)
	})
}

// The pages take longer to stage than a standby defers to an idle leader, and than the old leader then takes to stand by.
func TestBug5101AWindowThatIsSlowToStageClosesWithAStandby(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h := script("a 0 claim")
	h.End = minute(2)
	_, dsn := billingtest.Postgres(t)
	var slow atomic.Bool
	slowed := sendingBy(t, dsn, func() sender {
		return func(request []byte, server io.Writer) {
			if slow.Load() && bytes.Contains(request, []byte("COPY bill_pages")) {
				time.Sleep(14 * time.Second)
			}
			_, _ = server.Write(request)
		}
	})
	config := Config{DB: slowed, deference: 2 * time.Second}
	start := func() *member {
		return startOnCells(t, config, []*fakeCell{inSteps(cellsOf(h, 1)[0], minute(1), h.End)}, minute(1))
	}
	leader := start()
	leader.await(t, minute(1))
	standby := start()
	testkit.Eventually(t, "a standby", standby.standsBy.Load)
	slow.Store(true)
	leader.allow(h.End)
	standby.allow(h.End)
	standby.await(t, h.End)
	checkBills(t, dsn, h, billingtest.Start)
}

func TestBug5101ARequestEndsOnlyWhenItMakesNoProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		late, err := tryWithin(t.Context(), time.Minute, func(try context.Context) error {
			for range 10 {
				time.Sleep(time.Minute / 2)
				timerOf(try).restart()
			}
			<-try.Done()
			return try.Err()
		})
		if took := time.Since(began); !late || took != 6*time.Minute {
			t.Errorf("it ended after %v, with %v", took, err)
		}
	})
}
