package usage

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/larchpoint/plimsoll/bills"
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

func (b *steadyBiller) Tenants() (names []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.rows {
		names = append(names, b.rows[i].Tenant)
	}
	return names
}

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

func tokensOf(total bills.Total) string {
	text := fmt.Sprint(total.Values["tokens"])
	for _, line := range total.Lines {
		text += fmt.Sprint(" ", line.Dimensions, line.Values["tokens"])
	}
	return strings.ReplaceAll(text, "map", "")
}

func TestDaysFollowTheirZoneThroughAChangeOfTheClocks(t *testing.T) {
	b := startSteadyBiller(t, "2024-11-01T00:00:00Z")
	b.meet(2)
	b.close(4*24 - 2)
	var u bills.Usage
	if refusal := b.get("/v1/usage?tenant=t1&from=2024-11-02T12:00:00Z&by=day&tz=America/New_York&group_by=region", &u); refusal != "" {
		t.Fatal(refusal)
	}
	got := []string{tokensOf(u.Closed), tokensOf(u.Open)}
	for _, day := range u.Days {
		got = append(got, fmt.Sprint(day.Day, " ", day.End.Sub(day.Start).Hours(), day.Closed, " ", tokensOf(day.Total)))
	}
	want := []string{
		"174 [region:eu] 116 [] 58", "3 [region:eu] 2 [] 1",
		"2024-11-02 16 true 48 [region:eu] 32 [] 16", "2024-11-03 25 true 75 [region:eu] 50 [] 25", "2024-11-04 24 false 54 [region:eu] 36 [] 18",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
	if refusal := b.get("/v1/usage?tenant=t1&period=2024-11-03&tz=America/New_York", &u); refusal != "" || u.Closed.Values["tokens"].Int64() != 75 {
		t.Errorf("the day of 25 hours has %v %s", u.Closed.Values, refusal)
	}
	for query, want := range map[string]string{
		"?tenant=nobody&by=day&tz=Asia/Kolkata":                      "inside a window of 1h",
		"?tenant=t1&by=day&tz=Mars":                                  "is no time zone",
		"?tenant=t1&period=2024-11&tz=Asia/Kolkata":                  "2024-10-31T18:30:00.000000Z is not",
		"?tenant=t1&period=November":                                 "is no period",
		"?tenant=t1&period=2024-11&to=2024-11-02T00:00:00Z":          "either period",
		"?tenant=t1&tz=UTC":                                          "only with by=day",
		"?tenant=t1&group_by=a,":                                     "group_by must be",
		"/tenants?min=running_us:1":                                  "give the parameter from",
		"/tenants?from=2024-11-01T00:00:00Z&min=tokens:1":            "values.NAME",
		"/tenants?from=2024-11-01T00:00:00Z&min=values.vcpu_milli:1": "values.NAME",
		"/tenants?from=2024-11-01T00:00:00Z&min=running_us:1e9":      "whole number",
		"/tenants?from=2024-11-01T00:10:00Z&min=running_us:1":        "ends of windows",
	} {
		if got := b.get("/v1/usage"+query, &u); !strings.HasPrefix(got, "400") || !strings.Contains(got, want) {
			t.Errorf("%s gives %q", query, got)
		}
	}
}

func TestSubtotalsChangeNoReply(t *testing.T) {
	b := startSteadyBiller(t, "2024-11-01T21:00:00Z")
	b.meet(billdb.TenantsPerRead + 1)
	b.close(30)
	replies := func() (all []any) {
		for _, query := range []string{
			"?tenant=t7&period=2024-11", "?tenant=t1024&period=2024-11&by=day&group_by=model", "?tenant=t7&period=2024-11&by=day&tz=Asia/Tokyo",
			"?tenant=t7&period=2024-11&by=window", "?tenant=t7&from=2024-11-01T22:00:00Z&to=2024-11-02T23:00:00Z",
		} {
			var reply any
			if refusal := b.get("/v1/usage"+query, &reply); refusal != "" {
				t.Fatal(refusal)
			}
			all = append(all, reply)
		}
		var over []bills.TenantUsage
		for cursor, more := "", true; more; more = cursor != "" {
			var page bills.TenantsUsage
			if refusal := b.get("/v1/usage/tenants?from=2024-11-01T00:00:00Z&min=values.tokens:90000&cursor="+cursor, &page); refusal != "" {
				t.Fatal(refusal)
			}
			over, cursor = append(over, page.Tenants...), page.Cursor
		}
		return append(all, over)
	}
	want := replies()
	if made := testkit.Must(b.db.MakeSubtotals(t.Context(), func() {})); made != 4 {
		t.Errorf("%d subtotals are made", made)
	}
	if got := replies(); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}

// Half of the tenants have yet to reach the database. Whichever page their first window closes after, each is listed once.
func TestTenantsOverAnAmountAreListedOnceWhileWindowsClose(t *testing.T) {
	const old, all, least = 2100, 4200, 90
	for closeAfter := range 4 {
		b := startSteadyBiller(t, "2024-11-01T00:00:00Z")
		b.meet(old)
		b.close(3)
		b.meet(all)
		listed, closed := map[string]bool{}, 0
		for n, cursor := 0, ""; ; n++ {
			var page bills.TenantsUsage
			if refusal := b.get(fmt.Sprintf("/v1/usage/tenants?from=2024-11-01T01:00:00Z&min=values.tokens:%d&cursor=%s", least, cursor), &page); refusal != "" {
				t.Fatal(refusal)
			}
			for _, got := range page.Tenants {
				var number int
				testkit.Must(fmt.Sscanf(got.Tenant, "t%d", &number))
				hours := 1 + closed
				if number < old {
					hours += 2
				}
				if tokens := got.Values["tokens"].Int64(); listed[got.Tenant] || tokens != int64(3*number*hours) {
					t.Fatalf("page %d has %+v, which was listed before: %v", n, got, listed[got.Tenant])
				}
				listed[got.Tenant] = true
			}
			if cursor = page.Cursor; n == closeAfter {
				b.close(1)
				closed++
			}
			if cursor == "" {
				break
			}
			if refusal := b.get("/v1/usage/tenants?from=2024-11-01T01:00:00Z&min=values.tokens:1&cursor="+cursor, &page); !strings.Contains(refusal, "bad_cursor") {
				t.Errorf("the cursor of another listing gives %q", refusal)
			}
		}
		if len(listed) != all-least/9 || !listed["t10"] {
			t.Errorf("with a close after page %d, %d tenants are listed", closeAfter, len(listed))
		}
	}
}
