package biller

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/usage"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// serveUsage has a biller answer requests for usage, and returns a function that makes one.
func serveUsage(config *Config, surveyed ...survey.Cell) func(query string) *httptest.ResponseRecorder {
	server, mux := usage.NewServer(func(context.Context) *survey.Fleet { return &survey.Fleet{Cells: surveyed} }), http.NewServeMux()
	server.Mount(mux)
	config.Beside, config.OnOpened = server.Run, server.Opened
	return func(query string) *httptest.ResponseRecorder {
		reply := httptest.NewRecorder()
		mux.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "http://127.0.0.1/v1/usage?"+query, nil))
		return reply
	}
}

const tirelessTenants, tirelessSandboxes = 4, 10

// tireless is sandboxes that never stop. Those of the even tenants have no event after their claims, and so close early.
func tireless() billingtest.History {
	h := billingtest.History{Cells: 2, Window: time.Minute, End: minute(40)}
	for cell := range h.Cells {
		j := billingtest.Journal{Cell: cell, Producer: event.Producer{Host: "h", Epoch: 1}, Level2From: 1}
		for at, kind := billingtest.Start, event.Claim; at < h.End; at, kind = at.Add(10*time.Second), event.Renew {
			for n := cell; n < tirelessTenants*tirelessSandboxes; n += h.Cells {
				if tenant := n / tirelessSandboxes; kind == event.Claim || tenant%2 == 1 {
					region := []event.Label{{Name: "region", Text: fmt.Sprint(n % 3)}}
					j.Events = append(j.Events, event.Event{Type: kind, Tenant: fmt.Sprint("t", tenant), Sandbox: fmt.Sprint(n), Time: at, Dimensions: region})
				}
			}
		}
		h.Journals = append(h.Journals, j)
	}
	return h
}

func checkTirelessTotal(t *testing.T, u *bills.Usage, total bills.Total, from, to event.Time) {
	want, inLines := tirelessSandboxes*int64(to-from), int64(0)
	for _, line := range total.Lines {
		inLines += line.RunningUS.Int64()
	}
	if total.RunningUS.Int64() != want || inLines != want {
		t.Errorf("from %v to %v the tenant ran %d µs, and its usage is %+v", from, to, want, u)
	}
}

// Two billers take over from each other as each is stopped, while requests overlap with all their stages.
func TestClosedAndOpenUsageMeetWhileRivalsCloseByTenant(t *testing.T) {
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, dsn := tireless(), fresh()
		var checked atomic.Int32
		random := testkit.Rand(1)
		keepAsking := func(ctx context.Context, ask func(string) *httptest.ResponseRecorder) {
			for !t.Failed() && clock.Sleep(ctx, time.Millisecond) {
				reply := ask(fmt.Sprintf("tenant=t%d&from=%v", random.IntN(tirelessTenants), billingtest.Start))
				var u bills.Usage
				if err := json.Unmarshal(reply.Body.Bytes(), &u); err != nil || reply.Code != http.StatusOK && reply.Code != http.StatusServiceUnavailable {
					t.Errorf("the reply is %d %s: %v", reply.Code, reply.Body, err)
				} else if u.ClosedThrough > billingtest.Start { // until then, some claims may be unread
					checkTirelessTotal(t, &u, u.Closed, billingtest.Start, u.ClosedThrough)
					checkTirelessTotal(t, &u, u.Open, u.ClosedThrough, u.AsOf)
					checked.Add(1)
				}
			}
		}
		run := func(memory int64, end event.Time) {
			cells, config := cellsOf(h, 1), Config{DB: dsn, Memory: memory, ByTenant: true}
			for _, c := range cells {
				h.AddEarly(c.pages, rand.New(rand.NewPCG(1, c.id)))
				c.pace = 5 * time.Second / time.Duration(len(c.pages))
			}
			ask := serveUsage(&config)
			ctx, stop := context.WithCancel(t.Context())
			var asker sync.WaitGroup
			defer asker.Wait()
			defer stop()
			asker.Go(func() { keepAsking(ctx, ask) })
			if err := billUntil(ctx, config, cells, end); err != nil {
				t.Error(err)
			}
		}
		var billers sync.WaitGroup
		for memory, stopAt := range map[int64]event.Time{16 << 10: minute(12), DefaultMemory: minute(26)} {
			billers.Go(func() {
				run(memory, stopAt)
				run(memory, h.End)
			})
		}
		billers.Wait()
		checkBills(t, dsn, h, billingtest.Start)
		if t.Log(checked.Load(), "replies were checked"); checked.Load() < 20 {
			t.Error("that is too few")
		}
	})
}
