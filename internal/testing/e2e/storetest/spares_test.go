package storetest

import (
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP1ASpareLetsAVoterRebootWhileAnotherIsDead(t *testing.T) {
	c := newCell(t, 3, "--swap-after", "2s")
	l := c.startLoad()
	dead, others := c.roles()
	spare := c.newReplica()
	c.run("cell", "add", "--spare", "--replica", spare.addr)
	isIdle := func() bool { return spare.status().Role == cell.Spare }
	testkit.Eventually(c, "the spare to serve", isIdle)

	dead.powerOff()
	testkit.Eventually(c, "`status` to show the swap", func() bool {
		_, output := c.try("status")
		return strings.Contains(output, "the spare "+spare.addr+" votes in place of "+dead.addr)
	})
	l.flows()
	others[0].powerOff()
	l.flows()
	others[0].start()
	c.roles()

	dead.restore("")
	dead.start()
	testkit.Eventually(c, "the spare to give its vote back", isIdle)
	l.verify()
}
