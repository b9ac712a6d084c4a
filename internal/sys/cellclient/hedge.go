package cellclient

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// hedgeAfter is how long Hedge waits for one replica before it also asks the next.
const hedgeAfter = 40 * time.Millisecond

// Hedge is Call for a cheap query that a bill waits for. Call takes over a second to give up a
// frozen replica. Hedge asks the others meanwhile, and returns the first answer.
func Hedge[Reply any](ctx context.Context, c *Client, method, path string, in any) (Reply, error) {
	var reply Reply
	if err := c.Find(ctx); err != nil {
		return reply, err
	}
	type answer struct {
		addr  string
		reply Reply
		err   error
	}
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := c.Replicas()
	answers := make(chan answer, len(replicas))
	for i, addr := range replicas {
		go func() {
			a := answer{addr: addr, err: cell.Errorf(cell.Unavailable, "replica %s was not asked", addr)}
			if i == 0 || clock.Sleep(asking, time.Duration(i)*hedgeAfter) {
				a.err = c.try(asking, addr, method, path, in, &a.reply)
			}
			answers <- a
		}()
	}
	for range replicas {
		if a := <-answers; a.err == nil {
			c.prefer(a.addr)
			return a.reply, nil
		}
	}
	err := c.Call(ctx, method, path, in, &reply) // which retries, and chooses among the errors
	return reply, err
}
