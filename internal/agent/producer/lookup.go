package producer

import (
	"context"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// Lookup says what the journal makes of normalized events, and saves none. Those that it knows are synced.
func (p *Producer) Lookup(ctx context.Context, events journal.Events) (found []journal.Found, err error) {
	if err := p.lockBy(ctx); err != nil {
		return nil, err
	}
	var waiting *sharedCommit
	func() {
		defer p.mu.Unlock()
		if found, err = p.journal.Lookup(events, p.cfg.Clock.Now()); p.newest != nil {
			if done, _ := p.newest.commit.Result(); !done {
				waiting = p.newest
			}
		}
	}()
	if err == nil && waiting != nil {
		err = p.share(ctx, waiting, false)
	}
	return found, err
}
