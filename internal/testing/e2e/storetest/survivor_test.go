package storetest

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP1HostsLandAgainWhatTheOnlySurvivorCannotRead(t *testing.T) {
	c := newCell(t, 3)
	l := c.startLoad()
	c.check(c.reader(nil).Register(testkit.Context(c), "slow", cell.Cursor{}))
	leader, others := c.roles()
	survivor := others[0]
	l.flows()
	path := survivor.segments()[0]
	middle, written := len(testkit.Must(os.ReadFile(path)))/2, time.Now()
	testkit.Eventually(c, "a checkpoint", func() bool {
		info, err := os.Stat(survivor.dir + "/checkpoint.b")
		return err == nil && info.ModTime().After(written)
	})
	for _, r := range c.replicas {
		r.kill()
	}
	leader.restore("")
	others[1].restore("")
	segment := testkit.Must(os.ReadFile(path))
	segment[middle] ^= 1
	c.check(os.WriteFile(path, segment, 0o600))
	for _, r := range c.replicas {
		r.start()
	}
	testkit.Eventually(c, "the scrub", func() bool { return strings.Contains(survivor.logged(), "the log is damaged") })
	c.run("cell", "recover", "--replica", survivor.addr, "--watermark", event.TimeOf(time.Now()).String())
	survivor.says("--confirm")
	c.run("cell", "recover", "--replica", survivor.addr, "--confirm")
	l.verify()
}
