package producer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/shipper"
)

// reconnectWait is how long a take waits for a connection before it is refused. A restart or a new epoch takes less.
const reconnectWait = 300 * time.Millisecond

// errPaused says that an append has not been made, because the journal is about to change its mode of acknowledgement.
var errPaused = errors.New("appends are paused")

// notLanded is the error of an append whose events are in the journal, and have not landed in time.
type notLanded struct {
	error
	p            *Producer
	confirmation *journal.Confirmation
	saved        []Saved
}

func (e *notLanded) Unwrap() error { return e.error }

// WaitLonger gives the same events another AckTimeout, and returns as their append does. Unlike a retry, it repeats no event that lacks an id.
func (e *notLanded) WaitLonger(ctx context.Context) ([]Saved, error) {
	return e.p.confirm(ctx, e.confirmation, e.saved, time.Now())
}

// appendWhenReady is appendOnce, after any short wait that the mode of acknowledgement calls for.
func (p *Producer) appendWhenReady(ctx context.Context, call *journal.Call, events journal.Events) ([]Saved, error) {
	saved, err := p.appendOnce(ctx, call, events, true)
	if errors.Is(err, errSlept) {
		p.noteSuspensions(ctx)
		saved, err = p.appendOnce(ctx, call, events, true)
	}
	if errors.Is(err, errPaused) || errors.Is(err, errSlept) { // an event that has to go without its note is marked
		p.within(ctx, shipper.LongestAckPause, func() bool { return !p.shipper.PausesAppends(p.cfg.Clock.Now()) })
		saved, err = p.appendOnce(ctx, call, events, false)
	}
	if errors.Is(err, journal.ErrCutOff) && p.within(ctx, min(reconnectWait, p.cfg.AckTimeout/2), p.shipper.CanLand) {
		saved, err = p.appendOnce(ctx, call, events, false)
	}
	return saved, err
}

// within is until with a time limit. It reports whether the condition was reached.
func (p *Producer) within(ctx context.Context, limit time.Duration, reached func() bool) bool {
	wait, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return p.until(wait, reached) == nil
}

// confirm returns the results of a synced append once its events have landed. The AckTimeout counts from called.
func (p *Producer) confirm(ctx context.Context, c *journal.Confirmation, saved []Saved, called time.Time) ([]Saved, error) {
	wait, cancel := context.WithDeadline(ctx, called.Add(p.cfg.AckTimeout))
	defer cancel()
	var never error
	err := p.until(wait, func() (landed bool) {
		landed, never = p.shipper.Confirmed(c)
		return landed || never != nil
	})
	switch {
	case never != nil:
		return nil, never
	case err == nil:
		return saved, nil
	case ctx.Err() != nil:
		return nil, fmt.Errorf("the events have not landed, and may yet: %w", ctx.Err())
	case errors.Is(err, errClosed):
		return nil, cell.Errorf(cell.NotLanded, "the journal was closed before the events had landed; they may yet land, so send them again with the same ids")
	}
	why := "the cell has not confirmed them"
	if detail := p.Status().Detail; detail != "" {
		why = detail
	}
	err = cell.Errorf(cell.NotLanded, "the events have not landed within %v (%s); they may yet land, so send them again with the same ids", p.cfg.AckTimeout, why)
	return nil, &notLanded{err, p, c, saved}
}
