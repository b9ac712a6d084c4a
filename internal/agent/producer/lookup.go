package producer

import (
	"context"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Rehearse is the journal's.
func (p *Producer) Rehearse(ctx context.Context, events journal.Events) error {
	if err := p.lockBy(ctx); err != nil {
		return err
	}
	defer p.mu.Unlock()
	return p.journal.Rehearse(events, p.cfg.Clock.Now())
}

// MayHaveID is the journal's.
func (p *Producer) MayHaveID(id string) (may bool) {
	p.locked(func() { may = p.journal.MayHaveID(id, p.cfg.Clock.Now()) })
	return may
}

// Clock is the journal's, which its trackers must read too.
func (p *Producer) Clock() clock.Clock { return p.cfg.Clock }

// OwnUptime is the journal's.
func (p *Producer) OwnUptime(t event.Time, read event.Uptime) event.Uptime {
	if p.uptimeLead != 0 {
		p.locked(func() { read = p.journal.OwnUptime(t, read) })
	}
	return read
}

// Lookup says what the journal makes of normalized events, and saves none. Those that it knows are synced, and with AckLanded have landed.
func (p *Producer) Lookup(ctx context.Context, events journal.Events) (found []journal.Found, err error) {
	if err := p.lockBy(ctx); err != nil {
		return nil, err
	}
	var waiting *sharedCommit
	var confirmation *journal.Confirmation
	func() {
		defer p.mu.Unlock()
		confirmation = p.journal.ConfirmAll()
		if found, err = p.journal.Lookup(events, p.cfg.Clock.Now()); p.newest != nil {
			if done, _ := p.newest.commit.Result(); !done {
				waiting = p.newest
			}
		}
	}()
	if err == nil && waiting != nil {
		err = p.share(ctx, waiting, false)
	}
	if err == nil && confirmation != nil && slices.ContainsFunc(found, func(f Found) bool { return f.Known }) {
		_, err = p.confirm(ctx, confirmation, nil, time.Now())
	}
	return found, err
}
