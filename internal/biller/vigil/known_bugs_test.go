package vigil

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A paused PgBouncer goes on counting each client that has given up a query.
func TestBug6130ALongPauseOfAPoolerGetsItFewClients(t *testing.T) {
	const mostConnections, pause = 22, 3 * time.Minute
	url := billingtest.PgBouncer(t)
	db := testkit.Must(billdb.Open(t.Context(), url))
	t.Cleanup(func() { _ = db.Close() })
	console := testkit.Must(pgconn.Connect(t.Context(), strings.Replace(url, "/postgres?", "/pgbouncer?", 1)))
	defer console.Close(context.Background())
	ask := func(command string) int {
		return len(testkit.Must(console.Exec(t.Context(), command).ReadAll())[0].Rows)
	}
	v := New(db, "biller", nil, slog.New(slog.DiscardHandler))
	v.Report(func() (working, closing bool) { return true, false })
	testkit.Check(t, v.Look(t.Context()))
	ask("PAUSE")
	defer ask("RESUME")
	testkit.Background(t, func(ctx context.Context) error {
		v.Run(ctx)
		return nil
	})
	var wrong error
	for began := time.Now(); wrong == nil && time.Since(began) < pause; time.Sleep(100 * time.Millisecond) {
		if clients := ask("SHOW CLIENTS") - 1; clients > mostConnections { // one is the console
			wrong = fmt.Errorf("the pooler has %d clients of the biller", clients)
		}
	}
	testkit.KnownBug(t, 6130, wrong)
}
