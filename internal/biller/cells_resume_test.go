package biller

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// leaseInSecond is a history whose second cell has only one sandbox.
func leaseInSecond(more string) billingtest.History {
	h := script("1/a 10 claim lease=900 size=1" + more)
	h.Journals = slices.DeleteFunc(h.Journals, func(j billingtest.Journal) bool { return j.Cell == 1 && j.Host == "ticker" })
	return h
}

// withSecondDropped returns a database that has dropped that cell by minute 2, and is closed through minute 5 or 6.
func withSecondDropped(t *testing.T) Config {
	config, cells := tempDB(t), cellsOf(leaseInSecond(""), 1)
	billWhile(t, Config{DB: config.DB, DropCells: []string{second}}, []*fakeCell{stalledAt(cells[0], minute(2)), cells[1]}, hasDropped)
	testkit.Check(t, billUntil(t.Context(), config, cut(cellsOf(leaseInSecond(""), 2)[:1], minute(6)), minute(5)))
	return config
}

func TestBug2274AResumedCellsHostAdjustsWhatItsLeaseWasCharged(t *testing.T) {
	t.Parallel()
	for returned, refusal := range map[string]string{"; 1/a 70 reap at=400": "", "; 1/a 70 reap at=290": "since it was dropped"} {
		config, h := withSecondDropped(t), leaseInSecond(returned)
		cells := cellsOf(h, 3)
		if refusal == "" { // bug 2276
			if err := billUntil(t.Context(), config, cells, h.End); err == nil || !strings.Contains(err.Error(), "--resume-cell") {
				t.Fatalf("without the flag: %v", err)
			}
		}
		config.ResumeCells, cells[1].watermark = []string{second}, minute(6)
		switch err := billUntil(t.Context(), config, cells, h.End); {
		case refusal == "":
			testkit.Check(t, err)
			checkBills(t, config.DB, h, billingtest.Start)
		case err == nil || !strings.Contains(err.Error(), refusal):
			t.Errorf("an event in a closed window gives %v", err)
		}
	}
}

func TestBug2280ACellIsNotResumedPastALossOrDeletedEvents(t *testing.T) {
	t.Parallel()
	lossIn := func(window int) func(*fakeCell) {
		return func(c *fakeCell) {
			page := &c.pages[c.sealing(minute(window+1))-1]
			loss := cell.Loss{From: minute(window), To: minute(window) + 1}
			page.Sealed = append(page.Sealed, cell.Manifest{Start: minute(window), End: minute(window + 1), Sealed: true, Losses: []cell.Loss{loss}})
		}
	}
	expiredWith := func(h cell.Host) func(*fakeCell) {
		return func(c *fakeCell) { // it retains only what follows a watermark of minute 4
			last := &c.pages[len(c.pages)-1]
			idle := reader.Page{Cursor: last.Cursor, Watermark: last.Watermark}
			idle.Cursor.Index++
			last.Watermark, c.dropped, c.hosts = minute(4), last.Cursor.Index, []cell.Host{h}
			c.pages = append(c.pages, idle)
		}
	}
	for name, test := range map[string]struct {
		since   func(*fakeCell)
		refusal string
	}{
		"a loss in a closed window":   {lossIn(3), "since it was dropped"},
		"a loss in an open window":    {lossIn(7), ""},
		"deleted events":              {expiredWith(cell.Host{State: cell.StateRetired, LandedSeq: 1, Bound: minute(3)}), "retention"},
		"a deleted loss":              {expiredWith(cell.Host{State: cell.StateLost, Bound: minute(3)}), "retention"},
		"a host that sent nothing":    {expiredWith(cell.Host{State: cell.StateRetired, Bound: minute(3)}), ""},
		"a host from before the drop": {expiredWith(cell.Host{State: cell.StateLost, LandedSeq: 1, Bound: minute(0)}), ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, h := withSecondDropped(t), leaseInSecond("")
			cells := cellsOf(h, 3)
			test.since(cells[1])
			config.ResumeCells, cells[1].watermark = []string{second}, minute(6)
			if err := billUntil(t.Context(), config, cells, h.End); test.refusal == "" {
				testkit.Check(t, err)
			} else if err == nil || !strings.Contains(err.Error(), test.refusal) || !strings.Contains(err.Error(), "nothing was changed") {
				t.Errorf("it gives %v", err)
			}
		})
	}
}

// lateToRead is a cell that says who it is, and is then away for a while.
type lateToRead late

func (c lateToRead) each(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	select {
	case <-c.back:
		return c.source.each(ctx, options, visit)
	case <-time.After(cmp.Or(options.GiveUp, time.Hour)):
		return errAwaited
	}
}

func TestBug2281ARestoreWaitsForAResumedCellThatIsSlowToAnswer(t *testing.T) {
	t.Parallel()
	for _, saysWhoItIs := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			config, cells, back := withSecondDropped(t), cellsOf(leaseInSecond("; 1/a 70 reap at=400"), 3), make(chan struct{})
			time.AfterFunc(2*cellPatience, func() { close(back) })
			ctx, stop := context.WithTimeout(t.Context(), 4*cellPatience)
			defer stop()
			var slow source = late{cells[1], back}
			if saysWhoItIs {
				slow = lateToRead{cells[1], back}
			}
			var said member
			config.Log = slog.New(slog.NewTextHandler(&said, nil))
			err := run(ctx, config, []source{cells[0], slow})
			if closed := testkit.Must(openDB(t, config.DB).ClosedThrough(t.Context())); closed > minute(6) {
				t.Errorf("with %T, the window of the reap has closed without it", slow)
			}
			if !strings.Contains(err.Error(), "--resume-cell") || !said.hasLogged("dropped="+second) {
				t.Errorf("with %T it gives %v, and %s", slow, err, said.story())
			}
		})
	}
}
