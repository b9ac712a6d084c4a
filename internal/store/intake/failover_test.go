package intake

import (
	"testing"
	"time"
)

// BenchmarkANewLeaderWelcomesALargeCell times the part of a failover that is the leader's loop's alone.
func BenchmarkANewLeaderWelcomesALargeCell(b *testing.B) {
	c := newCrowd(b, 15_000)
	for b.Loop() {
		b.StopTimer()
		c.second()
		c.failOver()
		b.StartTimer()
		const perMillisecond = 64 // as they are told of the leader
		for i, h := range c.hosts {
			if c.hosts[i] = c.dial(h.again()); i%perMillisecond == 0 {
				c.run(time.Millisecond)
			}
		}
		c.settle()
	}
}
