package redial

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestOnlyAFailureLeadsToANewConnection(t *testing.T) {
	for _, silent := range []bool{false, true} {
		var dialled atomic.Int32
		doomed, giveUp := context.WithCancel(t.Context())
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/fail" {
				return
			}
			if silent {
				giveUp()
				<-r.Context().Done()
			}
			w.WriteHeader(http.StatusServiceUnavailable)
		}))
		server.EnableHTTP2 = true
		server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			dialled.Add(1)
			return ctx
		}
		server.StartTLS()
		transport := New(server.Client().Transport.(*http.Transport))
		transport.present.Load().made = time.Now().Add(-leastAge)
		get := func(ctx context.Context, path string, want int32) {
			reply, err := transport.RoundTrip(testkit.Must(http.NewRequestWithContext(ctx, http.MethodGet, server.URL+path, nil)))
			if err == nil {
				reply.Body.Close()
			}
			if dialled.Load() != want {
				t.Errorf("%d connections were made, want %d; the last request gave %v", dialled.Load(), want, err)
			}
		}
		get(t.Context(), "/", 1)
		get(doomed, "/fail", 1)
		get(t.Context(), "/", 2)
		giveUp()
		server.Close()
	}
}
