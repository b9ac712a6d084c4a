package biller

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// countRoundTrips returns a URL that leads to dsn. It counts the server's ends of answers, but for those to the pool's pings.
func countRoundTrips(t *testing.T, dsn string, trips *atomic.Int64) string {
	const ready, pinged = "Z\x00\x00\x00\x05", "I\x00\x00\x00\x04Z"
	return startProxy(t, dsn, func(client net.Conn, socket string) {
		defer func() { _ = client.Close() }()
		server, err := net.Dial("unix", socket)
		if err != nil {
			return
		}
		go func() { _, _ = io.Copy(server, client); _ = server.Close() }()
		for buffer := make([]byte, 1<<20); err == nil; {
			var n int
			n, err = server.Read(buffer)
			trips.Add(int64(bytes.Count(buffer[:n], []byte(ready)) - bytes.Count(buffer[:n], []byte(pinged))))
			_, _ = client.Write(buffer[:n])
		}
	})
}

// The pool adds a ping for a connection that has been idle for a second, which a running biller's latest never is.
func TestBug3025ACommitTakesFewRoundTrips(t *testing.T) {
	t.Parallel()
	admin, dsn := billingtest.Postgres(t)
	for byTenant, most := range map[bool]int64{false: 3, true: 5} {
		ctx, trips := t.Context(), new(atomic.Int64)
		testkit.Must(admin.Exec(ctx, fmt.Sprint("CREATE SCHEMA s", most)))
		db := testkit.Must(billdb.Open(ctx, countRoundTrips(t, fmt.Sprint(dsn, "&search_path=s", most), trips)))
		defer func() { _ = db.Close() }()
		testkit.Must(db.Pin(ctx, billdb.Pin{Cells: []billdb.Cell{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}}, WindowSeconds: 60}))
		session := testkit.Must(db.Load(ctx))
		if byTenant {
			testkit.Check(t, session.CloseByTenant(ctx))
		}
		for n := range 3 { // the first also has the driver learn the types of its queries
			row := billing.Line{Tenant: fmt.Sprint("t", n)}
			window := &core.Window{Start: minute(n), End: minute(n + 1), Lives: []uint64{1, 1}, CellLevels: []int{2 + n, 2}, Bill: billing.Bill{
				Lines: []billing.Line{row}, Adjustments: billing.NewAdjustments(billing.Adjustment{For: minute(n - 1), Line: row}), Unresolved: []billing.Unresolved{{Reason: billing.UnknownSize}},
			}}
			write := &billdb.Write{
				Windows: []*core.Window{window}, Due: window.End,
				Checkpoint: &core.Checkpoint{Transcript: &core.Transcript{Stretches: []transcript.Stretch{{Through: window.End}}}},
			}
			for slot := range 2 {
				hosts := map[uint64]event.Producer{uint64(n): {Host: "h"}}
				write.Names = append(write.Names, billdb.Named{Slot: slot, Life: 1, From: window.Start, To: window.End, Names: runs.Set{}, Hosts: hosts})
			}
			trips.Store(0)
			testkit.Check(t, session.Write(ctx, write))
			if made := trips.Load(); n > 0 && (made > most || made == 0) {
				t.Errorf("with --by-tenant %v, a commit took %d round trips", byTenant, made)
			}
		}
	}
}

func TestBug3027OneTenantsLinesTakeFewRoundTrips(t *testing.T) {
	t.Parallel()
	const windows = 200
	h := script("a 0 claim lease=100000")
	h.End, h.Journals[0].Level2From = minute(windows), 1
	h.Journals[0].Events[0].Dimensions = []event.Label{{Name: "k", Text: "v"}}
	_, dsn := billingtest.Postgres(t)
	testkit.Check(t, billUntil(t.Context(), Config{DB: dsn}, cellsOf(h, 1), h.End))
	var trips atomic.Int64
	db, found := openDB(t, countRoundTrips(t, dsn, &trips)), 0
	defer db.Close()
	trips.Store(0)
	lines, rows := db.LineReader(), db.TenantRows(t.Context(), h.Journals[0].Events[0].Tenant, event.Unset, event.Unset)
	for row, err := range billdb.ReadAhead(t.Context(), lines, rows, func(r *billing.Row) *billing.Row { return r }) {
		testkit.Check(t, err)
		if readLines(t, lines, &row); len(row.Lines) == 1 && row.Lines[0].RunningUS.Cmp(row.RunningUS) == 0 {
			found++
		}
	}
	if found != windows || trips.Load() > windows/4 {
		t.Errorf("the lines of %d windows took %d round trips", found, trips.Load())
	}
}
