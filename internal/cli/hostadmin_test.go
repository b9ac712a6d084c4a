package cli

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAnAdoptionWaitsForTheHostsAgentToReconnect(t *testing.T) {
	r := feedtest.NewLog(1, 0).Serve(t, 1, link.Options{})[0]
	var asked atomic.Int64
	r.Mux.HandleFunc("GET /v1/hosts", func(w http.ResponseWriter, _ *http.Request) {
		next := cell.Host{Producer: event.Producer{Host: "h", Epoch: 2}, State: cell.StateLive, Connected: asked.Add(1) > 1}
		httpapi.Reply(w, cell.HostPage{Hosts: []cell.Host{next}})
	})
	admin := hostAdmin{&storeFlags{Store: addrs{r.Addr}}, &console{Err: io.Discard}, "h"}
	testkit.Check(t, admin.checkOthers(t.Context(), event.Producer{Host: "h", Epoch: 1}, true))
}
