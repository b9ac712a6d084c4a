package opstest

import (
	"database/sql"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestANewDatabaseThatCannotTakeItsFirstWindowIsNotHealthy(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	_ = l.machine("h").boot(l.store).end(syscall.SIGKILL)
	addr := l.freeAddr()
	from := testkit.Must(l.client.Watermark(l.ctx)).CellClock.String() // the absent host keeps that window open
	l.startBiller("--from", from, "--metrics-listen", addr)
	db := testkit.Must(sql.Open("sqlite", "file:"+l.path("bills.db")+"?_txlock=immediate&_pragma=busy_timeout(60000)"))
	defer db.Close()
	lock := testkit.Must(db.BeginTx(l.ctx, nil))
	l.machine("h").boot(l.store)

	p := l.open(addr)
	p.expectHeadline("behind the watermark")
	l.awaitMetric(addr, "plimsoll_biller_waiting_seconds", 35)
	l.await("has been sealed for", func() string { return get(addr, "/readyz") })
	testkit.Check(t, lock.Rollback())
	p.expectHeadline("Keeping up")
	l.await("200 OK", func() string { return get(addr, "/readyz") })
}
