package consensus

import (
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
)

func TestOnlyAnAddressThatWasAMemberCanBeRemoved(t *testing.T) {
	c := newCluster(t, 1, 5)
	leader, gone, _ := c.roles()
	if err := leader.Remove("alias-of-"+gone.addr, true); cell.CodeOf(err) != cell.NotFound || !strings.Contains(err.Error(), leader.addr) {
		t.Fatalf("an address that is no member gave %v", err)
	}
	c.until("the removal", func() bool { return leader.Remove(gone.addr, false) == nil })
	gone.kill()
	leader.kill()
	c.outage(leader)
	c.must(c.leader().Remove(gone.addr, false)) // as when the reply was lost
}
