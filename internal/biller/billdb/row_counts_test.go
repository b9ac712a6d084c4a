package billdb

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestEveryTableThatARestoreNeedsIsCounted(t *testing.T) {
	db := openNew(t, filepath.Join(t.TempDir(), "bills.db"))
	known := append([]string{"biller", "biller_trace", "drafts", "row_counts", "subtotals"}, allCounted...)
	for _, table := range testkit.Must(all(t.Context(), db.sql, "SELECT name FROM sqlite_schema WHERE type = 'table'", nil, scanOne[string])) {
		if !slices.Contains(known, table) {
			t.Errorf("%s is not", table)
		}
	}
}

func TestBug2272ARestoreWithoutBothTablesOfLinesIsRefused(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		dsn := fresh()
		db := openNew(t, dsn)
		session := load(t, db)
		session.writesText = true
		testkit.Check(t, session.Write(t.Context(), hour(0, rowsWithLines(2)...)))
		testkit.Must(db.sql.Exec("DELETE FROM line_pieces; DELETE FROM line_batches"))
		if err := db.Check(t.Context()); !errors.Is(err, billing.ErrBadState) {
			t.Errorf("a reader gets %v", err)
		}
		testkit.Must(db.sql.Exec(toFormat5(db)))
		if _, err := Open(t.Context(), dsn); !errors.Is(err, billing.ErrBadState) {
			t.Errorf("an upgrade gives %v", err)
		}
	})
}
