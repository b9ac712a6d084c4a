package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func hourOf(n int) event.Time { return event.Time(1_799_020_800_000_000 + n*3600e6) }

func hourWith(n int, tenants ...string) *core.Window {
	w := &core.Window{Start: hourOf(n), End: hourOf(n + 1)}
	for _, tenant := range tenants {
		w.Lines = append(w.Lines, billing.Line{Tenant: tenant, Usage: billing.Usage{Events: 1}})
	}
	return w
}

// hourlyDB returns a new database, and a function that commits windows to it. The first two are due.
func hourlyDB(t *testing.T) (path string, commit func(...*core.Window)) {
	path = filepath.Join(t.TempDir(), "bills.db")
	db := testkit.Must(billdb.Open(t.Context(), path))
	t.Cleanup(func() { _ = db.Close() })
	testkit.Must(db.Pin(t.Context(), billdb.Pin{WindowSeconds: 3600}))
	session := testkit.Must(db.Load(t.Context()))
	testkit.Check(t, session.CloseByTenant(t.Context()))
	testkit.Check(t, session.Write(t.Context(), &billdb.Write{Checkpoint: &core.Checkpoint{State: billing.State{AsOf: hourOf(0)}}}))
	return path, func(windows ...*core.Window) {
		testkit.Check(t, session.Write(t.Context(), &billdb.Write{Windows: windows, Due: hourOf(2)}))
	}
}

func TestP7AFollowerThatTakesAPeriodAtATimeMissesNoRow(t *testing.T) {
	path, commit := hourlyDB(t)
	commit(hourWith(0, "a"), hourWith(1, "a"), hourWith(2, "a"))
	for _, flags := range [][]string{{"--db", path}, {"--db", path, "--tenant", "a"}} {
		highest := "0"
		for n := range 3 {
			rows := strings.Fields(printBills(t, 0, append(flags, "--after-commit", highest, "--to", hourOf(n+1).String())...))[1:]
			if len(rows) != 1 || !strings.HasPrefix(rows[0], hourOf(n).String()) {
				t.Fatalf("after commit %s, hour %d has %v", highest, n, rows)
			}
			highest = rows[0][strings.LastIndex(rows[0], ",")+1:]
		}
	}
}

func TestP10APeriodThatWouldMakeAFollowerMissAnEarlyRowIsRefused(t *testing.T) {
	path, commit := hourlyDB(t)
	for n := range 2 {
		part := hourWith(n, "free")
		part.Closed = &billing.Progress{Through: part.End, Held: map[string]event.Time{"held": hourOf(0)}}
		commit(part)
	}
	commit(hourWith(0, "held"))
	period := []string{"--db", path, "--after-commit", "0", "--to", hourOf(1).String()}
	if out := printBills(t, 1, period...); !strings.Contains(out, "leave out either --to or --after-commit") {
		t.Error(out)
	}
	if rows := strings.Fields(printBills(t, 0, append(period, "--tenant", "held")...)); len(rows) != 2 {
		t.Error(rows)
	}
}

func TestP7AFollowerThatIsAheadOfTheDatabaseWaits(t *testing.T) {
	path, commit := hourlyDB(t)
	commit(hourWith(0, "a"))
	lost := []string{"--db", path, "--after-commit", "100"}
	if out := printBills(t, 0, lost...); !strings.Contains(out, "no rows yet") {
		t.Error(out)
	}
	printBills(t, 1, append(lost, "--to", hourOf(1).String())...)
	commit(hourWith(1, "a"))
	if out := printBills(t, 0, lost...); strings.Contains(out, "no rows yet") {
		t.Error(out)
	}
}

func TestP7AFollowerThatStartsAgainIsToldWhichWindowsWereLeftOut(t *testing.T) {
	path, commit := hourlyDB(t)
	first := hourWith(0)
	first.LeftOut = true
	commit(first)
	if out := printBills(t, 0, "--db", path, "--after-commit", "1"); !strings.Contains(out, "no rows yet") {
		t.Errorf("before it is known which windows are left out: %s", out)
	}
	commit(hourWith(1, "a"))
	if out := printBills(t, 1, "--db", path, "--after-commit", "1"); !strings.Contains(out, fmt.Sprintf("only for the windows from %v on", hourOf(1))) {
		t.Error(out)
	}
}
