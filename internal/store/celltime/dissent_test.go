package celltime

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Its kept time agrees with its wall clock, and that with the others, but the kept time not with them.
func TestAReplicaAtTheEdgeOfTheToleranceDoesNotDissentForEver(t *testing.T) {
	c := proven()
	c.wrong[2] = -time.Second
	c.keepers[2].Restore(Kept{Offset: clock.OffsetOf(start.Add(-Tolerance-500*time.Millisecond), 0)})
	if off, v := c.run(time.Second); off != 0 || v.Doubt != clock.Proven {
		t.Errorf("it is %v off, with doubt %d", off, v.Doubt)
	}
}
