package producer

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// Hold takes the present time for an event that comes later, and returns once that is synced.
// Concurrent calls share a sync. A ttl of zero is 30 s.
func (p *Producer) Hold(ttl time.Duration) (Hold, error) { return p.HoldFor(p.ctx, "", ttl) }

// HoldFor is Hold for an event of the given tenant. ctx limits only the wait for its grant.
func (p *Producer) HoldFor(ctx context.Context, tenant string, ttl time.Duration) (hold Hold, err error) {
	call := new(journal.Call)
	err = p.withGrants(ctx, call, func() (err error) {
		p.locked(func() {
			hold, err = p.journal.HoldFor(call, tenant, ttl, p.cfg.Clock.Now())
			p.wakeGrants()
		})
		return err
	})
	for err == nil {
		var synced bool
		var next chan struct{}
		p.locked(func() {
			synced, err = p.journal.HoldSynced(hold.Token)
			next = p.holdsSynced
			p.wakeHolds()
		})
		if synced {
			return hold, nil
		} else if err != nil {
			break
		}
		select {
		case <-next:
		case <-p.ctx.Done():
			p.Release(hold.Token)
			err = errClosed
		}
	}
	return Hold{}, err
}

// Release ends a hold. An unknown token is ignored.
func (p *Producer) Release(token string) {
	p.locked(func() {
		p.journal.Release(token)
		p.wakeHolds()
	})
}

// Holds lists the live holds, the oldest first.
func (p *Producer) Holds() (holds []Hold) {
	p.locked(func() { holds = p.journal.ListHolds(p.cfg.Clock.Now()) })
	return holds
}

// wakeHolds has the holds synced, if they need it. The lock must be held.
func (p *Producer) wakeHolds() {
	if p.journal.HoldsUnsynced() {
		p.holdsNow.raise()
	}
}

// syncHolds has a goroutine of its own, so that a hold never waits for a commit or a chore.
func (p *Producer) syncHolds() {
	var last string
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-p.holdsNow:
		}
		_, err := p.do(p.journal.NextHoldSync)
		if err != nil && err.Error() != last {
			last = err.Error()
			p.cfg.Log.Error("the holds cannot be synced", "error", err)
		}
		p.locked(func() {
			close(p.holdsSynced)
			p.holdsSynced = make(chan struct{})
			if p.shipper.BoundIsHeld() {
				p.sendNow.raise()
			}
		})
	}
}
