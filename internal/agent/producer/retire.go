package producer

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// idlePoll is how often a host that is to retire looks whether its sandboxes have stopped.
const idlePoll = 100 * time.Millisecond

// Retire waits until no sandbox is running and no hold is open, seals the journal, and returns once
// it has landed and left the minimum. The seal is the proof, so it needs nobody's leave.
func (p *Producer) Retire(ctx context.Context) error {
	if err := p.WaitEnrolled(ctx); err != nil && cell.CodeOf(err) != cell.Sealed {
		return fmt.Errorf("the host has not retired, as it has not finished enrolling: %w", err)
	}
	if err := p.sealOnceIdle(ctx); err != nil {
		return fmt.Errorf("the host has not retired: %w", err)
	}
	p.sendNow.raise()
	if err := p.awaitLeft(ctx); err != nil {
		return fmt.Errorf("the journal is sealed, but the host has not left the watermark, so keep its disk: %w", err)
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
	const mostNamed = 10
	j, now := p.journal, p.cfg.Clock.Now()
	if p.ctx.Err() != nil {
		return errClosed
	}
	if j.State().Seal != nil {
		return nil
	}
	j.Flush() // a claim may be waiting for its sync
	if running := j.Covered(now); len(running) > 0 {
		var names []string
		for _, s := range running[:min(len(running), mostNamed)] {
			names = append(names, fmt.Sprintf("%q of %q", s.Sandbox, s.Tenant))
		}
		return cell.Errorf(cell.Conflict, "sandboxes are still running (%d), and would be billed to the end of their leases: %s", len(running), strings.Join(names, ", "))
	}
	if holds := j.Holds(now); holds > 0 {
		return cell.Errorf(cell.Conflict, "holds are still open (%d)", holds)
	}
	return j.Seal()
}
