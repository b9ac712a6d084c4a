package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/sample"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	seeds     = flag.Uint64("seeds", 60, "how many endpoints the seeded test tries")
	firstSeed = flag.Uint64("first", 0, "the first endpoint's seed")
)

// choosy is an endpoint that fails for one tenant and one marker, and the windows that are delivered to it.
type choosy struct {
	windows []bills.Page // one for each
	closed  int

	forTenant, forMarker, forEmpty, forRate int // statuses
	badMarker                               string
	// With harsh, each window fills a page, a gateway cuts off every batch of over two events, and a restart may lose the state.
	harsh bool

	mu      sync.Mutex
	allowed int // requests until the next pause
	taken   map[string]bool
}

const badTenant = "tenant-0"

func (c *choosy) Wait(_ context.Context, cursor bills.Cursor, _ int, _ time.Duration) (*bills.Page, error) {
	from, _ := strconv.Atoi(string(cursor))
	to := c.closed
	if c.harsh {
		to = min(to, from+1)
	}
	page := &bills.Page{Cursor: bills.Cursor(strconv.Itoa(to)), More: to < c.closed}
	for _, window := range c.windows[from:to] {
		page.Rows, page.Windows = append(page.Rows, window.Rows...), append(page.Windows, window.Windows...)
	}
	return page, nil
}

func (c *choosy) RoundTrip(request *http.Request) (*http.Response, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	body, status := testkit.Must(io.ReadAll(request.Body)), http.StatusOK
	switch c.allowed--; {
	case c.allowed < 0:
		status = c.forRate
	case c.harsh && bytes.Count(body, []byte("specversion")) > 2:
		status = http.StatusGatewayTimeout
	case string(body) == "[]":
		status = c.forEmpty
	case bytes.Contains(body, []byte(`"`+badTenant+`"`)):
		status = c.forTenant
	case bytes.Contains(body, []byte(c.badMarker)):
		status = c.forMarker
	}
	if status == http.StatusOK {
		var events []struct{ ID string }
		testkit.OK(json.Unmarshal(body, &events))
		for _, e := range events {
			c.taken[e.ID] = true
		}
	}
	return &http.Response{StatusCode: status, Body: http.NoBody}, nil
}

func (c *choosy) receiver() *Receiver {
	receiver := testkit.Must(Open(testkit.Must(ParseURL("http://127.0.0.1")), deliver.Options{Secret: newSecret})).(*Receiver)
	receiver.endpoint.client.Transport = c
	return receiver
}

func markerID(window bills.Page) string { return fmt.Sprint("window-", int64(window.Windows[0].Start)) }

func newChoosy(random *rand.Rand) *choosy {
	oneOf := func(statuses ...int) int { return statuses[random.IntN(len(statuses))] }
	c := &choosy{
		forTenant: oneOf(400, 422, 500, 500), forMarker: oneOf(200, 422, 500), forEmpty: oneOf(200, 400, 404, 500, 502), forRate: oneOf(429, 503),
		taken: map[string]bool{},
	}
	const tenants, windows = 4, 4
	markers := sample.Markers(windows)
	for rows := range slices.Chunk(sample.Rows(tenants, windows), tenants) {
		if random.IntN(3) == 0 { // the bad row fills a request
			rows[0].Lines[0].Dimensions = map[string]string{"padding": strings.Repeat("x", batchBytes)}
		}
		if len(c.windows) < windows-1 {
			rows = rows[:oneOf(0, 1, 1, tenants)]
		}
		c.windows = append(c.windows, bills.Page{Rows: rows, Windows: []bills.Window{markers[len(c.windows)].Window}})
	}
	c.badMarker = markerID(c.windows[random.IntN(windows)])
	return c
}

func testChoosy(t *testing.T, random *rand.Rand, harsh bool) {
	c, rate := newChoosy(random), []int{1, 2, 1000}[random.IntN(3)]
	store := testkit.Must(state.InMemory(t.Context(), "test"))
	defer func() { testkit.Check(t, store.Close()) }()
	c.harsh = harsh
	var courier *deliver.Courier
	restart := func() {
		if harsh && random.IntN(2) == 0 {
			testkit.Check(t, store.Close())
			store = testkit.Must(state.InMemory(t.Context(), "test"))
		}
		courier = &deliver.Courier{Source: c, Receiver: c.receiver(), State: store}
	}
	round := func(steps int) {
		for courier.Reoffer(); courier.Reoffering() && steps > 0; steps-- {
			c.allowed = rate
			_, _ = courier.Step(t.Context()) // an error that lasts shows below
		}
	}
	finish := func() {
		for range 2 { // the first may only finish a page that had failed
			round(200)
		}
	}
	for restart(); c.closed < len(c.windows); round(random.IntN(12)) {
		if c.closed++; random.IntN(2) == 0 {
			restart()
		}
	}
	finish()
	for _, window := range c.windows {
		for _, row := range window.Rows {
			if kept := len(testkit.Must(store.KeptAmong(t.Context(), []string{row.ID}))) > 0; kept != (row.Tenant == badTenant) || kept == c.taken[row.ID] {
				t.Fatalf("the row of %s at %v is kept: %v, and taken: %v", row.Tenant, row.Start, kept, c.taken[row.ID])
			}
		}
	}
	if listed := testkit.Must(store.Findings(t.Context())); (len(listed) == 1) != (c.forMarker != http.StatusOK) {
		t.Fatalf("a marker draws %d, and %v is listed", c.forMarker, listed)
	}
	c.forTenant, c.forMarker = http.StatusOK, http.StatusOK
	finish()
	for _, window := range c.windows {
		if !c.taken[markerID(window)] || slices.ContainsFunc(window.Rows, func(row bills.Row) bool { return !c.taken[row.ID] }) {
			t.Fatalf("the mended endpoint lacks a part of %s", markerID(window))
		}
	}
	if listed := testkit.Must(store.Findings(t.Context())); len(listed) > 0 {
		t.Errorf("%v is still listed", listed)
	}
}

func TestOneBadRowOrMarkerHoldsUpNoOtherWhateverTheEndpointAnswers(t *testing.T) { testSeeds(t, false) }

func TestOneBadRowHoldsUpNoOtherWithFullPagesAGatewayAndLostStates(t *testing.T) { testSeeds(t, true) }

func testSeeds(t *testing.T, harsh bool) {
	for seed := *firstSeed; seed < *firstSeed+testkit.Seeds(*seeds); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { testChoosy(t, rand.New(rand.NewPCG(seed, 0)), harsh) })
	}
}

// fullFirstPage is a source whose first window fills a page.
type fullFirstPage struct{ *choosy }

func (f fullFirstPage) Wait(ctx context.Context, cursor bills.Cursor, limit int, wait time.Duration) (*bills.Page, error) {
	if cursor == "" {
		return &bills.Page{Rows: f.windows[0].Rows, Cursor: "1", More: true}, nil
	}
	return f.choosy.Wait(ctx, cursor, limit, wait)
}

func TestABadTenantThatFillsTheFirstPageHoldsUpNoOther(t *testing.T) {
	rows := sample.Rows(2, 1)
	c := &choosy{
		windows: []bills.Page{{Rows: rows[:1]}, {Rows: rows[1:]}}, closed: 2, allowed: 1000, taken: map[string]bool{},
		forTenant: http.StatusInternalServerError, forMarker: http.StatusOK, forEmpty: http.StatusOK,
	}
	store := testkit.Must(state.InMemory(t.Context(), "test"))
	defer store.Close()
	courier := &deliver.Courier{Source: fullFirstPage{c}, Receiver: c.receiver(), State: store}
	for range 20 {
		if _, err := courier.Step(t.Context()); !errors.Is(err, deliver.ErrRefusesAll) {
			testkit.Check(t, err)
		}
	}
	if kept := testkit.Must(store.CountRefused(t.Context())); kept != 1 || !c.taken[rows[1].ID] {
		t.Errorf("%d rows are kept, and these were taken: %v", kept, c.taken)
	}
}
