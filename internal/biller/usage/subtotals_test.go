package usage

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// steadyBiller has a database and one open window. In every hour, tenant n has n tokens in each of three lines.
type steadyBiller struct {
	slowBiller
	t       *testing.T
	db      *billdb.DB
	session *billdb.Session
	mux     *http.ServeMux

	mu     sync.Mutex
	rows   steadyRows
	closed event.Time
}

type steadyRows []billing.Line

func (steadyRows) Adjust(lines.Account, *lines.Time) {}
func (steadyRows) Time(lines.Account) lines.Time     { return lines.Time{} }

func (r steadyRows) Complete(a lines.Account, _, meters []lines.Named, list lines.List) {
	r[a.Tenant].Meters, r[a.Tenant].Lines = meters, list
}

func startSteadyBiller(t *testing.T, start string) *steadyBiller {
	db := testkit.Must(billdb.Open(t.Context(), filepath.Join(t.TempDir(), "bills.db")))
	t.Cleanup(func() { _ = db.Close() })
	testkit.Must(db.Pin(t.Context(), billdb.Pin{WindowSeconds: 3600}))
	b := &steadyBiller{t: t, db: db, session: testkit.Must(db.Load(t.Context())), mux: http.NewServeMux(), closed: testkit.Must(event.ParseTime(start))}
	testkit.Check(t, b.session.Write(t.Context(), &billdb.Write{Checkpoint: &core.Checkpoint{State: billing.State{AsOf: b.closed}}}))
	server, d := NewServer(func(context.Context) *survey.Fleet { return new(survey.Fleet) }), newDesk(b, t.Context().Done())
	server.Opened(db)
	server.Mount(b.mux)
	server.desk.Store(d)
	go d.run(t.Context())
	return b
}

// meet gives the open window so many tenants.
func (b *steadyBiller) meet(tenants int) {
	rows, clerk := make(steadyRows, tenants), lines.Clerk{Ledger: new(lines.Room).NewLedger()}
	for n := range rows {
		rows[n].Tenant = fmt.Sprint("t", n)
		for _, dimensions := range []sets.Dimensions{`{"model":"a","region":"eu"}`, `{"model":"b","region":"eu"}`, `{"model":"a"}`} {
			clerk.AddMeter(lines.Account{Tenant: uint32(n)}, dimensions, "tokens", billing.Sum{uint64(n)})
		}
	}
	clerk.Flush()
	closing := clerk.Ledger.Close()
	for stripe := range lines.Stripes {
		testkit.Check(b.t, closing.Finish(stripe, rows))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rows = rows
}

func (b *steadyBiller) close(hours int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var write billdb.Write
	for range hours {
		write.Windows = append(write.Windows, &core.Window{Start: b.closed, End: b.closed.Add(time.Hour), Bill: billing.Bill{Lines: b.rows}})
		b.closed = b.closed.Add(time.Hour)
	}
	testkit.Check(b.t, b.session.Write(b.t.Context(), &write))
}

func (*steadyBiller) BookBytes() int64 { return 0 }

func (b *steadyBiller) Wanted(tenants []string) *tags.Wanted {
	var numbers []uint32
	for _, tenant := range tenants {
		var n uint32
		if _, err := fmt.Sscanf(tenant, "t%d", &n); err == nil {
			numbers = append(numbers, n)
		}
	}
	return tags.Only(numbers...)
}

func (b *steadyBiller) Preview(q billing.Question) (billing.Answer, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for n := range b.rows {
		if q.Wanted.Has(uint32(n)) {
			testkit.Must(0, q.Visit(b.closed, &b.rows[n]))
		}
	}
	return billing.Answer{Closed: billing.Progress{Through: b.closed}, Charged: billing.Progress{Through: b.closed.Add(time.Minute)}}, nil
}

// get returns the text of a refusal.
func (b *steadyBiller) get(path string, reply any) string {
	recorder := httptest.NewRecorder()
	b.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://127.0.0.1"+path, nil))
	if recorder.Code != http.StatusOK {
		return fmt.Sprint(recorder.Code, " ", recorder.Body)
	}
	testkit.Check(b.t, json.Unmarshal(recorder.Body.Bytes(), reply))
	return ""
}

func TestSubtotalsChangeNoReply(t *testing.T) {
	b := startSteadyBiller(t, "2024-11-01T21:00:00Z")
	b.meet(billdb.TenantsPerRead + 1)
	b.close(30)
	replies := func() (all []any) {
		for _, query := range []string{
			"?tenant=t7&from=2024-11-01T00:00:00Z", "?tenant=t1024&from=2024-11-01T00:00:00Z",
			"?tenant=t7&from=2024-11-01T00:00:00Z&by=window", "?tenant=t7&from=2024-11-01T22:00:00Z&to=2024-11-02T23:00:00Z",
		} {
			var reply any
			if refusal := b.get("/v1/usage"+query, &reply); refusal != "" {
				t.Fatal(refusal)
			}
			all = append(all, reply)
		}
		return all
	}
	want := replies()
	if made := testkit.Must(b.db.MakeSubtotals(t.Context(), func() {})); made != 4 {
		t.Errorf("%d subtotals are made", made)
	}
	if got := replies(); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}
