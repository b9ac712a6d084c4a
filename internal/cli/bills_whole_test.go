package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func nthHour(n int) event.Time { return billingtest.Start.Add(time.Duration(n) * time.Hour) }

// closeHours commits so many windows to a new database, and leaves the first of them out. The rest each
// have a row, an adjustment and an unresolved entry with no tenant.
func closeHours(t *testing.T, dsn string, first billing.State, leftOut, hours int) {
	db := testkit.Must(billdb.Open(t.Context(), dsn))
	defer func() { _ = db.Close() }()
	testkit.Must(db.Pin(t.Context(), billdb.Pin{WindowSeconds: 3600}))
	first.AsOf = nthHour(0)
	write, line := billdb.Write{Checkpoint: &core.Checkpoint{State: first}}, billing.Line{Tenant: "t"}
	for n := range hours {
		write.Windows = append(write.Windows, &core.Window{Start: nthHour(n), End: nthHour(n + 1), LeftOut: n < leftOut, Bill: billing.Bill{
			Lines: []billing.Line{line}, Adjustments: billing.NewAdjustments(billing.Adjustment{For: nthHour(n - 1), Line: line}),
			Unresolved: []billing.Unresolved{{For: nthHour(n - 1), Reason: billing.BeforeHistory}},
		}})
	}
	testkit.Check(t, testkit.Must(db.Load(t.Context())).Write(t.Context(), &write))
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// The database loses its last windows once the first batch has been read.
func TestBillsFailsIfTheDatabaseGoesBackWhileItPrints(t *testing.T) {
	t.Parallel()
	const hours, kept = 5000, 4500
	admin, url := billingtest.Postgres(t)
	for i, flags := range []string{"", "--tenant t", "--after-commit 0", "--windows", "--adjustments", "--unresolved"} {
		testkit.Must(admin.Exec(t.Context(), fmt.Sprintf("CREATE SCHEMA s%d; SET search_path = s%[1]d", i)))
		dsn := fmt.Sprint(url, "&search_path=s", i)
		closeHours(t, dsn, billing.State{}, 0, hours)
		failover := sync.OnceFunc(func() {
			for _, table := range []string{"windows", "sheets", "adjustment_sheets", "unresolved"} {
				testkit.Must(admin.Exec(t.Context(), fmt.Sprintf("DELETE FROM %s WHERE window_start >= %d", table, int64(nthHour(kept)))))
			}
			testkit.Must(admin.Exec(t.Context(), "UPDATE biller SET closed_through = $1, commit_number = commit_number - 1", int64(nthHour(kept))))
		})
		var errs strings.Builder
		out := writerFunc(func(p []byte) (int, error) { failover(); return len(p), nil })
		args := append([]string{"bills", "--json", "--db", dsn, "--to", nthHour(hours).String()}, strings.Fields(flags)...)
		if status := Main(t.Context(), args, nil, out, &errs); status != 1 || !strings.Contains(errs.String(), "gone back") {
			t.Errorf("bills %s exits %d: %s", flags, status, &errs)
		}
	}
}

func TestBillsRefusesARangeWithWindowsThatWereLeftOut(t *testing.T) {
	for _, c := range []struct {
		state             billing.State
		leftOut, from, to int
		status            int
	}{
		{leftOut: 2, from: 1, to: 4, status: 1},
		{leftOut: 2, from: -5, to: 2, status: 1},
		{leftOut: 4, from: 1, to: 3, status: 1},
		{leftOut: 2, from: 2, to: 4},
		{from: -5, to: 4}, // the cells had nothing before
		{state: billing.State{Truncated: true}, from: -5, to: 4, status: 1},
	} {
		path := filepath.Join(t.TempDir(), "bills.db")
		closeHours(t, path, c.state, c.leftOut, 4)
		got := printBills(t, c.status, "--db", path, "--from", nthHour(c.from).String(), "--to", nthHour(c.to).String())
		if strings.Contains(got, "left out") != (c.status == 1) {
			t.Errorf("%+v: %s", c, got)
		}
	}
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		dsn := fresh()
		billingtest.Thaw(t, frozenBills+"bills-v3-from-v2", dsn)
		printBills(t, 0, "--db", dsn, "--from", nthHour(-1).String(), "--to", nthHour(0).Add(time.Minute).String())
	})
}

func TestBillsWithNoFromRefusesWindowsThatWereLeftOut(t *testing.T) {
	for leftOut, status := range []int{0, 1} {
		path := filepath.Join(t.TempDir(), "bills.db")
		closeHours(t, path, billing.State{}, leftOut, 4)
		if got := printBills(t, status, "--db", path, "--to", nthHour(4).String()); strings.Contains(got, "left out") != (status == 1) {
			t.Errorf("with %d left out: %s", leftOut, got)
		}
	}
}

func TestAnUnresolvedEntryWithNoTenantIsPrintedForEveryTenant(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bills.db")
	closeHours(t, path, billing.State{}, 0, 1)
	if got := printBills(t, 0, "--db", path, "--unresolved", "--tenant", "t"); !strings.Contains(got, "before_history") {
		t.Error(got)
	}
}

func TestAFollowerIsGivenEveryRowOfADatabaseThatIsNotYetUpgraded(t *testing.T) {
	for _, name := range []string{"bills-v2", "bills-v3-from-v2"} {
		path := filepath.Join(t.TempDir(), "bills.db")
		billingtest.Thaw(t, frozenBills+name, path)
		if all, followed := printBills(t, 0, "--db", path), printBills(t, 0, "--db", path, "--after-commit", "0"); strings.Count(followed, "\n") != strings.Count(all, "\n") {
			t.Errorf("%s has\n%sand a follower is given\n%s", name, all, followed)
		}
	}
}

func TestBillsRefusesARangeThatEndsBeforeItBegins(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bills.db")
	closeHours(t, path, billing.State{}, 0, 4)
	if got := printBills(t, 2, "--db", path, "--from", nthHour(3).String(), "--to", nthHour(1).String()); !strings.Contains(got, "--to is before --from") {
		t.Error(got)
	}
}
