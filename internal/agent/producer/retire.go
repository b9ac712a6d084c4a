package producer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// idlePoll is how often a host that is to retire looks whether its sandboxes have stopped.
const idlePoll = 100 * time.Millisecond

// Retire waits until no sandbox is running and no hold is open, seals the journal, and returns once
// it has landed and left the minimum. The seal is the proof, so it needs nobody's leave. It fails if
// another epoch of the host is in the minimum, whose journal may be on this machine, or if a copy
// leaves sandboxes of its original running.
func (p *Producer) Retire(ctx context.Context) error { return p.retire(ctx, p.sealOnceIdle) }

// ForceRetire is Retire with no wait for sandboxes or holds. It saves an assumed reap for each sandbox that is running.
// If it cannot, it retires the host all the same, since the machine is going away, and then fails.
func (p *Producer) ForceRetire(ctx context.Context) error {
	var unreaped error
	reapAndSeal := func() error { // under the lock throughout, so that no caller's renew can follow a reap
		if p.ctx.Err() != nil {
			return errClosed
		}
		unreaped = p.reapAll()
		return p.journal.Seal()
	}
	err := p.retire(ctx, func(ctx context.Context) error { return p.exclusively(ctx, reapAndSeal) })
	return errors.Join(err, unreaped)
}

func (p *Producer) retire(ctx context.Context, seal func(context.Context) error) error {
	if err := p.WaitEnrolled(ctx); err != nil && cell.CodeOf(err) != cell.Sealed {
		return fmt.Errorf("the host has not retired, as it has not finished enrolling: %w", err)
	}
	if err := seal(ctx); err != nil {
		return fmt.Errorf("the host has not retired: %w", err)
	}
	err := p.leave(ctx)
	p.locked(func() { err = errors.Join(err, p.journal.CheckUnclaimed(p.cfg.Clock.Now())) })
	return err
}

// leave follows the seal, and returns once every epoch of the host has left the minimum.
func (p *Producer) leave(ctx context.Context) error {
	p.askAgain()
	p.sendNow.raise()
	if err := p.awaitLeft(ctx); err != nil {
		return fmt.Errorf("the journal is sealed, but the host has not left the watermark, so keep its disk: %w", err)
	}
	var others []event.Epoch
	var who event.Producer
	if p.locked(func() { others, who = p.shipper.Status().Others, p.journal.Producer() }); len(others) > 0 {
		return fmt.Errorf("only %v has retired, so do not wipe this machine: epochs %v of the host are still in the watermark, and may have events that have not landed; "+
			"`plimsoll host retire %s` gives the remedy for each", who, others, who.Host)
	}
	return nil
}

// sealOnceIdle returns, if ctx ends, what it was last waiting for.
func (p *Producer) sealOnceIdle(ctx context.Context) error {
	var busy error
	for {
		err := p.exclusively(ctx, p.sealIfIdle)
		switch {
		case cell.CodeOf(err) == cell.Conflict:
			busy = err
		case err != nil && ctx.Err() != nil:
			return cmp.Or(busy, err)
		default:
			return err
		}
		if !clock.Sleep(ctx, idlePoll) {
			return busy
		}
	}
}

// sealIfIdle gives a Conflict while an event is still to come that a sealed journal would refuse.
func (p *Producer) sealIfIdle() error {
	j, now := p.journal, p.cfg.Clock.Now()
	if p.ctx.Err() != nil {
		return errClosed
	}
	if j.State().Seal != nil {
		return nil
	}
	j.Flush() // a claim may be waiting for its sync
	if err := j.Busy(now); err != nil {
		return err
	}
	if p.saysFarewells && len(j.Farewells(journal.FarewellWait, now)) > 0 {
		return cell.Errorf(cell.Conflict, "the journal has yet to say which sandboxes a reboot has ended")
	}
	return j.Seal()
}

func (p *Producer) reapAll() error {
	if p.journal.State().Seal != nil {
		return nil
	}
	reaped, err := p.journal.ReapAll(p.cfg.Clock.Now())
	if reaped > 0 {
		p.cfg.Log.Warn("sandboxes were still running, and are taken to have ended", "count", reaped)
	}
	if err != nil {
		return fmt.Errorf("some running sandboxes could not be reaped, and will be billed to the end of their leases unless another host reaps them: %w", err)
	}
	return nil
}

// askAgain renews what a journal that has left knows of its host's other epochs, if any were in the minimum.
func (p *Producer) askAgain() {
	p.locked(func() {
		if status := p.shipper.Status(); status.Left && len(status.Stranded)+len(status.Others) > 0 {
			p.shipper.AskAgain()
			p.askNow.raise()
		}
	})
}
