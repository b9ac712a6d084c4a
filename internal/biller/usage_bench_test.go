package biller

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

var usageRate = flag.Int("usagerate", 1000, "requests a second in BenchmarkUsage")

// BenchmarkUsage is BenchmarkFleet's case "short", with requests for usage throughout its live part. They are sent on
// a fixed schedule, straight to the handler, and are timed from when they were due.
func BenchmarkUsage(b *testing.B) {
	for _, load := range []*usageLoad{
		{name: "any-tenant"},
		{name: "by-size", bySize: true},
		{name: "stalled", stall: 25 * time.Second},
	} {
		c := fleetCase{window: 30 * time.Second, every: 5 * time.Second, absence: load.stall, beside: load.start}
		b.Run(load.name, c.run)
	}
}

type usageLoad struct {
	name   string
	bySize bool // whether a tenant is asked about in proportion to its sandboxes, and not as often as any other
	stall  time.Duration

	mu          sync.Mutex
	waits, ages []time.Duration
	refused     int
}

// start sends requests from the fleet's live part on, until ctx ends. The function that it returns reports on them.
func (l *usageLoad) start(ctx context.Context, f *fleetClock, config *Config) (report func(*testing.B)) {
	send := serveUsage(config)
	var asking sync.WaitGroup
	asking.Go(func() {
		<-f.warmed
		for due := f.liveAt; clock.Sleep(ctx, time.Until(due)); due = due.Add(time.Second / time.Duration(*usageRate)) {
			asking.Go(func() { l.ask(ctx, send, f, due) })
		}
	})
	return func(b *testing.B) {
		asking.Wait()
		for name, times := range map[string][]time.Duration{"wait": l.waits, "age": l.ages} {
			slices.Sort(times)
			for _, percent := range []int{50, 90, 99} {
				b.ReportMetric(times[len(times)*percent/100].Seconds()*1e3, fmt.Sprintf("%s-p%d-ms", name, percent))
			}
		}
		b.ReportMetric(float64(l.refused), "refused")
	}
}

func (l *usageLoad) ask(ctx context.Context, send func(string) *httptest.ResponseRecorder, f *fleetClock, due time.Time) {
	tenants := *fleetSandboxes / 10
	tenant := 1 + rand.IntN(tenants)
	if l.bySize {
		tenant = int(math.Pow(float64(tenants), rand.Float64()))
	}
	reply := send(fmt.Sprintf("tenant=tenant-%04d", tenant))
	answeredAt := time.Now()
	var read struct {
		AsOf event.Time `json:"as_of"`
	}
	err := json.Unmarshal(reply.Body.Bytes(), &read)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waits = append(l.waits, answeredAt.Sub(due))
	if err == nil && reply.Code == http.StatusOK {
		l.ages = append(l.ages, answeredAt.Sub(f.due(read.AsOf)))
	} else if ctx.Err() == nil {
		l.refused++
	}
}
