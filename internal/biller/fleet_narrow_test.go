package biller

import (
	"context"
	"database/sql"
	"io"
	"net"
	"net/url"
	"sync"
	"testing"

	"golang.org/x/time/rate"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/vigil"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// narrowAndWatched has a biller send to PostgreSQL at 120 MB/s at most, and puts a standby that does no work in the roster.
// It reports the largest that the database has been, and how fast the server has written.
func narrowAndWatched(ctx context.Context, f *fleetClock, config *Config) (report func(*testing.B)) {
	direct, dsn := config.DB, testkit.Must(url.Parse(config.DB))
	listener, link, server := testkit.Must(net.Listen("tcp", "127.0.0.1:0")), rate.NewLimiter(120e6, 1<<20), dsn.Host
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go carry(client, "tcp", server, func(request []byte, to io.Writer) {
				_ = link.WaitN(ctx, len(request))
				_, _ = to.Write(request)
			})
		}
	}()
	dsn.Host = listener.Addr().String()
	config.DB = dsn.String()

	var largest, written float64
	var watching sync.WaitGroup
	watching.Go(func() {
		db, pool := testkit.Must(billdb.Open(ctx, direct)), testkit.Must(sql.Open("pgx", direct))
		defer db.Close()
		defer pool.Close()
		const sizes = "SELECT pg_database_size(current_database()) / 1e6, sum(write_bytes) / 1e6 FROM pg_stat_io"
		for clock.Sleep(ctx, vigil.Interval) {
			var size float64
			if db.Roster().Renew(ctx, "standby", nil) == nil && pool.QueryRowContext(ctx, sizes).Scan(&size, &written) == nil {
				largest = max(largest, size)
			}
		}
	})
	return func(b *testing.B) {
		watching.Wait()
		b.ReportMetric(largest, "database-MB")
		b.ReportMetric(written/f.until.Sub(f.from).Seconds(), "written-MB/s")
	}
}
