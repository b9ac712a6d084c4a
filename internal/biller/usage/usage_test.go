package usage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// slowBiller takes a microsecond to preview a sandbox, and a millisecond to find them.
type slowBiller struct {
	previews atomic.Int32
	fails    atomic.Bool
}

var (
	tenantNames = []string{"small", "huge"}
	tenantSizes = []int64{10, 700_000}
)

func (*slowBiller) Shown() event.Time           { return event.TimeOf(time.Now()) }
func (*slowBiller) WindowLength() time.Duration { return time.Hour }
func (*slowBiller) BookBytes() int64            { return 1 << 30 }

func (*slowBiller) LostCells() []core.Loss { return nil }

func (*slowBiller) EverCuts() bool { return false }

func (*slowBiller) BillsFrom() event.Time { return event.Unset }

func (b *slowBiller) Positions() []core.Position { return []core.Position{{Shown: b.Shown()}} }

func (*slowBiller) Wanted(tenants []string) *tags.Wanted {
	var numbers []uint32
	for _, tenant := range tenants {
		if number := slices.Index(tenantNames, tenant); number >= 0 {
			numbers = append(numbers, uint32(number))
		}
	}
	return tags.Only(numbers...)
}

func (b *slowBiller) Preview(q billing.Question) (billing.Answer, error) {
	b.previews.Add(1)
	time.Sleep(time.Millisecond)
	if b.fails.Load() {
		return billing.Answer{}, errors.New("the disk has failed")
	}
	start := q.Until.Window(time.Hour)
	for number, size := range tenantSizes {
		if q.Wanted.Has(uint32(number)) {
			time.Sleep(time.Duration(size) * time.Microsecond)
			row := billing.Line{Tenant: tenantNames[number], Usage: billing.Usage{Running: wide.OfInt(size * int64(q.Until-start))}}
			testkit.Must(0, q.Visit(start, &row))
		}
	}
	return billing.Answer{Closed: billing.Progress{Through: start}, Charged: billing.Progress{Through: q.Until}}, nil
}

func startDesk(t *testing.T) (*desk, *slowBiller) {
	biller := new(slowBiller)
	d := newDesk(biller, t.Context().Done())
	go d.run(t.Context())
	return d, biller
}

func TestRequestsThatComeTogetherShareAPreview(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, biller := startDesk(t)
		var askers sync.WaitGroup
		for i := range 1000 {
			time.Sleep(time.Millisecond)
			askers.Go(func() { testkit.Must(d.viewOf(t.Context(), fmt.Sprint(i))) })
		}
		askers.Wait()
		if n := biller.previews.Load(); n > 125 {
			t.Errorf("1,000 requests in a second took %d previews", n)
		}
	})
}

func TestALargeTenantStaysFreshAndDelaysNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, biller := startDesk(t)
		ask := func(tenant string, longestWait time.Duration) {
			t.Helper()
			began := time.Now()
			v := testkit.Must(d.viewOf(t.Context(), tenant))
			if age := biller.Shown().Sub(v.asOf); time.Since(began) > longestWait || age > 2200*time.Millisecond || len(v.rows) != 1 {
				t.Fatalf("after %v, %s has %d rows that are %v old", time.Since(began), tenant, len(v.rows), age)
			}
		}
		ask("huge", time.Second)
		for range 200 {
			time.Sleep(50 * time.Millisecond)
			ask("huge", 0)
			ask("small", longestPause)
		}
		time.Sleep(time.Minute)
		ask("small", longestPause)
		ask("huge", time.Second)

		biller.fails.Store(true)
		var err error
		for began := time.Now(); err == nil && time.Since(began) < 3*time.Second; time.Sleep(50 * time.Millisecond) {
			_, err = d.viewOf(t.Context(), "huge")
		}
		if err == nil {
			t.Error("the last view is given out although previews fail")
		}
	})
}

func TestUsageIsAsOfTheSlowestCellThatAnswers(t *testing.T) {
	read := []core.Position{{Cursor: cell.Cursor{Cell: 1, Index: 5}, Shown: 100}, {Cursor: cell.Cursor{Cell: 2}, Shown: 900}}
	var p present
	for _, c := range []struct {
		when   string
		landed *cell.Watermark
		want   event.Time
	}{
		{"is being read", &cell.Watermark{Cursor: cell.Cursor{Cell: 1, Index: 6}}, 100},
		{"is quiet", &cell.Watermark{Cursor: read[0].Cursor}, 800},
		{"is down", nil, 900},
		{"is back with a backlog", &cell.Watermark{Cursor: cell.Cursor{Cell: 1, Index: 6}}, 100},
	} {
		p.note(&survey.Fleet{Cells: []survey.Cell{{CellID: 1, Watermark: c.landed, CellClock: 800}}}, read)
		if got := p.time(read); got != c.want {
			t.Errorf("while a cell %s, usage is as of %d, want %d", c.when, got, c.want)
		}
	}
}

func TestHeldByLeavesOutTheHostsThatHoldOnlyOtherTenants(t *testing.T) {
	var fleet survey.Fleet
	for host, tenants := range map[string]*cell.HeldTenants{
		"all": nil, "named": {Count: 2, Names: []string{"acme", "b"}}, "perhaps": {Count: 500, Names: []string{"a"}}, "others": {Count: 1, Names: []string{"b"}},
	} {
		fleet.HeldBy = append(fleet.HeldBy, survey.Holder{Holder: cell.Holder{Producer: event.Producer{Host: host}, Reason: cell.Unreachable, Tenants: tenants}})
	}
	fleet.HeldBy = append(fleet.HeldBy, survey.Holder{Holder: cell.Holder{Reason: cell.Healthy}})
	var hosts []string
	for _, h := range holdersOf(&fleet, "acme") {
		hosts = append(hosts, h.Host)
	}
	if slices.Sort(hosts); !slices.Equal(hosts, []string{"all", "named", "perhaps"}) {
		t.Errorf("acme is held by %q", hosts)
	}
}

func TestTooManyLinesAreLeftOutAndTheTotalStays(t *testing.T) {
	s := &newBreakdown("", time.Hour).closed
	for i := range bills.MaxUsageLines + 2 {
		if i == bills.MaxUsageLines && len(totalOf(s).Lines) != i {
			t.Errorf("%d lines give %d", i, len(totalOf(s).Lines))
		}
		s.AddRow(&billing.Line{Usage: billing.Usage{Running: billing.Sum{1}}}, true)
		s.AddLine(&lines.Line{Dimensions: sets.Dimensions(fmt.Sprintf(`{"n":"%d"}`, i)), Time: lines.Time{{1}}})
	}
	if total := totalOf(s); !total.LinesOmitted || len(total.Lines) > 0 || total.RunningUS.Int64() != bills.MaxUsageLines+2 {
		t.Errorf("the total is %v, with %d lines", total.RunningUS, len(total.Lines))
	}
}

func TestAServerWithNoBillerIsUnavailable(t *testing.T) {
	if _, err := NewServer(nil).answer(context.Background(), &query{tenant: "acme"}); cell.CodeOf(err) != cell.Unavailable {
		t.Errorf("it answers %v", err)
	}
}

func FuzzQuery(f *testing.F) {
	f.Add("tenant=a&by=sandbox&limit=7&cursor=" + (&place{Tenant: xxh3.HashString("a"), To: 5}).cursor())
	f.Add("tenant=%ff&from=2027-01-04T10:00:00Z&to=2027-01-04T09:00:00%2B01:00")
	f.Add("tenant=a;by=window&limit=-1")
	f.Fuzz(func(t *testing.T, text string) {
		q, err := parseQuery(&http.Request{URL: &url.URL{RawQuery: text}})
		if code := cell.CodeOf(err); err != nil && code != cell.Invalid && code != cell.BadCursor {
			t.Errorf("the refusal %v has the code %q", err, code)
		}
		if err == nil && (q.tenant == "" || q.from > q.to || q.limit < 1 || q.limit > maxLimit) {
			t.Errorf("%+v was accepted", q)
		}
		if err == nil && q.after != nil && *testkit.Must(parsePlace(q.after.cursor(), q.tenant)) != *q.after {
			t.Errorf("the cursor of %+v is another place", q.after)
		}
	})
}
