package biller

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/sqlitefile"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// slowCells seal a window every 100 ms, so that there are many commits.
func slowCells(h billingtest.History) []*fakeCell {
	cells := cellsOf(h, 1)
	for _, c := range cells {
		c.pace = 100 * time.Millisecond / time.Duration(c.sealing(billingtest.Start.Add(h.Window)))
	}
	return cells
}

func TestBillingThroughATransactionPooler(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, dsn := steady(), billingtest.PgBouncer(t)
	for _, end := range []event.Time{billingtest.Start.Add(3 * h.Window), billingtest.Start.Add(7 * h.Window), h.End} {
		testkit.Check(t, billUntil(t.Context(), Config{DB: dsn}, slowCells(h), end))
	}
	checkBills(t, dsn, h, billingtest.Start)
	var left int // by anyone, in the pooler's sessions
	for range 8 {
		conn := testkit.Must(pgx.Connect(t.Context(), dsn+"&default_query_exec_mode=exec"))
		testkit.Check(t, conn.QueryRow(t.Context(), "SELECT count(*) FROM pg_prepared_statements").Scan(&left))
		testkit.Check(t, conn.Close(t.Context()))
		if left > 0 {
			t.Fatalf("a session has %d prepared statements, whose names others will want", left)
		}
	}
}

func TestABillerWhoseFilesAreReplacedStops(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, path, backup := steady(), filepath.Join(t.TempDir(), "bills.db"), filepath.Join(t.TempDir(), "backup.db")
	testkit.Check(t, billUntil(t.Context(), Config{DB: backup}, slowCells(h), billingtest.Start.Add(h.Window)))
	var restore sync.Once
	config := Config{DB: path, OnClosed: func(_, _ event.Time) {
		restore.Do(func() {
			testkit.OK(errors.Join(os.Remove(path+"-wal"), os.Remove(path+"-shm"), os.Rename(backup, path)))
		})
	}}
	if err := billUntil(t.Context(), config, slowCells(h), h.End); !errors.Is(err, sqlitefile.ErrReplaced) {
		t.Fatalf("the biller ended with %v", err)
	}
	testkit.Check(t, billUntil(t.Context(), Config{DB: path}, cellsOf(h, 1), h.End))
	checkBills(t, path, h, billingtest.Start)
}
