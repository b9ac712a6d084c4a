package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAnAdoptionWaitsForTheHostsAgentToReconnect(t *testing.T) {
	r := feedtest.NewLog(1, 0).Serve(t, 1, link.Options{})[0]
	var asked atomic.Int64
	r.Mux.HandleFunc("GET /v1/hosts", func(w http.ResponseWriter, _ *http.Request) {
		next := cell.Host{Producer: event.Producer{Host: "h", Epoch: 2}, State: cell.StateLive, Connected: asked.Add(1) > 1}
		httpapi.Reply(w, cell.HostPage{Hosts: []cell.Host{next}})
	})
	admin := hostAdmin{&storeFlags{Store: cellTarget{roster.Target{Addrs: []string{r.Addr}}}}, &console{Err: io.Discard}, "h"}
	testkit.Check(t, admin.checkOthers(t.Context(), event.Producer{Host: "h", Epoch: 1}, true))
}

// Release 0.1 ignores the choice of hosts, so a list of one rack would have every host.
func TestBug2089ACellOfAnOlderReleaseIsRefused(t *testing.T) {
	for _, status := range []cell.Status{{}, {Version: "v0.4.0", ReplicaLevel: cell.SecondLevel}, {Version: "0.5.0", ReplicaLevel: cell.SecondLevel}} {
		status.Cell, status.CellID = "old", 1
		old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { httpapi.Reply(w, status) }))
		expect(t, 1, "to 0.6.0 first", "host list --names --prefix rack7- --store "+old.Listener.Addr().String())
		old.Close()
	}
}

func TestBug2070ADiskIsKeptWhileAnotherEpochMayBeOnIt(t *testing.T) {
	const live, retired, lost, dropped = cell.StateLive, cell.StateRetired, cell.StateLost, cell.StateDropped
	for name, c := range map[string]struct {
		later  []cell.Host // the epochs from 2 on
		newest event.Epoch
		keep   bool
	}{
		"a rejoin":                   {[]cell.Host{{State: live}}, 1, true},
		"two rejoins":                {[]cell.Host{{State: retired}, {State: cell.StateFenced}}, 1, true},
		"a rejoin that has retired":  {[]cell.Host{{State: retired}}, 1, false},
		"a rejoin that was lost":     {[]cell.Host{{State: lost}}, 1, true},
		"a return after a drop":      {[]cell.Host{{State: dropped}, {State: live, BranchOf: 2}}, 1, true},
		"a return that has retired":  {[]cell.Host{{State: dropped}, {State: retired, BranchOf: 2}}, 1, false},
		"a restore":                  {[]cell.Host{{State: live, BranchOf: 1}}, 1, true},
		"a namesake that ran beside": {[]cell.Host{{State: live}}, 2, false},
		"unreadable events":          {[]cell.Host{{State: live, Reason: cell.Damaged}}, 2, true},
	} {
		epochs := append([]cell.Host{{State: retired}}, c.later...)
		for i := range epochs {
			epochs[i].Producer = event.Producer{Host: "h", Epoch: event.Epoch(i + 1)}
		}
		if err := checkSameDisk(epochs, epochs[0].Producer, c.newest); (err != nil) != c.keep {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestBug2070OnlyARunningAgentShowsThatALaterEpochIsElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		first cell.Host
		want  event.Epoch
	}{
		"running":       {cell.Host{State: cell.StateLive, Connected: true}, 2},
		"away":          {cell.Host{State: cell.StateLive}, 1},
		"forked":        {cell.Host{State: cell.StateLive, Reason: cell.Forked}, 1},
		"being adopted": {cell.Host{State: cell.StateFenced, Connected: true}, 1},
	} {
		c.first.Epoch = 1
		if got := newestBeside(c.first, []cell.Host{c.first, {Producer: event.Producer{Epoch: 2}}}); got != c.want {
			t.Errorf("%s: the epochs up to %d are passed over", name, got)
		}
	}
}
