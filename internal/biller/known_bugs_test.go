package biller

import (
	"database/sql"
	"fmt"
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

func TestBug5012AKillLosesNothingOfASilentCellThoughSavingIsSlow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		x := newSilence(t, 2*cellPatience)
		var wrong error
		if billed := x.loseCell(x.kill()); billed != 3590*time.Second {
			wrong = fmt.Errorf("the sandbox is billed %v", billed)
		}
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
