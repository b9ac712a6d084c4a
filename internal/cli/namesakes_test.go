package cli

import (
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

func TestP6NeitherOfTwoMachinesIsRetiredWhileOneReconnects(t *testing.T) {
	testkit.Slow(t)
	for name, connected := range map[string]func(epoch event.Epoch, look int32) bool{
		"the older, for a moment": func(epoch event.Epoch, look int32) bool { return epoch == 2 || look > 2 },
		"the newer, for long":     func(epoch event.Epoch, _ int32) bool { return epoch == 1 },
		"both, for a moment":      func(_ event.Epoch, look int32) bool { return look > 1 },
		"each in turn":            func(epoch event.Epoch, look int32) bool { return (epoch == 2) == (look%2 == 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := feedtest.NewLog(1, 0).Serve(t, 1, link.Options{})[0]
			r.Mux.HandleFunc("POST /v1/hosts/h/{epoch}/fence", func(w http.ResponseWriter, request *http.Request) {
				t.Errorf("epoch %s was fenced", request.PathValue("epoch"))
				w.WriteHeader(http.StatusNoContent)
			})
			var looks atomic.Int32
			r.Mux.HandleFunc("GET /v1/hosts", func(w http.ResponseWriter, _ *http.Request) {
				var page cell.HostPage
				look := looks.Add(1)
				for _, epoch := range []event.Epoch{1, 2} {
					page.Hosts = append(page.Hosts, cell.Host{Producer: event.Producer{Host: "h", Epoch: epoch}, State: cell.StateLive, Connected: connected(epoch, look)})
				}
				httpapi.Reply(w, page)
			})
			askReplica(t, r, 1, "say which with --epoch", "host", "retire", "h", "--force")
		})
	}
}
