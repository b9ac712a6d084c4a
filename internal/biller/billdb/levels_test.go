package billdb

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestEachCellsHighestLevelIsKept(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		db := testkit.Must(Open(t.Context(), fresh()))
		defer func() { _ = db.Close() }()
		testkit.Must(db.Pin(t.Context(), Pin{WindowSeconds: 3600, Cells: []Cell{{Name: "a", ID: 7}, {Name: "b", ID: 8}}}))
		start := billingtest.Start
		first := &Write{Checkpoint: &core.Checkpoint{State: billing.State{AsOf: start, File: 1}}, Pages: []history.Page{history.NewPage(1, 0, history.End, nil)}}
		testkit.Check(t, testkit.Must(db.Load(t.Context())).Write(t.Context(), first))
		for _, step := range []struct{ shown, want [2]int }{
			{[2]int{0, 1}, [2]int{1, 1}}, {[2]int{1, 2}, [2]int{1, 2}}, {[2]int{3, 1}, [2]int{3, 2}}, {[2]int{2, 2}, [2]int{3, 2}},
		} {
			window := &core.Window{Start: start, End: start.Add(time.Hour), CellLevels: step.shown[:]}
			testkit.Check(t, testkit.Must(db.Load(t.Context())).Write(t.Context(), &Write{Windows: []*core.Window{window}}))
			start = window.End
			for slot, want := range step.want {
				if record, _ := db.BilledNames(t.Context(), uint64(7+slot)); record.Level != want {
					t.Errorf("after %v, cell %d has level %d, want %d", step.shown, slot, record.Level, want)
				}
			}
		}
	})
}

// Release 0.3 would misread steps with boots. It refuses a later format at its start, and commits under a name that begins with its own.
func TestFormat4IsUpgradedAndItsBillerCanThenCommitNothing(t *testing.T) {
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		dsn := fresh()
		old := testkit.Must(Open(t.Context(), dsn))
		defer func() { _ = old.Close() }()
		const commit = "UPDATE biller SET writer = '4 ABCDEFGH'"
		testkit.Must(old.sql.ExecContext(t.Context(), toFormat5(old)+"DROP VIEW IF EXISTS bill_lines; DROP VIEW IF EXISTS adjustment_lines; DROP TABLE line_pieces; DROP TABLE line_batches; DROP TABLE IF EXISTS running_billers; DROP TABLE cell_levels; DROP TABLE cell_recoveries; ALTER TABLE windows DROP COLUMN drops; ALTER TABLE windows DROP COLUMN fingerprint; ALTER TABLE parts DROP COLUMN rows_hash; UPDATE biller SET version = 4, writer = ''; "+commit))
		testkit.Check(t, testkit.Must(Open(t.Context(), dsn)).Close())
		version, err := readVersion(t.Context(), old.sql)
		_, levelErr := readLevel(t.Context(), old.sql, 0)
		if err := errors.Join(err, levelErr); err != nil || version != schemaVersion {
			t.Fatal(version, err)
		}
		if _, err := old.sql.ExecContext(t.Context(), commit); err == nil || !strings.Contains(err.Error(), "a_later_release") {
			t.Error(err)
		}
	})
}

func TestBug2251ARoleThatReadsTheBillsGoesOnAfterAnUpgrade(t *testing.T) {
	admin, dsn := billingtest.Postgres(t)
	testkit.Must(admin.Exec(t.Context(), toFormat5(openNew(t, dsn))+`CREATE ROLE "Invoices"; GRANT SELECT ON windows TO "Invoices"`))
	testkit.Check(t, testkit.Must(Open(t.Context(), dsn)).Close())
	// pg_dump reads each partition by itself (bug 4080).
	for table, want := range map[string]bool{"part_losses": true, "bill_pages": true, "passing_pages_0": true, "pages": false} {
		var reads bool
		if err := admin.QueryRow(t.Context(), "SELECT has_table_privilege('Invoices', $1, 'SELECT')", table).Scan(&reads); err != nil || reads != want {
			t.Errorf("whether it may read %s: %v, %v", table, reads, err)
		}
	}
}
