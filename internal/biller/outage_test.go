package biller

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// flakyProxy stands between a biller and the test's PostgreSQL. Once it is armed, the next reply
// with a given word in it is lost, and its connection closed or left silent.
type flakyProxy struct {
	armed  atomic.Pointer[outage]
	struck atomic.Int32
	spared atomic.Int32 // so many such replies pass first
}

type outage struct {
	word   string
	silent bool
}

func (p *flakyProxy) start(t *testing.T, dsn string) string { return startProxy(t, dsn, p.relay) }

// startProxy returns a URL that leads to dsn through a relay, which is given each client and the server's socket.
func startProxy(t *testing.T, dsn string, relay func(client net.Conn, socket string)) string {
	u, err := url.Parse(dsn)
	testkit.Check(t, err)
	query := u.Query()
	socket := filepath.Join(query.Get("host"), ".s.PGSQL."+query.Get("port"))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client, socket)
		}
	}()
	query.Del("host")
	query.Del("port")
	u.Host, u.RawQuery = listener.Addr().String(), query.Encode()+"&sslmode=disable"
	return u.String()
}

func (p *flakyProxy) relay(client net.Conn, socket string) {
	defer func() { _ = client.Close() }()
	server, err := net.Dial("unix", socket)
	if err != nil {
		return
	}
	var requests sync.WaitGroup
	requests.Go(func() { _, _ = io.Copy(server, client); _ = server.Close() })
	for buffer := make([]byte, 1<<16); ; {
		n, err := server.Read(buffer)
		if o := p.armed.Load(); o != nil && strings.Contains(string(buffer[:n]), o.word) && p.spared.Add(-1) < 0 && p.armed.CompareAndSwap(o, nil) {
			if p.struck.Add(1); o.silent {
				requests.Wait()
			}
			return
		}
		if _, failed := client.Write(buffer[:n]); err != nil || failed != nil {
			return
		}
	}
}

// A lost COMMIT leaves the biller unsure whether the window is closed.
func TestP7DatabaseOutagesLoseAndDoubleNothing(t *testing.T) {
	t.Parallel()
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		dsn := fresh()
		if !strings.HasPrefix(dsn, "postgres:") {
			t.Skip("there is no connection to lose")
		}
		outages := []outage{{"COMMIT", true}, {"COMMIT", false}, {"UPDATE 1", false}, {"INSERT", true}}
		h, proxy := steady(), &flakyProxy{}
		cells := cellsOf(h, 1)
		for _, c := range cells {
			c.pace = 100 * time.Millisecond / time.Duration(c.sealing(billingtest.Start.Add(h.Window)))
		}
		// One biller lives through them all: each commit that it hears of arms the next outage.
		config := Config{DB: proxy.start(t, dsn), patience: time.Second, OnClosed: func(_, _ event.Time) {
			if i := int(proxy.struck.Load()); i < len(outages) {
				proxy.armed.CompareAndSwap(nil, &outages[i])
			}
		}}
		testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
		if checkBills(t, dsn, h, billingtest.Start); proxy.struck.Load() < 2 {
			t.Errorf("%d outages struck", proxy.struck.Load())
		}
		if reads := len(cells[0].starts); reads != 1 {
			t.Errorf("the biller dropped its state, and read a cell %d times", reads)
		}
	})
}

// Each window has a new tenant, a sheet and a page, so its commit has at least three round trips.
func TestP7AWindowIsStoredOnceWhicheverReplyIsLost(t *testing.T) {
	t.Parallel()
	admin, dsn := billingtest.Postgres(t)
	ctx, proxy := t.Context(), &flakyProxy{}
	db := testkit.Must(billdb.Open(ctx, proxy.start(t, dsn)))
	defer func() { _ = db.Close() }()
	testkit.Must(db.Pin(ctx, billdb.Pin{Cells: []billdb.Cell{{ID: 1, Name: "c"}}, WindowSeconds: 60}))
	session := testkit.Must(db.Load(ctx))
	b := &biller{Config: Config{Log: slog.New(slog.DiscardHandler), patience: time.Minute}}
	windows := 0
	for ; proxy.armed.Load() == nil; windows++ {
		write := &billdb.Write{
			Windows: []*core.Window{{Start: minute(windows), End: minute(windows + 1), Bill: billing.Bill{Lines: []billing.Line{{Tenant: fmt.Sprint("t", windows)}}}}},
			Pages:   []history.Page{history.NewPage(int64(1+windows), 0, history.End, nil)},
		}
		proxy.spared.Store(int32(windows))
		proxy.armed.Store(&outage{})
		testkit.Check(t, b.ask(ctx, func(ctx context.Context) error { return session.Write(ctx, write) }))
	}
	for _, table := range []string{"windows", "tenants", "sheets", "pages", "bills"} {
		var rows int
		if testkit.Check(t, admin.QueryRow(ctx, "SELECT count(*) FROM "+table).Scan(&rows)); rows != windows {
			t.Errorf("%s has %d rows for %d windows", table, rows, windows)
		}
	}
	if struck := proxy.struck.Load(); struck < 3 {
		t.Errorf("only %d replies were lost", struck)
	}
}
