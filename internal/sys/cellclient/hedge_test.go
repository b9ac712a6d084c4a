package cellclient

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The replica that is asked first answers its probes but never the query, so Call would wait for ever.
func TestHedgePassesOverAReplicaThatDoesNotAnswer(t *testing.T) {
	var asked atomic.Int32
	var addrs []string
	for range 3 {
		replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path != "/v1/query":
				httpapi.Reply(w, cell.Status{})
			case asked.Add(1) == 1:
				<-r.Context().Done()
			default:
				httpapi.Reply(w, "answer")
			}
		}))
		t.Cleanup(replica.Close)
		addrs = append(addrs, replica.Listener.Addr().String())
	}
	reply, err := Hedge[string](testkit.Context(t), New(testkit.Must(link.New(link.Options{})), roster.Target{Addrs: addrs}), http.MethodGet, "/v1/query", nil)
	if reply != "answer" || err != nil {
		t.Fatalf("got %q, %v", reply, err)
	}
}
