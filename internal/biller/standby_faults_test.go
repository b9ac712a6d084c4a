package biller

import (
	"database/sql"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestBug905AStandbyNamesAScratchDirectoryThatFails(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config := shortLives(), tempDB(t)
	config.deference = time.Hour
	leader := startMember(t, config, h, minute(3))
	leader.await(t, minute(3))
	config.Memory, config.ScratchDir = 1<<16, t.TempDir()
	standby := startMember(t, config, h, minute(0))
	testkit.Eventually(t, "a standby", standby.standsBy.Load)
	leader.allow(minute(12))
	standby.await(t, minute(12))
	archivedBytes(t, config.DB, minute(12)) // so that the standby has nothing to bill once it has loaded again
	testkit.Check(t, os.Remove(config.ScratchDir))
	standby.allow(minute(12))
	testkit.Eventually(t, "the standby to start again", func() bool { return standby.hasLogged("resuming") })
	if standby.stop(); !standby.hasLogged(config.ScratchDir) {
		t.Error("the standby has not logged why it started again")
	}
	if !standby.hasLogged(`level=WARN msg="resuming from the last checkpoint"`) {
		t.Error("the standby has given no warning")
	}
}

// The standby knows of windows that it has yet to read. By the time that it reads them, the cell has been recovered
// without its last events.
func TestP7AStandbyComparesARecoveredCellWithTheLeadersWindows(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config := shortLives(), tempDB(t)
	config.deference = time.Hour
	billUntilSaved(t, config, []*fakeCell{stalledAt(cellsOf(h, 1)[0], minute(3))}, minute(3))
	unsaved := config
	unsaved.neverSaves = true
	leader := startMember(t, unsaved, h, minute(4))
	leader.await(t, minute(4))

	lacking := shortLives()
	lacking.Journals[0].Events = slices.DeleteFunc(lacking.Journals[0].Events, func(e event.Event) bool { return e.Time >= minute(7) })
	standby := startOnCells(t, config, cellsOf(lacking, 2), event.Unset)
	testkit.Eventually(t, "a standby", standby.standsBy.Load)
	leader.allow(minute(8))
	standby.await(t, minute(8))
	leader.stop()
	standby.allow(h.End)
	standby.await(t, h.End)
	if got := unresolvedIn(t, config.DB); len(got) != 1 || got[0].Reason != billing.Resealed || got[0].For != minute(7) {
		t.Errorf("unresolved: %+v", got)
	}
}

// laggingCopy copies a PostgreSQL database's tables, and returns a function that puts the copy in their place.
func laggingCopy(t *testing.T, dsn string) (failOver func()) {
	const eachTable = `DO $$ DECLARE t text; BEGIN LOCK TABLE biller, drafts IN EXCLUSIVE MODE; CREATE SCHEMA IF NOT EXISTS lagging;
		FOR t IN SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename <> 'running_billers' LOOP EXECUTE format(`
	pool := testkit.Must(sql.Open("pgx", dsn))
	t.Cleanup(func() { _ = pool.Close() })
	onEachTable := func(statement string) {
		testkit.Must(pool.Exec(eachTable + "'" + statement + "', t); END LOOP; END $$"))
	}
	onEachTable("CREATE TABLE lagging.%1$I AS TABLE %1$I")
	return func() { onEachTable("DELETE FROM %1$I; INSERT INTO %1$I TABLE lagging.%1$I") }
}

// A failover loses commits that the standby has seen, and the leader dies with it.
func TestP7AStandbyClosesAgainTheWindowsThatAFailoverHasLost(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	_, dsn := billingtest.Postgres(t)
	h, config := shortLives(), Config{DB: dsn, deference: time.Hour}
	leader, standby := leaderAndStandby(t, config, h)
	failOver := laggingCopy(t, dsn)
	leader.allow(minute(15))
	standby.allow(minute(15))
	standby.await(t, minute(15))
	failOver()
	leader.stop()
	standby.allow(h.End)
	standby.await(t, h.End)
	checkBills(t, dsn, h, billingtest.Start)
}

func TestP7AStandbyTakesOverFromALeaderThatHasForgottenItsHistory(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, config := churn(30), Config{DB: fresh(), History: 2 * time.Minute, deference: time.Hour}
		leader, standby := leaderAndStandby(t, config, h)
		db := openDB(t, config.DB)
		testkit.Eventually(t, "a horizon", func() bool {
			return testkit.Must(db.Load(t.Context())).Saved().Checkpoint.Forgetting.Horizon >= minute(9)
		})
		for n := 13; n <= 15; n++ {
			leader.allow(minute(n))
			archivedBytes(t, config.DB, minute(n))
		}
		leader.stop()
		standby.allow(minute(18))
		archivedBytes(t, config.DB, minute(18))
		standby.stop()
		testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1), h.End))
		checkBills(t, config.DB, h, billingtest.Start)
	})
}

// A biller on a busy machine can fail to renew its entry for a while, then begin a commit, and only then freeze.
func TestBug1020AStandbyEndsAFrozenCommitThatBeganJustBeforeTheTakeover(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	_, dsn := billingtest.Postgres(t)
	h, config := shortLives(), Config{DB: dsn, deference: time.Hour, patience: time.Hour}
	testkit.Check(t, billUntil(t.Context(), config, cut(cellsOf(h, 1), minute(5)), minute(3)))
	db := testkit.Must(billdb.Open(t.Context(), dsn))
	defer db.Close()
	frozen := testkit.Must(db.Load(t.Context()))
	testkit.Check(t, frozen.Touch(t.Context()))
	renew := func() { testkit.Check(t, db.Roster().Renew(t.Context(), frozen.Name(), nil)) }
	renew()
	standby := startMember(t, config, h, h.End)
	testkit.Eventually(t, "a standby", func() bool { renew(); return standby.standsBy.Load() })

	pool := testkit.Must(sql.Open("pgx", dsn))
	defer pool.Close()
	tx := testkit.Must(pool.Begin())
	defer func() { _ = tx.Rollback() }()
	testkit.Must(tx.Exec("UPDATE biller SET commit_number = commit_number + 1"))
	testkit.Must(pool.Exec("UPDATE running_billers SET renewed_at = now() - interval '2s' WHERE name = $1", frozen.Name()))
	standby.await(t, h.End)
	checkBills(t, dsn, h, billingtest.Start)
}

// A standby that froze in such a write would hold SQLite's one lock.
func TestBug5136AStandbyStoresDropsAndLossesOnlyOnceItTakesOver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, config := shortLivesFor(3), tempDB(t)
		db := testkit.Must(billdb.Open(t.Context(), config.DB))
		defer db.Close()
		stored := func() int {
			time.Sleep(2 * time.Second) // in the bubble, so all that can happen by then has
			return len(testkit.Must(db.DropsSince(t.Context(), minute(0)))) + len(testkit.Must(db.LostHosts(t.Context())))
		}
		leader := startMember(t, config, h, minute(1))
		stored()
		ahead := stalledAt(cellsOf(h, 1)[0], minute(1))
		last := ahead.pages[len(ahead.pages)-1]
		last.Cursor.Index++
		ahead.pages = append(ahead.pages, reader.Page{Cursor: last.Cursor, Level: last.Level, Watermark: last.Watermark, Notices: []cell.Notice{
			{Drop: &cell.Drop{To: minute(2)}}, {Kind: cell.NoticeLost, Loss: &cell.Loss{To: minute(2)}},
		}})
		standby := startOnCells(t, config, []*fakeCell{ahead}, h.End)
		if n := stored(); n != 0 || !standby.standsBy.Load() {
			t.Errorf("%d are stored by a standby that %s", n, standby.story())
		}
		if leader.stop(); stored() != 2 {
			t.Errorf("they are not stored by a standby that %s", standby.story())
		}
	})
}
