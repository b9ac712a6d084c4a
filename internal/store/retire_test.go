package store_test

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// oldDisk leaves a/1 with a backlog, whose first event has since been retried under a/2. It will go on as a/3.
func (c *testCell) oldDisk() (dir string) {
	dir = c.TempDir()
	c.check(c.host("a", dir).Close())
	old := testkit.Must(producer.Open(producer.Config{Host: "a", Dir: dir, Cell: "test", Replicas: []string{testkit.FreeAddr(c.ip)}, Net: c.net(link.Host, "a")}))
	retried := event.Event{Type: event.Reap, Tenant: "acme", Sandbox: "sb", ID: "once", Time: event.TimeOf(time.Now())}
	testkit.Must(old.Append(testkit.Context(c), []event.Event{retried}))
	testkit.Must(old.Append(testkit.Context(c), []event.Event{{Type: event.Claim, Tenant: "acme", Sandbox: "running"}}))
	c.check(old.Close())
	replacement := c.host("a", "")
	testkit.Must(replacement.Append(testkit.Context(c), []event.Event{retried}))
	c.check(replacement.WaitLanded(testkit.Context(c)))
	return dir
}

func (c *testCell) awaitState(epoch event.Epoch, want cell.State) {
	c.Helper()
	testkit.Eventually(c, "an epoch to be "+string(want), func() bool {
		var list struct{ Hosts []cell.Host }
		c.get("/v1/hosts?host=a", &list)
		return len(list.Hosts) >= int(epoch) && list.Hosts[epoch-1].State == want
	})
}

func TestP6ARetirementFollowsAJournalToItsNewEpoch(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	dir, done := c.oldDisk(), make(chan struct{})
	go func() {
		defer close(done)
		c.command(0, "a/3 has retired, and all 2 of its events", "host", "retire", "a/1")
	}()
	defer func() { <-done }()
	c.awaitState(1, cell.StateFenced)
	old := c.host("a", dir)
	c.awaitState(3, cell.StateFenced)
	testkit.Must(old.Append(testkit.Context(c), []event.Event{{Type: event.Reap, Tenant: "acme", Sandbox: "running"}}))
}

func TestP6AnEpochWhoseJournalHasGoneOnIsNotDone(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	c.host("a", c.oldDisk())
	c.awaitState(1, cell.StateRetired)
	c.stops[0]()
	c.start(0)
	c.command(1, "do not wipe the disk of a/1: its journal has gone on as a/3", "host", "retire", "a/1")
	c.command(0, "a/3 has retired", "host", "retire", "a/3", "--force")
	c.command(0, "a/3 has retired", "host", "retire", "a/1")
}
