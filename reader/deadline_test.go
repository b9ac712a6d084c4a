package reader_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// Each call is ended as soon as a server has it, which is long before the client would give that server up.
func TestCallsThatTheirCallerEndsReachEveryServerInTurn(t *testing.T) {
	const servers = 4
	var addrs []string
	asked := make(chan string)
	for range servers {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/status" {
				httpapi.Reply(w, cell.Status{})
				return
			}
			select {
			case asked <- r.Host:
			case <-r.Context().Done():
			}
			<-r.Context().Done()
		}))
		t.Cleanup(server.Close)
		addrs = append(addrs, server.Listener.Addr().String())
	}
	client, biller := open(t, reader.Options{Replicas: addrs}), testkit.Must(reader.OpenBiller(reader.BillerOptions{Addresses: addrs}))
	for name, call := range map[string]func(context.Context){
		"replica": func(ctx context.Context) { _, _ = client.Watermark(ctx) },
		"biller":  func(ctx context.Context) { _, _ = biller.Usage(ctx, bills.UsageQuery{Tenant: "t"}) },
	} {
		reached := map[string]bool{}
		for calls := 0; len(reached) < servers; calls++ {
			if calls == 10*servers {
				t.Errorf("%d calls asked no %s but %v", calls, name, reached)
				break
			}
			ctx, end := context.WithCancel(t.Context())
			var calling sync.WaitGroup
			calling.Go(func() { call(ctx) })
			reached[<-asked] = true
			end()
			calling.Wait()
			call(ctx) // which asks nobody, and so passes nobody over
		}
	}
}

func TestAPollThatItsCallerEndsLeavesOnlyAFrozenBiller(t *testing.T) {
	var addrs []string
	polled := make(chan bool)
	for _, healthy := range []bool{false, true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("wait") {
				polled <- healthy
			} else if healthy {
				httpapi.Reply(w, struct{}{})
				return
			}
			<-r.Context().Done()
		}))
		t.Cleanup(server.Close)
		addrs = append(addrs, server.Listener.Addr().String())
	}
	biller, inARow := testkit.Must(reader.OpenBiller(reader.BillerOptions{Addresses: addrs})), 0
	testkit.Eventually(t, "three polls in a row to go to the healthy biller", func() bool {
		ctx, end := context.WithCancel(t.Context())
		var calling sync.WaitGroup
		calling.Go(func() { _, _ = biller.BillsPage(ctx, "", 0, time.Minute) })
		if inARow++; !<-polled {
			inARow = 0
		}
		end()
		calling.Wait()
		return inARow == 3
	})
}
