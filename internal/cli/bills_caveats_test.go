package cli

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/vigil"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// billsSays returns the exit status and standard error of a run of bills.
func billsSays(t *testing.T, path, flags string) (int, string) {
	var out, errs strings.Builder
	status := Main(t.Context(), append([]string{"bills", "--db", path}, strings.Fields(flags)...), nil, &out, &errs)
	return status, errs.String()
}

func hoursFlags(from, to int) string {
	return fmt.Sprintf(" --from %v --to %v", hourOf(from), hourOf(to))
}

func TestEveryListingSaysThatItsRangeHasALossOrSomethingUnresolved(t *testing.T) {
	testkit.Slow(t)
	path, commit := hourlyDB(t)
	lossy, late := hourWith(1), hourWith(3, "a")
	lossy.Losses = []core.Loss{{Cell: "c", Loss: cell.Loss{Producer: event.Producer{Host: "h1", Epoch: 1}, Reason: "fire"}}}
	late.Unresolved = []billing.Unresolved{{For: hourOf(2), Reason: billing.NotRetained, Tenant: "a"}}
	commit(hourWith(0, "a"), lossy, hourWith(2, "a"), late, hourWith(4, "a"))
	for _, listing := range []string{"", "--json", "--windows", "--adjustments", "--unresolved", "--provisional", "--tenant a", "--after-commit 0"} {
		for hours, want := range map[[2]int][2]bool{{0, 1}: {}, {1, 2}: {true, false}, {2, 3}: {false, true}, {3, 4}: {false, true}, {4, 5}: {}, {0, 5}: {true, true}} {
			status, said := billsSays(t, path, listing+hoursFlags(hours[0], hours[1]))
			if got := [2]bool{strings.Contains(said, `host "h1": "fire"`), strings.Contains(said, "not_retained")}; status != 0 || got != want || want == [2]bool{} && said != "" {
				t.Errorf("%s for hours %v: status %d and %q", listing, hours, status, said)
			}
		}
	}
	if _, said := billsSays(t, path, "--tenant b"); !strings.Contains(said, "fire") || strings.Contains(said, "unresolved") {
		t.Errorf("for another tenant: %q", said)
	}
	rows := strings.Fields(printBills(t, 0, "--db", path, "--after-commit", "0"))
	for row, told := range map[int]bool{1: true, len(rows) - 1: false} {
		if _, said := billsSays(t, path, "--after-commit "+rows[row][strings.LastIndex(rows[row], ",")+1:]); strings.Contains(said, "fire") != told {
			t.Errorf("a follower that has row %d is told %q", row, said)
		}
	}
}

func TestBug2041ADoubtIsNamedInEveryRangeThatItSpans(t *testing.T) {
	path, commit := hourlyDB(t)
	late := hourWith(3, "a")
	late.Unresolved = []billing.Unresolved{{For: hourOf(1), Reason: billing.NotRetained, Tenant: "a"}, {For: hourOf(1), Reason: billing.Resealed}}
	commit(hourWith(0, "a"), hourWith(1, "a"), hourWith(2, "a"), late, hourWith(4, "a"))
	for hour, want := range []int{0, 2, 1, 2, 0} {
		flags := "--tenant a" + hoursFlags(hour, hour+1)
		_, said := billsSays(t, path, flags)
		listed := strings.Count(printBills(t, 0, strings.Fields("--unresolved --json --db "+path+" "+flags)...), "\n")
		if listed != want || strings.Contains(said, fmt.Sprint(want, " in all")) != (want > 0) {
			t.Errorf("hour %d lists %d entries, and says %q", hour, listed, said)
		}
	}
}

func TestBug2039EveryLaterInvoiceSaysThatALongLeaseMayBeFree(t *testing.T) {
	path, commit := hourlyDB(t)
	first := hourWith(0)
	first.Unresolved = []billing.Unresolved{{For: hourOf(0), Reason: billing.BeforeHistory, Detail: billing.DroppedLeases}, {For: hourOf(0), Reason: billing.BeforeHistory}}
	commit(first, hourWith(1, "a"))
	if _, said := billsSays(t, path, "--tenant a"+hoursFlags(1, 2)); !strings.Contains(said, "1 in all") {
		t.Errorf("it says %q", said)
	}
}

func TestBug2030AnInvoiceOfRowsThatClosedEarlyNamesTheirLoss(t *testing.T) {
	path, commit := hourlyDB(t)
	part := hourWith(1, "a")
	part.Closed = &billing.Progress{Through: hourOf(2), Held: map[string]event.Time{"b": hourOf(1)}}
	part.Losses, part.Drops = []core.Loss{{Cell: "c", Loss: cell.Loss{Reason: "fire"}}}, []core.Drop{{Cell: "c"}}
	commit(hourWith(0, "a"), part)
	if status, said := billsSays(t, path, "--tenant a"+hoursFlags(0, 2)); status != 0 || !strings.Contains(said, "fire") || !strings.Contains(said, "drops") {
		t.Errorf("status %d and %q", status, said)
	}
}

func TestBug2044EveryListingWithARangeTellsOfWindowsThatWereLeftOut(t *testing.T) {
	path, commit := hourlyDB(t)
	commit(&core.Window{Start: hourOf(0), End: hourOf(1), LeftOut: true}, hourWith(1, "a"))
	for flags, want := range map[string]int{"--provisional" + hoursFlags(0, 2): 1, "--provisional --from " + hourOf(0).String(): 0, "--from " + hourOf(0).String(): 0} {
		if status, said := billsSays(t, path, flags); status != want || !strings.Contains(said, "left out the windows") {
			t.Errorf("%s: status %d and %q", flags, status, said)
		}
	}
}

func TestACommitNumberFromTheFutureIsRefused(t *testing.T) {
	testkit.Slow(t)
	path, commit := hourlyDB(t)
	commit(hourWith(0, "a"), hourWith(1, "a"))
	for _, ahead := range []time.Duration{time.Minute, 365 * 24 * time.Hour} {
		for lastBits := range int64(32) {
			number := time.Now().Add(ahead).UnixMicro()&^31 | lastBits
			if status, said := billsSays(t, path, fmt.Sprint("--after-commit ", number)); status != 1 || !strings.Contains(said, "from the future") {
				t.Errorf("%d: status %d and %q", number, status, said)
			}
		}
	}
}

func TestExplainIsRefusedBeforeAnyWindowHasClosed(t *testing.T) {
	path, _ := hourlyDB(t)
	if status, said := billsSays(t, path, "--explain --tenant a"); status != 1 || !strings.Contains(said, "covers closed windows") {
		t.Errorf("status %d and %q", status, said)
	}
}

func TestAListingOfOpenWindowsIsWholeOrAnError(t *testing.T) {
	now := event.Time(time.Now().UnixMicro()).Window(time.Hour)
	hour := func(n int) event.Time { return now.Add(time.Duration(n) * time.Hour) }
	for name, c := range map[string]struct {
		firstOpen, drafts int
		flags             string
		status            int
		says              string
	}{
		"all open windows":          {-3, 5, "--provisional --to " + hour(99).String(), 0, ""},
		"a held watermark":          {-70, 64, "--provisional --to " + hour(0).String(), 1, "no provisional rows after " + hour(-6).String()},
		"as far as the rows go":     {-70, 64, "--provisional --to " + hour(-6).String(), 0, ""},
		"a held watermark, no --to": {-70, 64, "--provisional", 0, "no provisional rows after"},
		"a stopped biller":          {-3, 1, "--provisional --to " + hour(0).String(), 1, "no provisional rows after"},
		"the open window's stays":   {0, 1, "--explain --tenant a --from " + hour(0).String(), 1, "covers closed windows"},
	} {
		path := filepath.Join(t.TempDir(), "bills.db")
		db := testkit.Must(billdb.Open(t.Context(), path))
		testkit.Must(db.Pin(t.Context(), billdb.Pin{WindowSeconds: 3600}))
		session := testkit.Must(db.Load(t.Context()))
		testkit.Check(t, session.Write(t.Context(), &billdb.Write{
			Checkpoint: &core.Checkpoint{State: billing.State{AsOf: hour(c.firstOpen)}},
			Windows:    []*core.Window{{Start: hour(c.firstOpen - 1), End: hour(c.firstOpen)}},
		}))
		var drafts []billdb.Draft
		for n := range c.drafts {
			drafts = append(drafts, draftOf(hour(c.firstOpen+n), hourWith(0, "a").Lines))
		}
		testkit.Must(session.Drafter().Set(t.Context(), drafts))
		testkit.Check(t, db.Close())
		if status, said := billsSays(t, path, c.flags); status != c.status || !strings.Contains(said, c.says) || c.says == "" && said != "" {
			t.Errorf("%s: status %d and %q", name, status, said)
		}
	}
}

// The saved stays are from before the closed window. The biller runs for a minute more, and does not save.
func TestBug6064ExplainWaitsForASaveAsLongAsABillerRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, commit := hourlyDB(t)
		commit(hourWith(0, "a"))
		db := testkit.Must(billdb.Open(t.Context(), path))
		defer db.Close()
		running, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		biller, began := vigil.New(db, "1 "+strings.Repeat("A", 26), nil, slog.New(slog.DiscardHandler)), time.Now()
		testkit.Check(t, biller.Look(running))
		go biller.Run(running)
		status, said := billsSays(t, path, "--explain --tenant a")
		if waited := time.Since(began); status != 1 || waited.Truncate(10*time.Second) != time.Minute || !strings.Contains(said, "waiting for its next save") {
			t.Errorf("after %v: status %d and %q", waited, status, said)
		}
	})
}
