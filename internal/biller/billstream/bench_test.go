package billstream

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// distantPostgres starts a server, and returns its URL and a URL that is a round trip of 7 ms away.
func distantPostgres(b *testing.B) (near, far string) {
	conn, near := billingtest.Postgres(b)
	server := conn.PgConn().Conn().RemoteAddr()
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	b.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			onward := testkit.Must(net.Dial(server.Network(), server.String()))
			go copyLater(onward, client, 7*time.Millisecond)
			go func() { _, _ = io.Copy(client, onward) }()
		}
	}()
	return near, fmt.Sprintf("postgres://%s@%s/%s?sslmode=disable", conn.Config().User, listener.Addr(), conn.Config().Database)
}

// copyLater delays each request. A client of PostgreSQL sends one, and waits for its answer.
func copyLater(to, from net.Conn, delay time.Duration) {
	defer to.Close()
	request := make([]byte, 64<<10)
	for n, err := from.Read(request); err == nil; n, err = from.Read(request) {
		time.Sleep(delay)
		_, _ = to.Write(request[:n])
	}
}

func eachDatabase(b *testing.B, run func(b *testing.B, w writer, dsn string)) {
	b.Run("sqlite", func(b *testing.B) {
		dsn := b.TempDir() + "/bills.db"
		run(b, openWriter(b, dsn), dsn)
	})
	b.Run("postgres-7ms", func(b *testing.B) {
		near, far := distantPostgres(b)
		run(b, openWriter(b, near), far)
	})
}

// BenchmarkMillion reads a million lines, directly and over HTTP. live-MB is the most that the process then holds.
func BenchmarkMillion(b *testing.B) {
	shapes := []struct{ windows, tenants, lines int }{{1, 1_000_000, 1}, {1, 1, 1_000_000}, {1, 20_000, 50}, {5000, 200, 1}}
	for _, shape := range shapes {
		b.Run(strings.Trim(fmt.Sprintf("%+v", shape), "{}"), func(b *testing.B) {
			eachDatabase(b, func(b *testing.B, w writer, dsn string) {
				var windows []*core.Window
				for n := range shape.windows {
					windows = append(windows, windowWith(n, 1, manyTenants(shape.tenants, shape.lines)...))
				}
				w.commit(b, hour(shape.windows), windows...)
				stream := openStream(b, dsn)
				server := serve(b, openWriter(b, dsn).db, 4<<30)
				b.Run("direct", func(b *testing.B) { readMillion(b, stream.Follow(b.Context(), "", 0)) })
				b.Run("direct-largest", func(b *testing.B) { readMillion(b, stream.Follow(b.Context(), "", bills.MaxLimit)) })
				b.Run("http", func(b *testing.B) { readMillion(b, server.client.Bills(b.Context(), "")) })
			})
		})
	}
}

func readMillion(b *testing.B, pages iter.Seq2[*bills.Page, error]) {
	var stats runtime.MemStats
	var most uint64
	runtime.GC()
	for b.Loop() {
		lines := 0
		for page, err := range pages {
			testkit.Check(b, err)
			for i := range page.Rows {
				lines += len(page.Rows[i].Lines)
			}
			runtime.ReadMemStats(&stats)
			if most = max(most, stats.NextGC/2); lines == 1_000_000 {
				break
			}
		}
	}
	b.ReportMetric(float64(most)/1e6, "live-MB")
}

// BenchmarkAdjusted reads 4,000 rows with their adjustments for 150 windows, as a close has them during a return.
func BenchmarkAdjusted(b *testing.B) {
	const tenants, missed = 4000, 150
	eachDatabase(b, func(b *testing.B, w writer, dsn string) {
		window := windowWith(missed, 1, manyTenants(tenants, 1)...)
		var adjustments []billing.Adjustment
		for n := range tenants * missed {
			adjustments = append(adjustments, billing.Adjustment{For: hour(n % missed), Line: window.Lines[n/missed]})
		}
		window.Adjustments = billing.NewAdjustments(adjustments...)
		w.commit(b, hour(missed+1), window)
		stream := openStream(b, dsn)
		stream.Adjustments = true
		for b.Loop() {
			for page := (&bills.Page{More: true}); page.More; {
				page = testkit.Must(stream.Read(b.Context(), page.Cursor, 0))
			}
		}
	})
}

// BenchmarkCommitBesideFollowers times the commit of 200,000 rows while followers read the bills over and over.
func BenchmarkCommitBesideFollowers(b *testing.B) {
	eachDatabase(b, func(b *testing.B, w writer, _ string) {
		usages, server, next := manyTenants(200_000, 1), serve(b, w.db, 4<<30), 1
		w.commit(b, hour(1), windowWith(0, 1, usages...))
		for _, followers := range []int{0, 100, 0, 100} {
			b.Run(fmt.Sprint(followers), func(b *testing.B) {
				defer rereadBills(b.Context(), server.addr, followers)()
				for range b.N {
					b.StopTimer()
					window := windowWith(next, 1, usages...)
					next++
					b.StartTimer()
					server.closingSince.Store(new(time.Now()))
					w.commit(b, window.End, window)
					server.closingSince.Store(nil)
				}
				b.StopTimer()
			})
		}
	})
}

// rereadBills has some followers ask for the first page, until stop is called.
func rereadBills(ctx context.Context, addr string, followers int) (stop func()) {
	var reading sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	request := testkit.Must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/v1/bills?limit=50000", nil))
	for range followers {
		reading.Go(func() {
			for ctx.Err() == nil {
				if resp, err := http.DefaultClient.Do(request); err == nil {
					_, _ = io.Copy(io.Discard, resp.Body)
					_ = resp.Body.Close()
				}
			}
		})
	}
	return func() {
		cancel()
		reading.Wait()
	}
}
