package producer

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// grantRetry is the pause after the grants could not be synced.
const grantRetry = 200 * time.Millisecond

type (
	// Grant is the result of Producer.Grant.
	Grant = journal.Grant
	// Grants is the result of Producer.Grants.
	Grants = journal.Grants
)

// Grant returns the grant that covers a tenant. It asks for one if need be, and waits for it as a claim does.
func (p *Producer) Grant(ctx context.Context, tenant string) (grant Grant, err error) {
	call := new(journal.Call)
	err = p.withGrants(ctx, call, func() (err error) {
		p.locked(func() {
			grant, err = p.journal.Grant(call, tenant, p.cfg.Clock.Now())
			p.wakeGrants()
		})
		return err
	})
	return grant, err
}

// Grants lists the grants in use.
func (p *Producer) Grants() (grants Grants) {
	p.locked(func() { grants = p.journal.Grants() })
	return grants
}

// HasGrant reports whether a take of the tenant would be saved without waiting for a grant.
func (p *Producer) HasGrant(tenant string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.journal.GrantTable().From(tenant) != grants.Never
}

// withGrants makes a call, and again when the grants that it lacks have come, for up to GrantWait.
func (p *Producer) withGrants(ctx context.Context, call *journal.Call, try func() error) error {
	err := try()
	if cell.CodeOf(err) != cell.NoGrant {
		return err
	}
	defer p.locked(func() { p.journal.EndCall(call) })
	wait, cancel := context.WithTimeout(ctx, journal.GrantWait)
	defer cancel()
	for cell.CodeOf(err) == cell.NoGrant && p.until(wait, func() bool { return p.journal.Granted(call) }) == nil {
		err = try()
	}
	return err
}

// wakeGrants has the grants synced and their changes sent, if they need it. The lock must be held.
func (p *Producer) wakeGrants() {
	if p.journal.GrantsUnsynced() {
		p.grantsNow.raise()
	}
	if p.journal.GrantTable().HasChange() {
		p.sendNow.raise()
	}
}

// syncGrants has a goroutine of its own, so that a claim's grant waits for no commit or chore.
func (p *Producer) syncGrants() {
	var last string
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-p.grantsNow:
		}
		_, err := p.do(p.journal.NextGrantSync)
		if err != nil {
			if err.Error() != last {
				last = err.Error()
				p.cfg.Log.Error("the grants cannot be synced", "error", err)
			}
			clock.Sleep(p.ctx, grantRetry)
		}
		p.locked(func() {
			p.wakeGrants()
			p.announce()
		})
		p.sendNow.raise() // events may have waited for a start
	}
}
