package biller

import (
	"log/slog"
	"math/rand/v2"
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

// follower takes rows by their commit numbers, and keeps them by their keys.
type follower struct {
	highest int64
	rows    map[rowKey]bool
}

type rowKey struct {
	start  event.Time
	tenant string
}

// catchUp fails the test unless the follower then has every row of the database.
func (f *follower) catchUp(t *testing.T, dsn string) {
	t.Helper()
	db := openDB(t, dsn)
	defer func() { _ = db.Close() }()
	if f.rows == nil {
		f.rows = map[rowKey]bool{}
	}
	for row, err := range db.Rows(t.Context(), 0, 0) {
		testkit.Check(t, err)
		if row.Commit <= f.highest && !f.rows[rowKey{row.Start, row.Tenant}] {
			t.Fatalf("after commit %d, the follower misses window %v of %q, which has commit %d", f.highest, row.Start, row.Tenant, row.Commit)
		}
	}
	for row, err := range db.Rows(t.Context(), 0, 0) {
		testkit.Check(t, err)
		f.rows[rowKey{row.Start, row.Tenant}], f.highest = true, max(f.highest, row.Commit)
	}
}

// Before the restore each window has a commit of its own, and after it they share few. One cell's clock is far ahead at first.
func TestP7AFollowerOfCommitsMissesNoRowAfterARestore(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config, f := steady(), tempDB(t), follower{}
	billTo := func(end, now event.Time, ahead time.Duration) {
		cells := cellsOf(h, 1)
		cells[0].clock, cells[1].clock = now.Add(ahead), now
		for _, c := range cells {
			c.pages = c.pages[:c.sealing(end)]
		}
		testkit.Check(t, billUntil(t.Context(), config, cells, end))
	}
	billTo(minute(60), minute(61), 0)
	backup := testkit.Must(os.ReadFile(config.DB))
	for end := 120; end <= 600; end += 60 {
		billTo(minute(end), minute(end+1), 1000*time.Hour)
	}
	f.catchUp(t, config.DB)
	testkit.Check(t, os.WriteFile(config.DB, backup, 0o600))
	billTo(h.End, h.End, 0)
	f.catchUp(t, config.DB)
	checkBills(t, config.DB, h, billingtest.Start)
}

// One biller is frozen while its standby takes over, and a failover then loses all that the standby did.
// The first finds the database as it left it.
func TestP7AFollowerOfCommitsMissesNoRowOfABillerThatNeverSawItsRival(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	conn, dsn := billingtest.Postgres(t)
	h, f := steady(), follower{}
	setClocks := func(cells []*fakeCell, now event.Time) []*fakeCell {
		for _, c := range cells {
			c.mu.Lock()
			c.clock = now
			c.mu.Unlock()
		}
		return cells
	}
	first := setClocks(slowCells(h), h.End)
	frozen := sync.OnceFunc(func() {
		forEachTable(t, conn, "CREATE TABLE standby_TABLE_NAME AS TABLE TABLE_NAME;")
		next := testkit.Must(openDB(t, dsn).ClosedThrough(t.Context())).Add(h.Window)
		standby := setClocks(cellsOf(h, 1), h.End.Add(time.Second))
		for _, c := range standby {
			c.pages = c.pages[:c.sealing(next)]
		}
		testkit.Check(t, billUntil(t.Context(), Config{DB: dsn}, standby, next))
		f.catchUp(t, dsn)
		forEachTable(t, conn, "DELETE FROM TABLE_NAME; INSERT INTO TABLE_NAME TABLE standby_TABLE_NAME;")
		setClocks(first, h.End.Add(2*time.Second))
		time.Sleep(renumberAfter)
	})
	testkit.Check(t, billUntil(t.Context(), Config{DB: dsn, OnClosed: func(_, _ event.Time) { frozen() }}, first, h.End))
	f.catchUp(t, dsn)
	checkBills(t, dsn, h, billingtest.Start)
}

// awayFrom lands a history in a cell whose watermark stands from some time on, while its tenants become final.
func awayFrom(h billingtest.History, from event.Time) *fakeCell {
	away := cellsOf(h, 1)[0]
	for i := range away.pages {
		page := &away.pages[i]
		if page.Watermark > from && i >= int(away.sealing(from)) {
			page.Sealed = nil
		}
		page.Watermark = min(page.Watermark, from)
	}
	for seed := uint64(0); away.pages[len(away.pages)-1].Early == nil || away.pages[len(away.pages)-1].Early.Frontier < h.End; seed++ {
		for i := range away.pages {
			away.pages[i].Early = nil
		}
		h.AddEarly(away.pages, rand.New(rand.NewPCG(seed, 0)))
	}
	return away
}

// A host is away, so all that the failover loses is parts.
func TestP10ADatabaseThatLosesOnlyPartsIsReportedAndFollowed(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	conn, dsn := billingtest.Postgres(t)
	h, log, f := steady(), &strings.Builder{}, follower{}
	h.Cells, h.Journals = 1, h.Journals[:1]
	testkit.Check(t, billUntil(t.Context(), Config{DB: dsn, ByTenant: true}, []*fakeCell{stalledAt(cellsOf(h, 1)[0], minute(60))}, minute(60)))
	forEachTable(t, conn, "CREATE TABLE standby_TABLE_NAME AS TABLE TABLE_NAME;")
	away := awayFrom(h, minute(60))
	away.pace = time.Millisecond
	failedOver := make(chan struct{})
	failover := sync.OnceFunc(func() {
		f.catchUp(t, dsn)
		forEachTable(t, conn, "DELETE FROM TABLE_NAME; INSERT INTO TABLE_NAME TABLE standby_TABLE_NAME;")
		close(failedOver)
	})
	config := Config{DB: dsn, ByTenant: true, Log: slog.New(slog.NewTextHandler(log, nil)), OnClosedEarly: func(p billing.Progress) {
		if p.Of("acme") >= minute(300) {
			failover()
		}
	}}
	billWhile(t, config, []*fakeCell{away}, func(db *billdb.DB) bool {
		select {
		case <-failedOver:
			return testkit.Must(db.Closed(t.Context())).Tenants.Of("acme") == h.End
		default:
			return false
		}
	})
	if strings.Count(log.String(), "has gone back") != 1 {
		t.Error(log)
	}
	f.catchUp(t, dsn)
}

func forEachTable(t *testing.T, conn *pgx.Conn, statement string) {
	all := "LOCK biller, bill_pages, pages, page_streams IN EXCLUSIVE MODE;" // so that it is all of one moment
	for table := range strings.FieldsSeq("biller resumes windows tenants sheets adjustment_sheets line_batches bill_pages unresolved names checkpoints pages page_streams closed_tenants parts part_names run_hosts row_counts") {
		all += strings.ReplaceAll(statement, "TABLE_NAME", table)
	}
	testkit.Must(conn.Exec(t.Context(), all))
}

func TestP7AFollowerOfCommitsIsGivenTheRowsOfFormat2(t *testing.T) {
	t.Parallel()
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		upgraded := fresh()
		billingtest.Thaw(t, "testdata/bills-v3-from-v2", upgraded)
		new(follower).catchUp(t, upgraded) // as it is
		released := tempDB(t).DB
		thaw(t, "testdata/bills-v2-two-cells.db.gz", released)
		for _, dsn := range []string{upgraded, released} {
			testkit.Check(t, testkit.Must(billdb.Open(t.Context(), dsn)).Close())
			new(follower).catchUp(t, dsn)
		}
	})
}
