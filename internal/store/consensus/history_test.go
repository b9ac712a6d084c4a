package consensus

import (
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func clusterWithHistory(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, seed, 3)
	c.runFor(20 * time.Second)
	return c
}

func TestACopyKeepsToItsBudgetAndGoesOnAfterRetention(t *testing.T) {
	testkit.Slow(t)
	c := clusterWithHistory(t, 3)
	leader, emptied, _ := c.roles()
	emptied.wipe()
	emptied.maxBytes = leader.Log().Bytes() / 2
	emptied.start()
	c.reaches(15*time.Second, func() bool {
		if got := emptied.Log().Bytes(); got > emptied.maxBytes+c.segmentBytes {
			t.Fatalf("the log takes %d bytes of %d", got, emptied.maxBytes)
		}
		return false
	})
	if detail := emptied.View().Status.Detail; !strings.Contains(detail, "--max-bytes") {
		t.Fatalf("the replica says %q", detail)
	}
	c.retain = 100
	c.converge()
}

func TestP3ACopySurvivesACrashAtEveryStep(t *testing.T) {
	testkit.Slow(t)
	c := clusterWithHistory(t, 4)
	for ops := 20; ops < 400; ops += 19 {
		_, emptied, _ := c.roles()
		emptied.wipe()
		emptied.disk.DieAfter(ops)
		emptied.start()
		c.until("the crash", func() bool { return emptied.Core == nil || emptied.disk.Dead() })
		emptied.reboot()
		emptied.disk.SetCapacity(memdisk.DefaultCapacity)
		emptied.start()
		c.converge()
		if !emptied.intact() {
			t.Fatalf("the log is damaged after a crash at operation %d", ops)
		}
	}
}
