package cli

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2411CellAddEndsIfTheNewReplicaDiesWhileItCopies(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var entries atomic.Int64
	added := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if entries.Load() > 0 {
			panic(http.ErrAbortHandler)
		}
		httpapi.Reply(w, map[string]int{"level": cell.HighestLevel})
	}))
	defer added.Close()
	leader := feedtest.NewLog(1, 0).Serve(t, 1, link.Options{})[0]
	leader.Mux.HandleFunc("POST /v1/cell/add", func(w http.ResponseWriter, _ *http.Request) {
		httpapi.Fail(w, cell.Errorf(cell.Unavailable, "it has copied the log up to entry 0 of %d", entries.Add(1)))
	})
	askReplica(t, leader, 1, "has stopped while it copied", "cell", "add", "--replica", added.Listener.Addr().String())
}
