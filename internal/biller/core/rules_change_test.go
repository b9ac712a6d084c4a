package core_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/biller/migrate"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// charges is what is charged for each tenant's time in each window, once the adjustments are in.
type charges map[string]*big.Int

func (c charges) add(rows []billing.Row, window event.Time, sign int64) {
	for _, r := range rows {
		for i, amount := range []*big.Int{r.RunningUS, r.VCPUMilliUS, r.MemoryMiBUS} {
			key := fmt.Sprintf("%v %q %d", min(r.Start, window), r.Tenant, i)
			sum := new(big.Int).Mul(amount, big.NewInt(sign))
			if c[key] != nil {
				sum.Add(sum, c[key])
			}
			if c[key] = sum; sum.Sign() == 0 {
				delete(c, key)
			}
		}
	}
}

func (c charges) addWindow(start event.Time, rows, adjustments []billing.Row, sign int64) {
	c.add(rows, start, sign)
	c.add(adjustments, start, sign)
	for _, a := range adjustments {
		a.Start = start
		c.add([]billing.Row{a}, start, -sign)
	}
}

// formerDB is a database that the rules of release 0.2 have billed part of a history into. Its rows have only their time.
type formerDB struct {
	Checkpoints    []*core.Checkpoint
	Pages          []history.Page
	ClosedThrough  event.Time
	Closed         billing.Progress
	Windows, Parts []formerWindow
}

type formerWindow struct {
	Start, End event.Time
	Tallies    []event.Tally
	Closed     *billing.Progress
	Rows       []struct {
		For    event.Time // Unset, but for an adjustment
		Tenant string
		billing.Usage
	}
}

func thawWindows(frozen []formerWindow) (windows []*core.Window) {
	for _, f := range frozen {
		w := &core.Window{Start: f.Start, End: f.End, Tallies: f.Tallies, Closed: f.Closed}
		var adjustments []billing.Adjustment
		for _, row := range f.Rows {
			if line := (billing.Line{Tenant: row.Tenant, Usage: row.Usage}); row.For == event.Unset {
				w.Lines = append(w.Lines, line)
			} else {
				adjustments = append(adjustments, billing.Adjustment{For: row.For, Line: line})
			}
		}
		w.Adjustments = billing.NewAdjustments(adjustments...)
		windows = append(windows, w)
	}
	return windows
}

// formerDBs has those by name. Neither they nor the histories that they are of may ever change.
var formerDBs = sync.OnceValue(func() (all map[string]json.RawMessage) {
	frozen := testkit.Must(os.ReadFile("testdata/format3.json.gz"))
	testkit.OK(json.NewDecoder(testkit.Must(gzip.NewReader(bytes.NewReader(frozen)))).Decode(&all))
	return all
})

// upgrade gives the trial one of formerDBs, after a function has changed its checkpoints. It returns
// the time up to which the former rules have charged some tenant, or Unset if there is no such database.
func (x *trial) upgrade(name string, amend func(*billing.State)) (formerUntil event.Time) {
	var frozen formerDB
	if text, found := formerDBs()[name]; found {
		testkit.Check(x.T, json.Unmarshal(text, &frozen))
	}
	x.db = memdb.DB{
		Checkpoints: frozen.Checkpoints, ClosedThrough: frozen.ClosedThrough, Closed: frozen.Closed,
		Windows: thawWindows(frozen.Windows), Parts: thawWindows(frozen.Parts),
	}
	testkit.Check(x.T, x.db.Put(frozen.Pages))
	for _, c := range x.db.Checkpoints {
		amend(&c.State)
		migrate.Plan(&c.State, frozen.Closed.Max(billing.Progress{Through: frozen.ClosedThrough}))
		formerUntil = max(formerUntil, c.FormerUntil)
	}
	return formerUntil
}

// checkRevised wants the naive rules' sums from the window after a change of rules on, and their very
// rows after that. It reports whether the change made a difference.
func (x *trial) checkRevised(changed event.Time) (differed bool) {
	excess := charges{}
	for _, w := range x.db.Windows {
		want, rows := x.Close(w.Start), billingtest.RowsOf(w.Lines, w.Start, w.End)
		excess.addWindow(w.Start, rows, x.adjustments(w), 1)
		excess.addWindow(w.Start, want.Rows, want.Adjustments, -1)
		switch {
		case w.End <= changed:
			differed = differed || len(excess) > 0
		case len(excess) > 0 || len(x.withoutRetries(w)) > 0:
			x.Fatalf("with window %v, the change at %v leaves %v unresolved and an excess of %v", w.Start, changed, x.withoutRetries(w), excess)
		}
	}
	return differed
}

func TestP9AChangeOfRulesIsPostedAsAdjustments(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	changeRules(t, "mixed", 150, billingtest.Generate, billingtest.GenerateLives, billingtest.GenerateMoves, billingtest.GenerateReuses)
}

func TestP9AChangeOfRulesFindsTheAssumedStopsThatTheFormerRead(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	changeRules(t, "images", 50, billingtest.GenerateImages)
}

// changeRules upgrades a database of release 0.2 in the middle of each of many histories.
func changeRules(t *testing.T, name string, histories int, kinds ...func(uint64) billingtest.History) {
	var differed int
	for seed := range uint64(histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			x := newTrial(t, kinds[int(seed)%len(kinds)](seed), seed)
			x.faults = []float64{0, 0.02, 0.3}[x.r.IntN(3)]
			x.config.LongestSlice = x.Window / time.Duration(1+x.r.IntN(5))
			x.config.MaxDormant *= x.r.IntN(2)
			if x.r.IntN(8) == 0 {
				x.config.MaxBytes, x.config.Spread, x.config.Workers = 1<<12, spread.Tasks, 3
			}
			if x.config.ByTenant = x.r.IntN(3) == 0; x.config.ByTenant {
				x.land()
			}
			changed := x.upgrade(fmt.Sprint(name, " ", seed), func(*billing.State) {})
			if changed == event.Unset { // it had no checkpoint
				return
			}
			b := x.finish()
			if x.checkRevised(changed) {
				differed++
			}
			x.checkExplained(t.Name(), b)
		})
	}
	if differed < histories/10 {
		t.Errorf("the rules differed on only %d histories", differed)
	}
}

// upgradeAt upgrades a database in which the former rules have billed some events up to a minute, with one checkpoint at minute 1.
func upgradeAt(t *testing.T, events string, closed int, amend func(*billing.State)) *trial {
	h := billingtest.Parse(events, time.Minute)
	for slot := range h.Cells {
		j := billingtest.Journal{Cell: slot, Producer: event.Producer{Host: "ticker", Epoch: 1}}
		for n := range 200 {
			j.Events = append(j.Events, event.Event{Type: event.Reap, Tenant: "ticks", Sandbox: "tick", Time: minute(0).Add(time.Duration(n) * 3 * time.Second)})
		}
		h.Journals = append(h.Journals, j)
	}
	x := newTrial(t, h, 1)
	if x.upgrade(fmt.Sprint(events, " until ", closed), amend) == event.Unset {
		t.Fatal("no such database is frozen")
	}
	return x
}

// outcome returns the seconds that are billed to the tenant of billingtest.Parse, and what is unresolved.
func (x *trial) outcome() (seconds int64, unresolved []billing.Unresolved) {
	for _, w := range x.db.Windows {
		for _, line := range w.Lines {
			seconds += line.Running.Big().Int64() / 1e6
		}
		unresolved = append(unresolved, w.Unresolved...)
	}
	return seconds, unresolved
}

const clearedUpLate = "a 130 claim lease=500 size=1; b 132 adopt; b 134 hibernate; a 150 reap"

// Release 0.2 has upgraded a database of 0.1 at minute 1, and closed windows with no checkpoint.
func TestP9WindowsThatRelease02ClosedBeforeItsFirstCheckpointAreRevised(t *testing.T) {
	disjoint := func(s *billing.State) { s.Since, s.UpgradedCells, s.Disjoint = minute(1), 2, true }
	x := upgradeAt(t, clearedUpLate+"; 1/c 1 reap", 4, disjoint)
	x.finish()
	if seconds, unresolved := x.outcome(); seconds != 4 || len(unresolved) > 0 {
		t.Errorf("4 s are billed as %d, with %+v unresolved", seconds, unresolved)
	}

	x = upgradeAt(t, "a 1 claim lease=500 size=1; 1/c 20 adopt; 1/c 100 reap", 4, disjoint)
	x.finish()
	if _, unresolved := x.outcome(); len(unresolved) != 1 || unresolved[0].Sandbox != "sb" {
		t.Errorf("of a sandbox that release 0.2 had joined, %+v are unresolved", unresolved)
	}
}

func TestP9RowsThatStraysCannotExplainAreLeftUnresolved(t *testing.T) {
	x := upgradeAt(t, "a 130 reap; a 140 renew; a 160 renew; a 150 reap at=190", 5, func(*billing.State) {})
	for _, w := range x.db.Windows {
		if w.Start == minute(4) {
			w.Lines = append(w.Lines, billing.Line{Tenant: "acme", Usage: billing.Usage{Running: billing.Sum{7e6}}})
		}
	}
	x.finish()
	if seconds, unresolved := x.outcome(); seconds != 7 || len(unresolved) != 1 || unresolved[0].Sandbox != "sb" {
		t.Errorf("7 s are billed as %d, with %+v unresolved", seconds, unresolved)
	}
}

// One database is a backup that was taken while release 0.2 ran, and the other is as that release left it. The
// difference between the rules goes on other rows, of which billdb tells a follower.
func TestP9ARestoreFromBeforeAnUpgradeBillsTheSameSum(t *testing.T) {
	for _, closed := range []int{4, 7} {
		x := upgradeAt(t, clearedUpLate, closed, func(*billing.State) {})
		x.finish()
		if seconds, unresolved := x.outcome(); seconds != 4 || len(unresolved) > 0 || x.db.ClosedThrough != x.End {
			t.Errorf("upgraded at minute %d, 4 s are billed as %d through %v, with %+v unresolved", closed, seconds, x.db.ClosedThrough, unresolved)
		}
	}
}

func TestP9AStopWhoseLabelIsNeededAndGoneIsUnresolved(t *testing.T) {
	for events, want := range map[string]int{"a#2 310 renew; a#2 320 reap": 1, "a#2 310 wake; a#2 310 reap": 0} {
		x := upgradeAt(t, "a 0 claim lease=500 size=1; a 20 reap assumed; "+events, 4, func(*billing.State) {})
		x.forgets = true
		x.finish()
		if seconds, unresolved := x.outcome(); len(unresolved) != want || want > 0 && unresolved[0].Reason != billing.NotRetained {
			t.Errorf("with %s, %d s are billed and %+v unresolved", events, seconds, unresolved)
		}
	}
}
