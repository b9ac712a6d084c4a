package biller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug5902TheLogNamesWhatACommitWaitsFor(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	admin, dsn := billingtest.Postgres(t)
	h := shortLivesFor(3)
	m := startMember(t, Config{DB: dsn, patience: 3 * time.Second}, h, minute(1))
	m.await(t, minute(1))
	testkit.Must(admin.Exec(t.Context(), "BEGIN; LOCK TABLE windows IN SHARE MODE"))
	m.allow(h.End)
	testkit.Eventually(t, "the lock's holder in the log", func() bool { return m.hasLogged("LOCK TABLE windows") && m.hasLogged("Lock: relation") })
	testkit.Must(admin.Exec(t.Context(), "COMMIT"))
	m.await(t, h.End)
}

func TestBug5907TheLogBlamesACellsWatermarkOnlyIfThatStandsStill(t *testing.T) {
	t.Parallel()
	for want, watermark := range map[string]event.Time{"cannot read a cell's stream": minute(20), "waiting for a cell's watermark": minute(3)} {
		synctest.Test(t, func(t *testing.T) {
			cells := cellsOf(shortLives(), 1)
			cells[0].watermark = watermark
			m := startOnCells(t, tempDB(t), cells, minute(3))
			if time.Sleep(70 * time.Second); !m.hasLogged(want) {
				t.Errorf("it should say %q, and %s", want, m.story())
			}
		})
	}
}
