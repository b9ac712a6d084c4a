package biller

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// billUntilSaved runs a biller until the database has a checkpoint as of some time.
func billUntilSaved(t *testing.T, config Config, cells []*fakeCell, asOf event.Time) {
	db := testkit.Must(billdb.Open(t.Context(), config.DB))
	defer func() { _ = db.Close() }()
	ctx, cancel := context.WithCancel(t.Context())
	var biller sync.WaitGroup
	defer biller.Wait()
	defer cancel()
	began := time.Now()
	biller.Go(func() {
		defer cancel()
		if err := run(ctx, config, sourcesOf(cells)); ctx.Err() == nil {
			t.Error(err)
		}
	})
	for saved := event.Unset; saved < asOf; time.Sleep(10 * time.Millisecond) {
		session, err := db.Load(ctx)
		testkit.Check(t, err)
		if last := session.Saved().Checkpoint; last != nil {
			saved = last.AsOf
		}
	}
	if took := time.Since(began); took > 15*time.Second && raceScale() == 1 { // the detector makes SQLite many times as slow
		t.Fatalf("the save took %v", took)
	}
}

func TestADatabaseThatLosesCommitsIsReported(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	_, dsn := billingtest.Postgres(t)
	conn := testkit.Must(pgx.Connect(t.Context(), dsn))
	h, log, closes := steady(), &strings.Builder{}, 0
	config := Config{DB: dsn, Log: slog.New(slog.NewTextHandler(log, nil))}
	billEachWindow(t, h, config, minute(120))
	forEachTable(t, conn, "CREATE TABLE standby_TABLE_NAME AS TABLE TABLE_NAME;")
	failover := sync.OnceFunc(func() {
		forEachTable(t, conn, "DELETE FROM TABLE_NAME; INSERT INTO TABLE_NAME TABLE standby_TABLE_NAME;")
	})
	config.OnClosed = func(_, end event.Time) {
		if closes++; end >= minute(300) {
			failover()
		}
	}
	testkit.Check(t, billUntil(t.Context(), config, slowCells(h), h.End))
	checkBills(t, dsn, h, billingtest.Start)
	if strings.Count(log.String(), "closed_through has gone back") != 1 || closes <= 10 {
		t.Errorf("after %d closes: %s", closes, log)
	}
}

func TestARestartDoesNotReadAWholeWindowAgain(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	h, config := steady(), tempDB(t)
	h.Cells, h.Journals = 1, h.Journals[:1]
	stopped := cut(cellsOf(h, 1), minute(115))
	stopped[0].pace = 2 * time.Millisecond // a cursor is kept for each fold, and not for each page
	reached := stopped[0].pages[len(stopped[0].pages)-1].Watermark.Window(5 * time.Minute)
	billUntilSaved(t, config, stopped, reached)
	cells := cellsOf(h, 1)
	testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
	checkBills(t, config.DB, h, billingtest.Start)
	if began := cells[0].starts[0].Index; reached <= minute(70) || began < cells[0].sealing(minute(65)) {
		t.Errorf("with a checkpoint at %v, it began at page %d of those up to %d", reached, began, len(stopped[0].pages))
	}
}

// What the checkpoint holds of the open window may be lost, or land at another time.
func TestP7AnOpenWindowIsBilledAfreshWhenItsCellIsRecovered(t *testing.T) {
	t.Parallel()
	h, config := steady(), tempDB(t)
	h.Cells, h.Journals = 1, h.Journals[:1]
	stopped := cut(cellsOf(h, 1), minute(115))
	billUntilSaved(t, config, stopped, stopped[0].pages[len(stopped[0].pages)-1].Watermark.Window(5*time.Minute))
	h.Journals[0].Events = append(h.Journals[0].Events[:62:62], h.Journals[0].Events[64:]...)
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 2), h.End))
	checkBills(t, config.DB, h, billingtest.Start)
}
