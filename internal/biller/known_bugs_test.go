package biller

import (
	"database/sql"
	"fmt"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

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
