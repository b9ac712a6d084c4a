package biller

import (
	"database/sql"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// upgradedHistory must never change. It has two cells and ten-second windows, and both the present
// rules and those of format 2 bill it alike. Its sandboxes give their terms only when claimed. At
// upgradedAt some run, some sleep, some have moved to another host, and some have been reaped.
func upgradedHistory() billingtest.History {
	const length = 600
	h := billingtest.History{Cells: 2, Window: 10 * time.Second, End: billingtest.Start.Add(length * time.Second), Journals: make([]billingtest.Journal, 4)}
	for i := range h.Journals {
		h.Journals[i] = billingtest.Journal{Cell: i / 2, Producer: event.Producer{Host: fmt.Sprint("h", i), Epoch: 1}}
	}
	for second := range length {
		for n := range 60 {
			age, host := second-5*n, n%4
			e := event.Event{Type: event.Renew, Tenant: fmt.Sprint("t\x00\\", n%7), Sandbox: fmt.Sprint("sb", n), Time: billingtest.Start + event.Time(second*1e6+n)}
			terms := []event.Value{{Name: event.LeaseMS, Amount: 20_000}, {Name: event.VCPUMilli, Amount: int64(n + 1)}}
			switch story := n % 3; {
			case age < 0 || age%8 != 0 || story == 0 && age > 96 || story == 1 && age > 48 && age < 248:
				continue
			case age == 0:
				e.Type, e.Values = event.Claim, append([]event.Value{{Name: "a\x00\\0", Amount: 3}}, terms...)
			case story == 0 && age == 96:
				e.Type = event.Reap
			case story == 1 && age == 48:
				e.Type = event.Hibernate
			case story == 1 && age == 248:
				e.Type = event.Wake
			case story == 2 && age == 64:
				e.Type, e.Values, host = event.Adopt, terms, host^1
			case story == 2 && age > 64:
				host ^= 1
			}
			h.Journals[host].Events = append(h.Journals[host].Events, e)
		}
	}
	return h
}

var upgradedAt = billingtest.Start.Add(300 * time.Second)

// copyToPostgres makes the tables of format 2, and fills them from a SQLite file.
func copyToPostgres(t *testing.T, path string, to *pgx.Conn) {
	testkit.Must(to.Exec(t.Context(), string(testkit.Must(os.ReadFile("testdata/postgres-v2.sql")))))
	from := testkit.Must(sql.Open("sqlite", path))
	defer func() { _ = from.Close() }()
	for _, table := range strings.Fields("biller resumes windows sheets shards archive provisional") {
		rows := testkit.Must(from.Query("SELECT * FROM " + table))
		columns := testkit.Must(rows.Columns())
		testkit.Must(to.CopyFrom(t.Context(), pgx.Identifier{table}, columns, pgx.CopyFromFunc(func() ([]any, error) {
			if !rows.Next() {
				return nil, rows.Err()
			}
			values, targets := make([]any, len(columns)), make([]any, len(columns))
			for i := range values {
				targets[i] = &values[i]
			}
			return values, rows.Scan(targets...)
		})))
	}
}

func TestP7DatabaseOfFormat2IsUpgradedAndGoesOn(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, dsn := upgradedHistory(), tempDB(t).DB
		thaw(t, "testdata/bills-v2-two-cells.db.gz", dsn)
		var conn *pgx.Conn
		if url := fresh(); strings.HasPrefix(url, "postgres:") {
			conn = testkit.Must(pgx.Connect(t.Context(), url))
			copyToPostgres(t, dsn, conn)
			testkit.Must(conn.Exec(t.Context(), "CREATE VIEW a_users_own AS SELECT tenant, meters FROM bills"))
			dsn = url
		}
		early := h
		early.End = upgradedAt
		checkBills(t, dsn, early, billingtest.Start) // as it is

		// An event for the time before the upgrade, of a sandbox that has long been reaped.
		late := event.Event{Type: event.Renew, Tenant: "t\x00\\0", Sandbox: "sb0", Time: h.End - 1, ReportedTime: billingtest.Start.Add(time.Second)}
		h.Journals[0].Events = append(h.Journals[0].Events, late)
		var billers sync.WaitGroup
		for _, end := range []event.Time{upgradedAt.Add(h.Window), upgradedAt.Add(h.Window), h.End} {
			billers.Go(func() {
				cells := cellsOf(h, 1)
				cells[1].id = 99 // as when the database was made
				if err := billUntil(t.Context(), Config{DB: dsn}, cells, end); err != nil {
					t.Error(err)
				}
			})
		}
		billers.Wait()
		checkBills(t, dsn, h, billingtest.Start)
		if got := unresolvedIn(t, dsn); len(got) != 1 || got[0].Reason != billing.BeforeHistory || got[0].Sandbox != late.Sandbox {
			t.Errorf("unresolved: %+v", got)
		}
		db, options := openDB(t, dsn), billing.Options{Cells: 2, Window: h.Window}
		if _, err := db.Explain(t.Context(), options, late.Tenant, billingtest.Start, h.End); !errors.Is(err, billdb.ErrNoHistory) {
			t.Errorf("explaining the time before the upgrade: %v", err)
		}
		var left int64
		for row := range db.TenantRows(t.Context(), late.Tenant, upgradedAt, h.End) {
			left += row.VCPUMilliUS.Int64()
		}
		for _, stay := range testkit.Must(db.Explain(t.Context(), options, late.Tenant, upgradedAt, h.End)) {
			left -= stay.Sized[0].Big().Int64()
		}
		if left != 0 {
			t.Errorf("the stays leave %d unexplained", left)
		}
		if conn != nil {
			testkit.Must(conn.Exec(t.Context(), "SELECT meters::jsonb FROM a_users_own"))
		}
	})
}
