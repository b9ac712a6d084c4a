package agent

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	retryWait = journal.RetryWait
	// leastToRetire is how much of the timeout is never spent on waiting for retries.
	leastToRetire = 5 * time.Second
)

// awaitExit returns once the agent should stop serving. With RetireOnExit it retires the host first,
// while the daemon can still save its sandboxes' stops. An agent that has failed does not retire.
func awaitExit(serving, asked context.Context, cfg Config, journal *host.Journal) error {
	select {
	case <-serving.Done():
		return nil
	case <-asked.Done():
	}
	if !cfg.RetireOnExit {
		return nil
	}
	retire, message := journal.Retire, "retiring, once no sandbox is running"
	if cfg.ForceRetire {
		retire, message = journal.ForceRetire, "retiring, whatever is running"
	}
	cfg.Log.Info(message, "timeout", cfg.RetireTimeout.String())
	ctx, cancel := context.WithTimeout(serving, cfg.RetireTimeout)
	defer cancel()
	// The daemon may have a claim that the journal could not take.
	clock.Sleep(ctx, min(retryWait, max(cfg.RetireTimeout-leastToRetire, 0)))
	return retire(ctx)
}
