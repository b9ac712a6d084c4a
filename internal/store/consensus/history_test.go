package consensus

import (
	"fmt"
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

func TestBug3961AVoterKeepsToItsBudget(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.runFor(5 * time.Second)
	_, follower, _ := c.roles()
	follower.cfg.MaxBytes = 2 * follower.Log().Bytes()
	c.runFor(15 * time.Second)
	var wrong error
	if got := follower.Log().Bytes(); got > follower.cfg.MaxBytes {
		wrong = fmt.Errorf("the log takes %d bytes of %d", got, follower.cfg.MaxBytes)
	}
	testkit.KnownBug(t, 3961, wrong)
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
