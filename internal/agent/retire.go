package agent

import (
	"context"

	"github.com/larchpoint/plimsoll/host"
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
	cfg.Log.Info("retiring, once no sandbox is running", "timeout", cfg.RetireTimeout.String())
	ctx, cancel := context.WithTimeout(serving, cfg.RetireTimeout)
	defer cancel()
	return journal.Retire(ctx)
}
