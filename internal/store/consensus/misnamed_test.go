package consensus

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// startAs starts a replica at its own address, with another's as its --advertise.
func (n *node) startAs(other *node) {
	own := n.addr
	n.addr = other.addr
	n.start()
	n.addr = own
}

func TestAReplicaThatAdvertisesAnothersAddressDisturbsNobody(t *testing.T) {
	for seed := range testkit.Seeds(uint64(8)) {
		c := newCluster(t, seed, 3)
		leader, healthy, wrong := c.roles()
		id, term, before, heard := healthy.state.ID, leader.state.Term, c.committed(), true
		if wrong.kill(); seed%2 == 0 {
			wrong.wipe()
		}
		wrong.startAs(healthy)
		c.reaches(3*time.Second, func() bool {
			heard = heard && leader.heard(datadir.Member{ID: id, Addr: healthy.addr}) != nil
			return false
		})
		if !heard || healthy.state.ID != id || leader.state.Term != term || c.committed() < before+100 {
			t.Fatalf("seed %d: the healthy replica was always heard: %v; %d entries were committed", seed, heard, c.committed()-before)
		}
		wrong.says("the cell reaches it at " + wrong.addr)
		wrong.kill()
		wrong.start()
		c.converge()
	}
}
