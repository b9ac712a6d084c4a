package biller

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// charger follows the bills as docs/billing/consuming.md says, and charges each key once.
type charger struct {
	highest  int64
	charged  map[rowKey]int64 // microseconds
	refusals int
}

// follow fails the test unless the charger has then charged what the database bills.
func (c *charger) follow(t *testing.T, dsn string) {
	t.Helper()
	testkit.Check(t, c.poll(t, dsn))
}

// poll charges the new rows, and returns an error if the charger then differs from the bills.
func (c *charger) poll(t *testing.T, dsn string) error {
	t.Helper()
	db := openDB(t, dsn)
	defer func() { _ = db.Close() }()
	if c.highest == 0 {
		c.charged = map[rowKey]int64{}
	}
	for row, err := range db.RowsAfter(t.Context(), c.highest, "", 0, 0) {
		if _, lost := errors.AsType[*billdb.LostRowsError](err); lost {
			c.highest, c.refusals = 0, c.refusals+1
			return c.poll(t, dsn)
		} else if errors.Is(err, billdb.ErrBehind) {
			return err
		}
		testkit.Check(t, err)
		if _, known := c.charged[rowKey{row.Start, row.Tenant}]; !known {
			c.charged[rowKey{row.Start, row.Tenant}] = row.RunningUS.Int64()
		}
		c.highest = max(c.highest, row.Commit)
	}
	billed := map[rowKey]int64{}
	for row, err := range db.Rows(t.Context(), 0, 0) {
		testkit.Check(t, err)
		billed[rowKey{row.Start, row.Tenant}] = row.RunningUS.Int64()
	}
	if !maps.Equal(c.charged, billed) {
		return fmt.Errorf("the follower has charged\n%v\nand the bills are\n%v", c.charged, billed)
	}
	return nil
}

// billAt bills a history's cells, in some life, up to a time. Their clocks and watermarks say now.
func billAt(t *testing.T, config Config, h billingtest.History, life uint64, end, now event.Time) {
	t.Helper()
	cells := cellsOf(h, life)
	for _, c := range cells {
		c.clock, c.watermark, c.pages = now, now, c.pages[:c.sealing(end)]
	}
	testkit.Check(t, billUntil(t.Context(), config, cells, end))
}

// twoLives has a sandbox's events moved into a later window in a cell's first life, and in their own in its second.
func twoLives() (first, second billingtest.History) {
	story := func(sandbox string) billingtest.History {
		h := steady()
		j := billingtest.Parse(sandbox, h.Window).Journals[0]
		for i := range j.Events {
			j.Events[i].Tenant = "away"
		}
		h.Journals = append(h.Journals, j)
		return h
	}
	return story("a 7300 claim at=15000; a 7400 reap at=15000"), story("a 7300 claim; a 7400 reap")
}

func TestP7AFollowerIsToldOfRowsThatARestoreAcrossARecoveryChanges(t *testing.T) {
	t.Parallel()
	first, second := twoLives()
	config, c := tempDB(t), charger{}
	restore := func(backup []byte) { testkit.Check(t, os.WriteFile(config.DB, backup, 0o600)) }
	billAt(t, config, first, 1, minute(60), minute(61))
	before := testkit.Must(os.ReadFile(config.DB))
	billAt(t, config, first, 1, minute(360), minute(361))
	c.follow(t, config.DB)
	billAt(t, config, second, 2, minute(420), minute(421))
	c.follow(t, config.DB)
	if c.refusals != 0 {
		t.Fatal("the follower is refused after a recovery with no restore")
	}

	restore(before)
	billAt(t, config, second, 2, minute(480), minute(481))
	c.follow(t, config.DB)

	after := testkit.Must(os.ReadFile(config.DB))
	billAt(t, config, second, 2, minute(540), minute(541))
	c.follow(t, config.DB)
	restore(after)
	billAt(t, config, second, 2, minute(600), minute(601))
	if c.follow(t, config.DB); c.refusals != 1 {
		t.Errorf("the follower is refused %d times, though only one restore went back across the recovery", c.refusals)
	}
}

func TestP7AFollowerIsToldOfARecoveryThatComesWhileARestoredDatabaseCatchesUp(t *testing.T) {
	t.Parallel()
	first, second := twoLives()
	config, c := tempDB(t), charger{}
	billAt(t, config, first, 1, minute(60), minute(61))
	backup := testkit.Must(os.ReadFile(config.DB))
	billAt(t, config, first, 1, minute(360), minute(361))
	c.follow(t, config.DB)

	testkit.Check(t, os.WriteFile(config.DB, backup, 0o600))
	billAt(t, config, first, 1, minute(120), minute(370))
	if c.poll(t, config.DB) == nil {
		t.Fatal("the database is not behind the follower")
	}
	billAt(t, config, second, 2, minute(480), minute(481))
	c.follow(t, config.DB)
}

// followTwoRestores has a follower that has come so far poll an older backup as it catches up, and then a newer one.
func followTwoRestores(t *testing.T, through event.Time) error {
	h, config, c := steady(), tempDB(t), charger{}
	backups := map[event.Time][]byte{}
	for _, end := range []event.Time{minute(60), minute(120), minute(360)} {
		billAt(t, config, h, 1, end, end+1)
		if backups[end] = testkit.Must(os.ReadFile(config.DB)); end == through {
			c.follow(t, config.DB)
		}
	}
	testkit.Check(t, os.WriteFile(config.DB, backups[minute(60)], 0o600))
	billAt(t, config, h, 1, minute(240), minute(370))
	_ = c.poll(t, config.DB) // it may have to wait
	testkit.Check(t, os.WriteFile(config.DB, backups[minute(360)], 0o600))
	billAt(t, config, h, 1, minute(420), minute(421))
	return c.poll(t, config.DB)
}

func TestP7AFollowerMissesNoRowIfANewerBackupIsRestoredAfterAnOlder(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	testkit.Check(t, followTwoRestores(t, minute(120)))
}

func TestP7AFollowerThatLostNothingMissesNoRowOfANewerBackup(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	testkit.Check(t, followTwoRestores(t, minute(60)))
}

// A host is away throughout, so no whole window shows that the database has caught up.
func TestP10AFollowerGoesOnAfterARestoreWhileAHostIsAway(t *testing.T) {
	t.Parallel()
	h, config, c := steady(), tempDB(t), charger{}
	h.Cells, h.Journals, config.ByTenant = 1, h.Journals[:1], true
	billAt(t, config, h, 1, minute(60), minute(61))
	backup := testkit.Must(os.ReadFile(config.DB))
	billTo := func(end, now event.Time) {
		away := awayFrom(h, minute(60))
		away.clock = now
		for i := range away.pages {
			page := &away.pages[i]
			if page.Early != nil && page.Early.Watermark("acme") >= end {
				away.pages = away.pages[:i+1]
				break
			}
		}
		billWhile(t, config, []*fakeCell{away}, func(db *billdb.DB) bool {
			return testkit.Must(db.Closed(t.Context())).Tenants.Of("acme") >= end
		})
	}
	billTo(minute(480), minute(481))
	c.follow(t, config.DB)
	testkit.Check(t, os.WriteFile(config.DB, backup, 0o600))
	billTo(minute(120), minute(490))
	if err := c.poll(t, config.DB); !errors.Is(err, billdb.ErrBehind) {
		t.Fatalf("while the database is behind: %v", err)
	}
	billTo(h.End, h.End)
	c.follow(t, config.DB)
}

// Release 0.2 numbered its commits one by one, and closed more windows after the backup.
func TestP9AFollowerIsToldOfARestoreFromBeforeAnUpgrade(t *testing.T) {
	t.Parallel()
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, config, kept := upgradedHistory(), Config{DB: fresh()}, charger{}
		billingtest.Thaw(t, "testdata/bills-v3-parts", config.DB)
		kept.follow(t, config.DB)
		last := testkit.Must(openDB(t, config.DB).Closed(t.Context())).Commit
		ahead := charger{highest: last + 2, charged: maps.Clone(kept.charged)}
		upgraded := charger{highest: int64(h.End) - 1, charged: maps.Clone(kept.charged)} // it has seen an earlier upgrade
		billAt(t, config, h, 1, h.End, h.End)
		for c, want := range map[*charger]int{&kept: 0, &ahead: 1, &upgraded: 1} {
			from := c.highest
			c.follow(t, config.DB)
			if c.follow(t, config.DB); c.refusals != want {
				t.Errorf("a follower at %d is refused %d times, want %d", from, c.refusals, want)
			}
		}
	})
}

func TestP7AFollowerGetsEachRowOfFormat2Once(t *testing.T) {
	t.Parallel()
	h, config := frozenHistory(), tempDB(t)
	thaw(t, frozenDB, config.DB)
	given := map[rowKey]int{}
	var highest int64
	poll := func(to event.Time) {
		for row, err := range openDB(t, config.DB).RowsAfter(t.Context(), highest, "", 0, to) {
			testkit.Check(t, err)
			given[rowKey{row.Start, row.Tenant}]++
			highest = max(highest, row.Commit)
		}
	}
	poll(minute(60)) // as when release 0.1 has closed only so much
	poll(minute(120))
	poll(minute(120))
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 2), h.End))
	poll(0)
	for row, err := range openDB(t, config.DB).Rows(t.Context(), 0, 0) {
		testkit.Check(t, err)
		if n := given[rowKey{row.Start, row.Tenant}]; n != 1 {
			t.Errorf("window %v of %q is given %d times", row.Start, row.Tenant, n)
		}
	}
}

func TestP9AFollowerIsToldOfANewDatabase(t *testing.T) {
	t.Parallel()
	h, lost, fresh, c := steady(), tempDB(t), tempDB(t), charger{}
	billAt(t, lost, h, 1, minute(360), minute(361))
	c.follow(t, lost.DB)
	billAt(t, fresh, h, 2, minute(420), minute(421))
	c.follow(t, fresh.DB)
	if c.follow(t, fresh.DB); c.refusals != 1 {
		t.Errorf("the follower is refused %d times", c.refusals)
	}
}

func TestP9AFollowerIsToldOfABackupThatHasYetToBeUpgraded(t *testing.T) {
	t.Parallel()
	for _, frozen := range []string{"testdata/bills-v2", "testdata/bills-v3-parts"} {
		dsn := tempDB(t).DB
		billingtest.Thaw(t, frozen, dsn)
		db := openDB(t, dsn)
		refused := func(commit int64) (lost bool) {
			for _, err := range db.RowsAfter(t.Context(), commit, "", 0, 0) {
				if _, lost = errors.AsType[*billdb.LostRowsError](err); !lost {
					testkit.Check(t, err)
				}
			}
			return lost
		}
		var highest int64
		for row, err := range db.Rows(t.Context(), 0, 0) {
			testkit.Check(t, err)
			highest = max(highest, row.Commit)
		}
		if refused(highest) || !refused(int64(event.MaxTime)-1) {
			t.Errorf("%s does not refuse only the number of a later release", frozen)
		}
	}
}

// The follower's commit is lost. It came later than all of this database's rows, but had closed only the first window.
func TestP7ARowThatAFollowerMayLackHoldsBackItsNumber(t *testing.T) {
	t.Parallel()
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, lost, config, c := steady(), tempDB(t), Config{DB: fresh()}, charger{}
		billAt(t, lost, h, 1, minute(60), minute(250))
		c.follow(t, lost.DB)
		billAt(t, config, h, 1, minute(240), minute(241))
		billAt(t, config, h, 1, minute(300), minute(301))
		db := openDB(t, config.DB)
		for _, tenant := range []string{"", "acme"} {
			for row, err := range db.Rows(t.Context(), minute(120), minute(180)) {
				testkit.Check(t, err)
				if first := testkit.Must(db.FirstCommitFrom(t.Context(), c.highest, tenant, row.Start)); first != row.Commit || first >= c.highest {
					t.Errorf("after commit %d, window %v has commit %d, and the first is said to be %d", c.highest, row.Start, row.Commit, first)
				}
			}
		}
		c.follow(t, config.DB)
	})
}
