package consensus

import (
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
)

func TestP7NobodyCanVouchForAReplicaThatHasLostItsLog(t *testing.T) {
	for _, lost := range []string{"/data/log/manifest", "/data/log/"} {
		for _, recovers := range []bool{false, true} {
			c := newCluster(t, 1, 3)
			leader, emptied, behind := c.roles()
			behind.kill()
			c.runFor(time.Second)
			leader.kill()
			emptied.reboot()
			for _, path := range emptied.disk.Paths() {
				if strings.HasPrefix(path, lost) {
					c.must(emptied.disk.Remove(path))
				}
			}
			behind.start()
			for range 2 {
				emptied.reboot()
				emptied.start()
				c.runFor(2 * time.Second)
				if err := emptied.Vouch(); cell.CodeOf(err) != cell.Conflict {
					t.Fatalf("without %s*, a vouch gives %v", lost, err)
				}
			}
			if recovers {
				emptied.kill()
				behind.startsLife(behind.Recover)
				continue
			}
			leader.start()
			c.converge()
			c.must(emptied.Vouch())
		}
	}
}
