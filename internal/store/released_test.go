package store_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// releasedFleet is a replica and its hosts' journals, as release 0.1.0 left them. Its make.sh tells their stories.
const releasedFleet = "testdata/v1/fleet"

// original makes a copy of a journal pass for the directory that was written.
type original struct {
	disk.OS
	identity string
}

func (o original) Identity(path string) (string, error) {
	if filepath.Base(path) == "lock" {
		return o.identity, nil
	}
	return o.OS.Identity(path)
}

func (c *testCell) openReleased(name string) *producer.Producer {
	const frameHead = 12
	dir := c.TempDir()
	c.check(os.CopyFS(dir, os.DirFS(filepath.Join(releasedFleet, name))))
	var state struct{ Host, Identity string }
	text := string(testkit.Must(os.ReadFile(filepath.Join(dir, "state")))[frameHead:])
	c.check(json.NewDecoder(strings.NewReader(text)).Decode(&state))
	p, err := producer.Open(producer.Config{Host: state.Host, Dir: dir, Replicas: c.addrs, Net: c.configs[0].Net, FS: original{identity: state.Identity}})
	c.check(err)
	c.Cleanup(func() { _ = p.Close() })
	return p
}

func (c *testCell) awaitHosts(want string) {
	c.Helper()
	var got []string
	for deadline := time.Now().Add(30 * time.Second); strings.Join(got, ", ") != want; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("the hosts are\n%s, want\n%s", strings.Join(got, ", "), want)
		}
		var page cell.HostPage
		c.get("/v1/hosts", &page)
		got = nil
		for _, h := range page.Hosts {
			got = append(got, fmt.Sprint(h.Producer, " ", h.State, " ", h.LandedSeq))
		}
	}
}

func TestP1TheJournalsOfTheFirstReleaseLandEachEventOnce(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := loneCell(t, filepath.Join(releasedFleet, "replica"))
	c.addrs[0], c.configs[0].Advertise, c.configs[0].MaxBytes = "127.77.0.1:7400", "127.77.0.1:7400", 0
	c.start(0)
	var hosts []*producer.Producer
	for _, name := range []string{"waiting", "lost", "forked", "forked-copy", "rejoined", "diverged"} {
		hosts = append(hosts, c.openReleased(name))
	}
	// The fork that had not been finished is compared with the log, and lands its own events.
	c.awaitHosts("diverged/1 live 3, diverged/2 live 2, forked/1 live 4, forked/2 live 2, " +
		"lost/1 lost 2, lost/2 live 2, rejoined/1 retired 2, rejoined/2 live 2, waiting/1 live 4")
	// The backup has replaced its original.
	c.check(c.operator.Call(testkit.Context(c), http.MethodPost, "/v1/hosts/diverged/1/lost", map[string]string{"reason": "forked"}, nil))
	var page struct{ Events []struct{ Sandbox string } }
	c.get("/v1/events", &page)
	var landed []string
	for _, e := range page.Events {
		landed = append(landed, e.Sandbox)
	}
	slices.Sort(landed)
	want := strings.Fields(`diverged-1 diverged-2 diverged-3 diverged-4 diverged-5
		forked-1 forked-2 forked-3 forked-4 forked-copy-3 forked-copy-4
		lost-1 lost-2 lost-3 lost-4 rejoined-1 rejoined-2 rejoined-3 rejoined-4 waiting-1 waiting-2 waiting-3 waiting-4`)
	if !slices.Equal(landed, want) {
		t.Errorf("%v have landed", landed)
	}
	for _, p := range hosts {
		c.sealed(c.save(p, 1, 0))
	}
}
