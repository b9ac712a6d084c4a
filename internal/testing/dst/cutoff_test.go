package dst

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

// TestCutoffBills is TestP7AndP9 with hosts that stay away, and a biller that closes at the cutoff. Some seeds have a standby,
// and some change the flag at restarts. Each window is held to its cut, and the totals to what waiting would have billed.
// A new database must then give the same rows. If a recovery has made that impossible, it must refuse, and go on from a later --from.
func TestCutoffBills(t *testing.T) {
	testkit.Slow(t)
	var incomplete atomic.Int64
	t.Run("seeds", func(t *testing.T) {
		for seed := *first; seed < *first+(testkit.Seeds(*billedSeeds)+1)/2; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := worldWithCutoff(seed, nil)
				if *story {
					w.story = os.Stdout
				}
				w.billing = new(billing)
				if failure := w.play().Failure; failure != nil {
					t.Fatal(failure)
				}
				synctest.Test(t, func(t *testing.T) {
					c := &cutoffRun{billerRun: &billerRun{t: t, world: w, db: filepath.Join(t.TempDir(), "bills.db")}, fickle: seed%4 == 1}
					c.configure, c.standby = c.configureBiller, seed%3 == 0
					c.follow()
					windows := c.checkCuts()
					c.checkBills(c.billedEvents(windows))
					c.checkRebuilt(windows)
					for _, w := range windows {
						incomplete.Add(int64(min(len(w.Passed), 1)))
					}
				})
			})
		}
	})
	if t.Logf("%d windows passed a host", incomplete.Load()); incomplete.Load() == 0 && testkit.Seeds(*billedSeeds) >= 10 {
		t.Error("none did")
	}
}

// cutoffRun is a billerRun at the cutoff.
type cutoffRun struct {
	*billerRun
	fickle bool
	// lives has the cell's life for each window that a biller has committed.
	lives sync.Map
}

func (c *cutoffRun) configureBiller(config *biller.Config) {
	config.AtCutoff = !c.fickle || !c.oneIn(3)
	config.OnCommitted = func(w *core.Window) {
		if len(w.Lives) > 0 {
			c.lives.Store(w.Start, c.check.lives[w.Lives[0]])
		}
	}
}

// lifeOf returns the life from which a closed window was billed.
func (c *cutoffRun) lifeOf(start event.Time) *history {
	life, _ := c.lives.Load(start)
	if life == nil {
		c.t.Fatalf("P7: no biller has told of committing the window at %s", show(start))
	}
	return life.(*history)
}

// checkCuts returns the closed windows. Those that closed at the cutoff must say what the cell's cuts do.
func (c *cutoffRun) checkCuts() (windows []billdb.Window) {
	db := testkit.Must(billdb.OpenExisting(c.t.Context(), c.db))
	defer db.Close()
	closeAt := testkit.Must(db.Pinned(c.t.Context())).CloseAt
	for w, err := range db.Windows(c.t.Context(), event.Unset, event.Unset) {
		testkit.Check(c.t, err)
		if n := len(windows); n > 0 && (w.Start != windows[n-1].End || w.CompleteThrough < windows[n-1].CompleteThrough) {
			c.t.Fatalf("P7: %+v follows %+v", w, windows[n-1])
		}
		windows = append(windows, w)
		cut, listed := c.lifeOf(w.Start).cuts.made[w.Start]
		if !listed || !closeAt.Last(w.Start).Cutoff {
			cut = cell.Cut{CompleteThrough: w.End}
		}
		complete := max(cut.CompleteThrough.Window(window), closeAt.Last(w.Start).From) // the windows before a change to the cutoff have waited
		same := func(a billdb.Passed) bool { return slices.Contains(cut.Passed, a.Passed) }
		named := len(w.Passed) == len(cut.Passed) && len(slices.DeleteFunc(slices.Clone(w.Passed), same)) == 0
		if c.lifeOf(w.Start).earlier == nil && (w.CompleteThrough != complete || !named) {
			c.t.Errorf("cutoff: the window at %s is complete through %s and passes %+v, and was cut as %+v", show(w.Start), show(w.CompleteThrough), w.Passed, cut)
		}
	}
	h, want := c.check.current, event.Unset
	if len(windows) > 0 {
		want = windows[len(windows)-1].CompleteThrough
	}
	if sealed := h.watermark.Window(window); len(h.landed) > 0 && (want != sealed || windows[len(windows)-1].End != sealed) {
		c.t.Fatalf("the bills are complete through %s, and the cell has sealed up to %s", show(want), show(sealed))
	}
	return windows
}

// billedEvents returns, by sandbox, the events that waiting would have billed. An event of a recovered cell counts as it
// was in the life that first billed it. It also checks that each window has just the events that are due in it.
func (c *cutoffRun) billedEvents(windows []billdb.Window) (histories map[string][]truth.Landed, until event.Time) {
	db := testkit.Must(billdb.OpenExisting(c.t.Context(), c.db))
	defer db.Close()
	closeAt := testkit.Must(db.Pinned(c.t.Context())).CloseAt
	histories = map[string][]truth.Landed{}
	billed, complete := map[*fact]bool{}, event.Unset
	for _, w := range windows {
		life, events := c.lifeOf(w.Start), uint64(0)
		for f, at := range life.landed {
			if !billed[f] && at.time >= complete && closeAt.Due(at.time, life.cuts.due[f]) < w.End {
				billed[f], events = true, events+1
				histories[f.event.Sandbox] = append(histories[f.event.Sandbox], c.asLanded(f, at))
			}
			// Only a recovered cell can land an event in a complete window, and only from a copy. See checkBilledOnce.
			if !billed[f] && at.time < w.CompleteThrough && (life.earlier == nil || !f.host.cloned) {
				c.t.Fatalf("cutoff: the window at %s is complete through %s, and no bill has %v at %s", show(w.Start), show(w.CompleteThrough), f, show(at.time))
			}
		}
		if events != w.Events {
			c.t.Fatalf("cutoff: the window at %s has %d events, and %d are due in it", show(w.Start), w.Events, events)
		}
		complete, until = w.CompleteThrough, w.End
	}
	return histories, until
}

// checkRebuilt bills the whole log into a new database, with the other flag.
func (c *cutoffRun) checkRebuilt(windows []billdb.Window) {
	if len(windows) == 0 {
		return
	}
	last, until := c.replays[len(c.replays)-1], windows[len(windows)-1].End
	again := serveReplay(last.life, last.Applied())
	defer again.stop()
	again.databases = last.databases
	rebuilt := &billerRun{t: c.t, world: c.world, db: filepath.Join(c.t.TempDir(), "rebuilt.db")}
	rebuilt.cell.Store(again)
	from := event.Unset
	rebuilt.configure = func(config *biller.Config) { config.Intent, config.From = witness.Replace, from }
	rebuilt.excuse = func(err error) bool {
		advice := laterFrom.FindStringSubmatch(err.Error())
		return last.life.earlier != nil && from == event.Unset && advice != nil && from.UnmarshalText([]byte(advice[1])) == nil
	}
	for tried := event.MaxTime; tried != from; {
		tried = from
		rebuilt.start()
		time.Sleep(patience)
		rebuilt.stop()
	}
	was, is := c.rowsOf(c.db, from, until), c.rowsOf(rebuilt.db, from, until)
	if last.life.earlier != nil { // rows also go by the events that the cell has lost, and by the windows that are left out
		from = max(from, core.Ceiling(last.life.id.Published+1, window))
		was, is = c.windowsOf(c.db, from, until), c.windowsOf(rebuilt.db, from, until)
	}
	for i := range max(len(was), len(is)) {
		if i == len(was) || i == len(is) || was[i] != is[i] {
			c.t.Fatalf("cutoff: a new database has %q where the first had %q", is[i:min(i+1, len(is))], was[i:min(i+1, len(was))])
		}
	}
	if last.life.earlier != nil {
		c.checkLateAlike(windows, rebuilt.db)
	}
}

var laterFrom = regexp.MustCompile(`was recovered.* close the windows through (\S+),`)

// checkLateAlike wants a new database to close a window without some events just if the first did.
func (c *cutoffRun) checkLateAlike(windows []billdb.Window, path string) {
	db := testkit.Must(billdb.OpenExisting(c.t.Context(), path))
	defer db.Close()
	for w, err := range db.Windows(c.t.Context(), event.Unset, event.Unset) {
		testkit.Check(c.t, err)
		at := slices.IndexFunc(windows, func(was billdb.Window) bool { return was.Start == w.Start })
		if at >= 0 && w.IsComplete() != windows[at].IsComplete() {
			c.t.Fatalf("cutoff: a new database has closed the window at %s complete through %s, and the first through %s",
				show(w.Start), show(w.CompleteThrough), show(windows[at].CompleteThrough))
		}
	}
}

func (c *cutoffRun) windowsOf(path string, from, until event.Time) (rows []string) {
	db := testkit.Must(billdb.OpenExisting(c.t.Context(), path))
	defer db.Close()
	for w, err := range db.Windows(c.t.Context(), from, until) {
		testkit.Check(c.t, err)
		if w.Events > 0 || len(rows) > 0 {
			rows = append(rows, fmt.Sprint(show(w.Start), w.Tally, show(w.CompleteThrough), w.Passed))
		}
	}
	return rows
}

func (c *cutoffRun) rowsOf(path string, from, until event.Time) []string {
	rows := c.windowsOf(path, from, until)
	db := testkit.Must(billdb.OpenExisting(c.t.Context(), path))
	defer db.Close()
	for row, err := range db.Rows(c.t.Context(), from, until) {
		testkit.Check(c.t, err)
		rows = append(rows, fmt.Sprint(show(row.Start), row.Tenant, row.Events, row.RunningUS, row.VCPUMilliUS, row.MemoryMiBUS, row.Values))
	}
	return rows
}

// witness keeps what databases say, as a cell does, in a run whose biller closes at the cutoff.
func (r *replay) witness(w http.ResponseWriter, req *http.Request) {
	if r.life.check.cutting == nil {
		httpapi.Reply(w, cell.Testimony{})
		return
	}
	var request cell.WitnessRequest
	if err := httpapi.Decode(w, req, &request); err != nil {
		return // the biller was stopped
	}
	r.mu.Lock()
	t := cell.Testimony{Level: cell.HighestLevel, Databases: r.databases, Published: r.life.id.Published}
	if said := request.Database; said != nil {
		r.databases = append(slices.DeleteFunc(slices.Clone(r.databases), func(d cell.Database) bool { return d.Owner == said.Owner }), t.Merged(*said))
	}
	r.mu.Unlock()
	httpapi.Reply(w, t)
}
