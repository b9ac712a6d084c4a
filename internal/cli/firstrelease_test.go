package cli

import (
	"io/fs"
	"maps"
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// firstReleaseCell gives no version, and of the query for hosts knows only "host". rack7-a leaves when it is fenced.
func firstReleaseCell(t *testing.T) *feedtest.Replica {
	r := feedtest.NewLog(1, 0).Serve(t, 1, link.Options{})[0]
	var fenced atomic.Bool
	r.Mux.HandleFunc("POST /v1/hosts/rack7-a/1/fence", func(w http.ResponseWriter, _ *http.Request) {
		fenced.Store(true)
		w.WriteHeader(http.StatusNoContent)
	})
	r.Mux.HandleFunc("GET /v1/hosts", func(w http.ResponseWriter, request *http.Request) {
		var page cell.HostPage
		for _, name := range []string{"rack7-a", "rack7-gone", "rack8-a"} {
			h := cell.Host{Producer: event.Producer{Host: name, Epoch: 1}, State: cell.StateLive}
			if name == "rack7-gone" || name == "rack7-a" && fenced.Load() {
				h.State = cell.StateRetired
			}
			if only := request.URL.Query().Get("host"); only == "" || only == name {
				page.Hosts = append(page.Hosts, h)
			}
		}
		httpapi.Reply(w, page)
	})
	return r
}

func TestHostFiltersHoldAgainstACellOfTheFirstRelease(t *testing.T) {
	r := firstReleaseCell(t)
	if out, _ := askReplica(t, r, 0, "", "host", "list", "--prefix", "rack7-", "--names"); out != "rack7-a/1\n" {
		t.Errorf("the list is %q", out)
	}
	askReplica(t, r, 0, "", "host", "retire", "rack7-a", "--force", "--timeout", "30s")
}

func TestAdoptLeavesAJournalAsItIsForACellOfTheFirstRelease(t *testing.T) {
	wantAdoptionRefused(t, "../store/testdata/v1/fleet/waiting", firstReleaseCell(t), "runs release 0.1")
}

func TestAdoptLeavesAJournalAsItIsForACellOfTheSecondRelease(t *testing.T) {
	r := feedtest.NewLog(1, 0).Serve(t, 1, link.Options{})[0]
	r.Version.Store("0.2.0")
	wantAdoptionRefused(t, "../store/testdata/v1/fleet/waiting", r, "runs release 0.2:")
	wantAdoptionRefused(t, "../agent/journal/testdata/v0.2.0", r, "runs release 0.2:")
}

func wantAdoptionRefused(t *testing.T, journal string, r *feedtest.Replica, words string) {
	dir := t.TempDir()
	testkit.Check(t, os.CopyFS(dir, os.DirFS(journal)))
	contents := func() map[string]string {
		files := map[string]string{}
		for _, file := range testkit.Must(os.ReadDir(dir)) {
			files[file.Name()] = string(testkit.Must(fs.ReadFile(os.DirFS(dir), file.Name())))
		}
		return files
	}
	before := contents()
	askReplica(t, r, 1, words, "host", "adopt", "--from", dir, "--witness-dir", t.TempDir(), "--timeout", "30s")
	if !maps.Equal(contents(), before) {
		t.Error("the journal has changed")
	}
}

func TestRetireLeavesAHostThatIsAwayUnfencedInACellThatWouldNotWaitForItsSandboxes(t *testing.T) {
	r := firstReleaseCell(t)
	askReplica(t, r, 1, "runs a release before 0.3", "host", "retire", "rack7-a", "--timeout", "30s")
	if out, _ := askReplica(t, r, 0, "", "host", "list", "--prefix", "rack7-", "--names"); out != "rack7-a/1\n" {
		t.Errorf("it was fenced all the same: the list is %q", out)
	}
}
