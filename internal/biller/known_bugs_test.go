package biller

import (
	"database/sql"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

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

// The second cell falls silent after a reap. A save takes twice as long as the manual has the biller run on.
func TestBug5012ALostCellKeepsWhatWasReadOfItThoughSavingIsSlow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, config := withLargeState(billingtest.Parse("b 0 claim; 1/a 0 claim lease=7200 size=1; 1/a 3590 reap", time.Hour)), tempDB(t)
		h.End = minute(60)
		slow := stages{Handler: slog.DiscardHandler, save: 2 * cellPatience, over: new(atomic.Bool)}
		config.Log = slog.New(slow)
		eve, silent, cells := minute(60).Add(-25*time.Second), minute(60).Add(-3*time.Second), cellsOf(h, 1)
		slow.over.Store(true)
		m := startOnCells(t, config, []*fakeCell{inSteps(cells[0], eve, silent), inSteps(cells[1], eve, silent)}, eve)
		time.Sleep(time.Second)
		slow.over.Store(false)
		m.allow(silent)
		time.Sleep(cellPatience)
		db := testkit.Must(billdb.Open(t.Context(), config.DB))
		defer db.Close()
		var wrong error
		if saved := testkit.Must(db.Load(t.Context())).Last().Through(); saved <= minute(60).Add(-10*time.Second) {
			wrong = fmt.Errorf("the database has the sealed slices only through %v", saved)
		}
		m.stop()
		testkit.KnownBug(t, 5012, wrong)
	})
}

func TestBug2277ARecoveryKeepsTheCountsFromBeforeClosingByTenant(t *testing.T) {
	t.Parallel()
	synctest.Test(t, recoverAfterCountingInAll)
}

func recoverAfterCountingInAll(t *testing.T) {
	h, config, stall := billingtest.Parse("a 0 claim lease=1; a 57 reap", time.Minute), tempDB(t), minute(0).Add(55*time.Second)
	h.End = minute(2)
	cells := cellsOf(h, 1)
	cells[0].holdAt(stall, minute(1))
	billUntilSaved(t, config, cells, stall)
	config.ByTenant = true
	config, _ = killedAtPart(t, config, cells, 1, h.End)
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 2), h.End))
	var wrong error
	for w, err := range openDB(t, config.DB).Windows(t.Context(), minute(0), minute(1)) {
		if testkit.Check(t, err); w.Unsized != 1 {
			wrong = fmt.Errorf("it counts %d of 1 sandbox as unsized", w.Unsized)
		}
	}
	testkit.KnownBug(t, 2277, wrong)
}
