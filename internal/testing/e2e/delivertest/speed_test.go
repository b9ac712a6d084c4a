package delivertest

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var largeRows = flag.Int("rows", 25_000, "the rows of the large window; the goal is a million in 20 s")

// closeLargeWindow writes one closed hour to the database, with a row for each of many tenants.
func (l *lab) closeLargeWindow(rows int) *billed {
	return l.closeLargeWindowAt(rows, billingtest.Start)
}

func (l *lab) closeLargeWindowAt(rows int, start event.Time) *billed {
	db := testkit.Must(billdb.Open(l.Context(), l.db))
	defer db.Close()
	testkit.Must(db.Pin(l.Context(), billdb.Pin{Cells: []billdb.Cell{{ID: 1, Name: "c"}}, WindowSeconds: 3600}))
	session := testkit.Must(db.Load(l.Context()))
	first := &core.Checkpoint{State: billing.State{AsOf: start, File: 1}}
	testkit.Check(l, session.Write(l.Context(), &billdb.Write{Pages: []history.Page{history.NewPage(1, 0, history.End, nil)}, Checkpoint: first}))
	window := &core.Window{Start: start, End: start.Add(time.Hour)}
	random := testkit.Rand(1)
	for n := range rows {
		micros := random.Uint64N(1e11)
		used := billing.Usage{Events: micros / 2e7, Running: billing.Sum{micros}, Sized: [2]billing.Sum{{micros * 2000}, {micros * 4096}}}
		window.Lines = append(window.Lines, billing.Line{Tenant: fmt.Sprintf("tenant-%08d", n), Usage: used})
	}
	testkit.Check(l, session.Write(l.Context(), &billdb.Write{Windows: []*core.Window{window}}))
	return l.readBills(window.End)
}

func TestAWindowOfManyPagesArrivesWhole(t *testing.T) {
	for _, name := range []string{"webhook", "kafka"} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t)
			l.startPostgres(false)
			d := l.startReceiver(name)
			want := l.closeLargeWindow(*largeRows)
			addr, began := testkit.FreeAddr(l.ip), time.Now()
			courier := l.start(l.binary, d.command("--metrics-listen", addr)...)
			l.await("\nplimsoll_deliver_windows_total 1\n", func() string { return get(addr, "/metrics") })
			took, peak := time.Since(began), uptest.PeakMiB(courier.cmd.Process.Pid)
			courier.kill()
			ended := courier.cmd.ProcessState
			t.Logf("%d rows took %v, %v of CPU and %d MiB", *largeRows, took, ended.UserTime()+ended.SystemTime(), peak)
			l.awaitDelivered(d, want)
		})
	}
}
