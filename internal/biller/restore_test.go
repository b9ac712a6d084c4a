package biller

import (
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// fillEveryTable bills late events with dimensions by tenant, through a loss and a recovery.
func fillEveryTable(t *testing.T, dsn string) {
	h := script("a 0 claim lease=900 size=1; a 10 reap at=70; a 75 claim size=2; a 80 hibernate at=130; a 190 wake; a 250 renew")
	h.Journals[0].Events[2].Dimensions = []event.Label{{Name: "plan", Text: "free"}}
	for life := range uint64(2) {
		c, frontier := cellsOf(h, 1+life)[0], minute(5+int(life))
		for i := range c.pages {
			c.pages[i].Level = 2
		}
		sealing := c.sealing(minute(3))
		stalled := &fakeCell{pages: c.pages[sealing:]}
		stalled.holdAt(c.pages[sealing-1].Watermark, frontier)
		c.pages = append(c.pages[:sealing:sealing], stalled.pages...)
		c.pages[len(c.pages)-1].Early.Losses = []cell.Loss{{From: minute(3), To: minute(4)}}
		billWhile(t, Config{DB: dsn, ByTenant: true, From: minute(1)}, []*fakeCell{c}, func(db *billdb.DB) bool {
			return testkit.Must(db.Closed(t.Context())).Tenants.Through == frontier
		})
	}
}

func TestBug2040ARestoreThatLacksAnyOneRowIsRefused(t *testing.T) {
	t.Parallel()
	t.Run("sqlite", func(t *testing.T) {
		dsn := tempDB(t).DB
		raw := testkit.Must(sql.Open("sqlite", dsn))
		defer raw.Close()
		loseEachRow(t, dsn, "rowid", "line_pieces", func(statements string) { testkit.Must(raw.Exec(statements)) })
	})
	t.Run("postgres", func(t *testing.T) {
		admin, dsn := billingtest.Postgres(t)
		loseEachRow(t, dsn, "ctid", "bill_pages", func(statements string) { testkit.Must(admin.Exec(t.Context(), statements)) })
	})
}

func TestBug2288ARestoreWithLaterProgressOfItsTenantsIsRefused(t *testing.T) {
	t.Parallel()
	dsn := tempDB(t).DB
	fillEveryTable(t, dsn)
	raw := testkit.Must(sql.Open("sqlite", dsn))
	defer raw.Close()
	testkit.Must(raw.Exec("UPDATE closed_tenants SET closed_through = closed_through + 60000000 WHERE tenant = ''"))
	if _, err := openDB(t, dsn).Load(t.Context()); !errors.Is(err, billing.ErrBadState) {
		t.Errorf("a biller gets %v", err)
	}
}

func loseEachRow(t *testing.T, dsn, rowID, lines string, exec func(string)) {
	const tables = `windows tenants sheets adjustment_sheets unresolved line_batches closed_tenants parts part_losses
		cell_levels checkpoints pages page_streams resumes names part_names earlier_names run_hosts cell_recoveries row_counts`
	fillEveryTable(t, dsn)
	db := openDB(t, dsn)
	for table := range strings.FieldsSeq(tables + " " + lines) {
		testkit.Must(db.Load(t.Context()))
		one := fmt.Sprintf("FROM %s WHERE %s = (SELECT min(%[2]s) FROM %[1]s);", table, rowID)
		exec("CREATE TABLE lost AS SELECT * " + one + "DELETE " + one)
		if _, err := db.Load(t.Context()); !errors.Is(err, billing.ErrBadState) {
			t.Errorf("without a row of %s, a biller gets %v", table, err)
		}
		if _, err := db.BilledNames(t.Context(), 100); !errors.Is(err, billing.ErrBadState) {
			t.Errorf("without a row of %s, a recovery gets %v", table, err)
		}
		exec("INSERT INTO " + table + " SELECT * FROM lost; DROP TABLE lost")
	}
}

func TestBug2273ADatabaseThatAnEarlierReleaseBeganAfterRetentionGetsItsDoubts(t *testing.T) {
	t.Parallel()
	for _, level := range []int{1, 2} {
		h, config := script("a 320 wake size=1 memory_mib=1; a 330 reap"), tempDB(t)
		config.From = minute(2)
		cells := func() []*fakeCell {
			cells := truncated(h)
			for i := range cells[0].pages {
				cells[0].pages[i].Level = level
			}
			return cells
		}
		testkit.Check(t, billUntil(t.Context(), config, cut(cells(), minute(5)), minute(3)))
		db := testkit.Must(billdb.Open(t.Context(), config.DB))
		session := testkit.Must(db.Load(t.Context()))
		released := session.Base()
		released.SetsDropped, released.Disputes = false, nil
		testkit.Check(t, errors.Join(session.Write(t.Context(), &billdb.Write{Checkpoint: released}), db.Close()))
		raw := testkit.Must(sql.Open("sqlite", config.DB))
		testkit.Must(raw.Exec(billingtest.ToFormat5 + "DELETE FROM unresolved; UPDATE windows SET unresolved = 0"))
		testkit.Check(t, raw.Close())

		testkit.Check(t, billUntil(t.Context(), config, cells(), h.End))
		listed := slices.ContainsFunc(unresolvedIn(t, config.DB), func(u billdb.Unresolved) bool { return u.Reason == billing.UnknownSize })
		last := testkit.Must(openDB(t, config.DB).Doubts(t.Context(), "another", h.End.Add(-time.Minute), h.End))
		if listed != (level == 2) || last.Unresolved != 1 {
			t.Errorf("at level %d, whether the sandbox is listed: %v; the last invoice has %+v", level, listed, last)
		}
	}
}
