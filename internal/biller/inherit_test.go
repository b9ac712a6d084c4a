package biller

import (
	"context"
	"database/sql"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// killedBefore returns a SQLite database as a kill would leave it, when the biller has read all but the pages that seal a window.
func killedBefore(t *testing.T, config Config, h billingtest.History, end event.Time) Config {
	var sources []source
	for _, c := range cellsOf(h, 1) {
		c.pages, c.pace = c.pages[:c.sealing(end)-1], 50*time.Microsecond
		sources = append(sources, c)
	}
	defer testkit.Background(t, func(ctx context.Context) error {
		if err := run(ctx, config, sources); ctx.Err() == nil {
			return err
		}
		return nil
	})()
	time.Sleep(time.Second) // in a bubble, so all that can happen by then has
	killed, pool := config, testkit.Must(sql.Open("sqlite", config.DB))
	defer pool.Close()
	killed.DB = tempDB(t).DB
	testkit.Must(pool.Exec("VACUUM INTO $1", killed.DB))
	return killed
}

func TestTheStreamsTellOfAWindowsTranscriptUntilItIsCommitted(t *testing.T) {
	w := &writer{biller: &biller{Config: Config{Memory: DefaultMemory}}, ctx: t.Context(), changed: make(chan struct{})}
	waiting, next := &transcript.Progress{From: minute(0)}, &transcript.Progress{From: minute(1)}
	w.keptThrough.Store(int64(minute(0)))
	w.addTranscript(nil, waiting)
	w.addTranscript(nil, next)
	if got := w.storedProgress(); got != waiting {
		t.Errorf("before the commit they tell of %+v", got)
	}
	w.keptThrough.Store(int64(minute(1)))
	w.addTranscript([]history.Page{{File: 1}}, next)
	if got := w.storedProgress(); got != waiting {
		t.Errorf("before its page is stored they tell of %+v", got)
	}
	if w.transcript.noteStored(w.transcript.take(1)); w.storedProgress() != next {
		t.Error("they never tell of the next window")
	}
}

func TestBug5660AStandbyKeepsNothingOfItsEmptyPours(t *testing.T) {
	w := &writer{biller: &biller{Config: Config{Memory: DefaultMemory}}, ctx: t.Context(), changed: make(chan struct{})}
	for range 1000 {
		w.addTranscript(nil, nil)
	}
	if len(w.poured) > 0 {
		t.Errorf("a takeover has %d to go through", len(w.poured))
	}
}

// inSteps has a cell give all its events, and then some watermarks.
func inSteps(c *fakeCell, watermarks ...event.Time) *fakeCell {
	var sealed []cell.Manifest
	for i := range c.pages {
		sealed = append(sealed, c.pages[i].Sealed...)
		c.pages[i].Watermark, c.pages[i].Sealed = min(c.pages[i].Watermark, billingtest.Start), nil
	}
	for _, watermark := range watermarks {
		last := c.pages[len(c.pages)-1]
		page := reader.Page{Cursor: last.Cursor, Level: last.Level, Watermark: watermark}
		page.Cursor.Index++
		page.Sealed = slices.DeleteFunc(slices.Clone(sealed), func(m cell.Manifest) bool { return m.End <= last.Watermark || m.End > watermark })
		c.pages = append(c.pages, page)
	}
	return c
}

// A late change needs renews that the leader's saved book hides, and that the standby still has.
func TestBug3520AStandbyKeepsTheRenewsThatALateChangeNeedsOfTheLeadersSavedBook(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := withLargeState(script("a 0 claim lease=30 size=1" + renews("a", 2, 110) + "; a 77 renew size=8 at=118"))
		config, saved := tempDB(t), minute(1).Add(55*time.Second)
		db := testkit.Must(billdb.Open(t.Context(), config.DB))
		defer db.Close()
		killed, pool := tempDB(t), testkit.Must(sql.Open("sqlite", config.DB))
		defer pool.Close()
		config.OnCommitted = func(w *core.Window) {
			if w.End == minute(2) {
				testkit.Must(pool.Exec("VACUUM INTO $1", killed.DB))
			}
		}
		start := func() *member {
			m := startOnCells(t, config, []*fakeCell{inSteps(cellsOf(h, 1)[0], minute(1), saved, minute(2))}, minute(1))
			time.Sleep(time.Second) // in the bubble, so all that can happen by then has
			return m
		}
		leader, standby := start(), start()
		leader.allow(saved)
		standby.allow(saved)
		time.Sleep(time.Second)
		leader.stop()
		if asOf := testkit.Must(db.Load(t.Context())).Last().AsOf; asOf != saved || !standby.standsBy.Load() {
			t.Fatalf("the leader has saved its book as of %v, and the standby %s", asOf, standby.story())
		}
		standby.allow(minute(2))
		standby.await(t, minute(2))
		standby.stop()
		if loadWithoutCells(t, killed.DB).Transcript == nil {
			t.Error("the close has waited for a save")
		}
		billSources(t, killed, []source{lacking{cellsOf(h, 1)[0], minute(2)}}, h.End)
		checkBills(t, killed.DB, h, billingtest.Start)
	})
}

// The second biller is killed as it closes the window, and the cells then lose it. So the third has only the transcript of the first two.
func TestASuccessorGoesOnWithTheTranscriptOfAKilledLeader(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	joined := map[bool]int{} // in the middle of a window, by whether the successor stood by
	for seed, h := range keptHistories {
		for _, standsBy := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				defer t.Log("seed", seed, "standing by:", standsBy)
				config := tempDB(t)
				config.pourBytes = 1
				end := (billingtest.Start + (h.End-billingtest.Start)*2/3).Window(h.Window)
				config = killedBefore(t, config, h, end)
				if standsBy {
					db := testkit.Must(billdb.Open(t.Context(), config.DB))
					defer db.Close()
					for range 2 { // only a renewal has the bubble's time
						testkit.Check(t, db.Roster().Renew(t.Context(), testkit.Must(db.Leader(t.Context())), nil))
					}
				}
				stoodBy := false
				config.OnStandby = func(is bool) { stoodBy = stoodBy || is }
				config = killedAtClose(t, config, h, end)
				config.OnStandby = nil
				killed := testkit.Must(openDB(t, config.DB).Load(t.Context())).Saved()
				endsWithin := func(s transcript.Stretch) bool { return s.Through != s.Through.Window(h.Window) }
				if kept := killed.Checkpoint.Transcript; kept != nil && slices.ContainsFunc(kept.Stretches, endsWithin) {
					joined[stoodBy]++
				}
				var recovered []source
				for _, c := range cellsOf(h, 2) {
					recovered = append(recovered, lacking{c, end})
				}
				billSources(t, config, recovered, h.End)
				checkBills(t, config.DB, h, min(billingtest.Start, killed.FirstWindow))
			})
		}
	}
	if t.Log(joined); joined[true] == 0 || joined[false] == 0 {
		t.Error("too few transcripts were joined")
	}
}

// The window has four legs, so a very large book's transcript has all of it, and any other's only the last 25 s.
func TestTheCloseOfAVeryLargeBookNeedsNoSaveAtItsEve(t *testing.T) {
	t.Parallel()
	for veryLarge, legsSinceSave := range map[int64]int{1: 4, 0: 1} {
		synctest.Test(t, func(t *testing.T) {
			const leg, window = 25 * time.Second, 100 * time.Second
			at := func(legs int) event.Time { return minute(0).Add(time.Duration(legs) * leg) }
			h, config := withLargeState(billingtest.Parse("a 0 claim lease=60 size=1"+renews("a", 20, 190), window)), tempDB(t)
			h.End, config.veryLargeBook = at(8), veryLarge
			config.OnCommitted = func(w *core.Window) {
				if last := loadWithoutCells(t, config.DB); w.End == h.End && (last.Transcript == nil || last.AsOf > at(8-legsSinceSave) || veryLarge == 0 && last.AsOf != at(7)) {
					t.Errorf("the close has followed a save as of %v", last.AsOf)
				}
			}
			m := startOnCells(t, config, []*fakeCell{inSteps(cellsOf(h, 1)[0], at(4), at(7), at(8))}, at(4))
			for _, through := range []event.Time{at(7), at(8)} {
				time.Sleep(500 * time.Millisecond) // in the bubble, so all that can happen by then has
				m.allow(through)
			}
			m.await(t, h.End)
			m.stop()
		})
	}
}

func TestANewStandbyWaitsForTheLeaderToSaveOrStop(t *testing.T) {
	t.Parallel()
	for _, leaderStops := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			h, config := withLargeState(billingtest.Parse("a 0 claim lease=30 size=1"+renews("a", 20, 170), time.Minute)), tempDB(t)
			h.End, config.replayPerPage = minute(3), time.Hour
			db := testkit.Must(billdb.Open(t.Context(), config.DB))
			defer db.Close()
			start := func(through event.Time) *member {
				m := startOnCells(t, config, []*fakeCell{inSteps(cellsOf(h, 1)[0], minute(1), minute(2), minute(3))}, through)
				// By the bubble's clock: long enough to renew an entry in the roster, and too short for the leader to find itself level and save.
				time.Sleep(300 * time.Millisecond)
				return m
			}
			leader := start(minute(1))
			leader.allow(minute(2))
			leader.await(t, minute(2))
			standby := start(minute(2))
			if last := testkit.Must(db.Load(t.Context())).Last(); last.Transcript == nil || standby.passes.Load() > 0 {
				t.Fatalf("with the book saved as of %v, the standby %s", last.AsOf, standby.story())
			}
			if leaderStops {
				leader.stop()
			}
			if time.Sleep(10 * time.Second); standby.passes.Load() != 1 || !leaderStops && !standby.standsBy.Load() {
				t.Fatalf("the standby %s", standby.story())
			}
			leader.stop()
			standby.allow(minute(3))
			standby.await(t, minute(3))
			standby.stop()
			checkBills(t, config.DB, h, billingtest.Start)
		})
	}
}
