package biller

import (
	"database/sql"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestBug2260AReapInARowThatClosedEarlyOutlivesARecovery(t *testing.T) {
	t.Parallel()
	history := func(events string) billingtest.History {
		h := billingtest.Parse(events, time.Minute)
		h.End = minute(2)
		return h
	}
	config, c, stall := tempDB(t), cellsOf(history("a 0 claim; a 57 reap"), 1)[0], minute(0).Add(55*time.Second)
	early := &cell.Early{Frontier: minute(1), HeldTenants: map[string]event.Time{"held": stall}}
	for i, page := range c.pages {
		for _, m := range page.Sealed {
			early.Add(m.Tally)
		}
		c.pages[i].Watermark, c.pages[i].Sealed = min(page.Watermark, stall), nil
	}
	c.pages = append(c.pages, reader.Page{Cursor: c.pages[len(c.pages)-1].Cursor, Watermark: stall, Early: early})
	config.ByTenant = true
	billWhile(t, config, []*fakeCell{c}, func(db *billdb.DB) bool { return testkit.Must(db.Closed(t.Context())).Tenants.Through == minute(1) })

	testkit.Check(t, billUntil(t.Context(), config, cellsOf(history("a 0 claim"), 2), minute(2)))
	var wrong error
	for row, err := range openDB(t, config.DB).Rows(t.Context(), minute(1), minute(2)) {
		testkit.Check(t, err)
		wrong = fmt.Errorf("the window after the reap charges %v µs", row.RunningUS)
	}
	testkit.KnownBug(t, 2260, wrong)
}

func TestBug2261ACopyOfADatabaseOnAnotherServerHasAPositionOfItsOwn(t *testing.T) {
	t.Parallel()
	var owners []string
	for range 2 {
		_, dsn := billingtest.Postgres(t)
		owners = append(owners, testkit.Must(openDB(t, mustExist(t, dsn)).Owner(t.Context(), billdb.Pin{Reader: "copied"})))
	}
	var wrong error
	if len(slices.Compact(owners)) == 1 {
		wrong = fmt.Errorf("both register as %s", owners[0])
	}
	testkit.KnownBug(t, 2261, wrong)
}

func TestBug2262AStandbyTakesOverFromABillerThatFrozeInACommitToSQLite(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	dsn := tempDB(t).DB
	db, frozen := testkit.Must(billdb.Open(t.Context(), dsn)), testkit.Must(sql.Open("sqlite", dsn))
	defer db.Close()
	defer frozen.Close()
	standby, commit := testkit.Must(db.Load(t.Context())), testkit.Must(frozen.Begin())
	defer func() { _ = commit.Rollback() }()
	testkit.Must(commit.Exec("UPDATE biller SET commit_number = commit_number + 1"))
	testkit.Check(t, db.EndFrozenCommit(t.Context(), 0))
	err := standby.Touch(t.Context())
	if err != nil && !dbconn.Interrupted(err) {
		t.Fatal(err)
	}
	testkit.KnownBug(t, 2262, err)
}
