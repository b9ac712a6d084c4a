package stripe

import (
	"context"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
)

// An event that Stripe accepted in the last day is refused as a duplicate, and an event that Stripe
// accepted earlier is in its summaries. So an event that the summaries lack is always safe to send.
// This holds even if the state was lost, or restored from an old copy.
const (
	identifierLife = day
	summaryLag     = time.Hour     // the time allowed for an accepted event to reach the summaries
	agreementLife  = 6 * time.Hour // with twice summaryLag, under half of identifierLife
)

// identifierProtects reports whether Stripe would refuse an event as a duplicate, if Stripe has it.
// No event is sent before its window ends, or tried unless it is young or was recently missing from the summaries.
func identifierProtects(e *outbox.Event) bool {
	comparedFirst := time.Duration(e.FirstTried-e.WindowEnd)*time.Second > identifierLife
	if e.Tried != 0 && comparedFirst {
		return time.Since(time.Unix(e.FirstTried, 0)) < identifierLife/2
	}
	return time.Since(time.Unix(e.WindowEnd, 0)) < identifierLife-time.Hour
}

// lookFor reports whether Stripe's summaries have an event. It returns a *hold if they do not show either way.
func (r *Receiver) lookFor(ctx context.Context, e *outbox.Event) (found bool, err error) {
	if e.Tried == 0 {
		if agrees, err := r.laneAgrees(ctx, e); agrees || err != nil {
			return false, err
		}
	}
	found, err = r.lookInMinute(ctx, e)
	if found && e.Tried == 0 {
		return true, r.noteLostState(ctx)
	}
	if moved := e.Time > e.WindowEnd; found || err != nil || !moved {
		return found, err
	}
	return false, r.checkNeverMoved(ctx, e)
}

// noteLostState records that Stripe has an event which this state never tried to send.
func (r *Receiver) noteLostState(ctx context.Context) error {
	return r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.PutLossSeen(time.Now()) })
}

// checkNeverMoved returns a *hold if a state that is now lost may have sent the event under some later date.
// Totals cannot tell such an event from another of the same value, so any sign of a loss is enough.
func (r *Receiver) checkNeverMoved(ctx context.Context, e *outbox.Event) error {
	const doubt = "it missed its invoice, and a later invoice may have this event already: %s"
	lost, err := r.outbox.LossSeenSince(ctx, e.WindowEnd)
	if err != nil {
		return err
	}
	if lost {
		return holdf(unconfirmed, day, doubt, "Stripe has events that this --state did not send")
	}
	if agrees, err := r.laneAgrees(ctx, e); agrees || err != nil {
		return err
	}
	return holdf(unconfirmed, time.Hour, doubt, "Stripe's summary has yet to confirm what was sent since")
}

// lookInMinute is lookFor, by the summary of the event's minute alone.
func (r *Receiver) lookInMinute(ctx context.Context, e *outbox.Event) (found bool, err error) {
	minute := time.Unix(e.Time, 0).Truncate(time.Minute)
	events, summary, err := r.bothSides(ctx, e.Lane, e.MeterID, minute, minute.Add(time.Minute))
	if err != nil {
		return false, err
	}
	var sent, tried, all quantity.Quantity // each includes the one before
	inferred := false                      // an event counts as sent only because a summary matched
	for _, other := range events {
		all = all.Plus(other.Value)
		if other.Sent || other.Tried != 0 {
			tried = tried.Plus(other.Value)
		}
		if other.Sent {
			sent = sent.Plus(other.Value)
			inferred = inferred || other.Tried == 0
		}
	}
	// Only a lost state can have sent untried events, and in any order. If Stripe has only some of
	// those, a total cannot say which, so untried events are found all together or not at all.
	untried := e.Tried == 0
	mayBeMissing := !untried || !inferred
	switch {
	case untried && mayBeMissing && sent.Matches(summary):
		return false, nil
	case mayLag(events):
		return false, holdf(unconfirmed, time.Minute, "Stripe's summary may not have caught up yet")
	case mayBeMissing && sent.Matches(summary):
		return false, nil
	case !untried && sent.Plus(e.Value).Matches(summary):
		return true, nil
	case mayBeMissing && tried.Matches(summary):
		return !untried, nil
	case all.Matches(summary):
		return true, nil
	}
	return false, holdf(unconfirmed, time.Hour, "Stripe has %s for the minute from %s, and %v is known to be sent, so Stripe may have this event already",
		decimal(summary), stamp(minute), sent)
}

func triedWithin(e outbox.Event, last time.Duration) bool {
	return time.Since(time.Unix(e.Tried, 0)) < last
}

// bothSides returns a lane's saved events in a range of times, and Stripe's total for the same range.
func (r *Receiver) bothSides(ctx context.Context, lane outbox.Lane, meterID string, from, to time.Time) ([]outbox.Event, float64, error) {
	summary, err := r.account.Summary(ctx, meterID, lane.Customer, from, to)
	if err != nil {
		return nil, 0, err
	}
	events, err := r.outbox.Events(ctx, lane, meterID, from, to)
	return events, summary, err
}

// laneAgrees reports whether, from an event's window on, Stripe has only what the state knows to be sent.
// Later events of the last two hours are left out, because their identifiers protect them. The answer
// is saved, because Stripe allows 40 times fewer summaries than events, and a backlog has many events in each lane.
func (r *Receiver) laneAgrees(ctx context.Context, e *outbox.Event) (bool, error) {
	now := time.Now()
	from, to := time.Unix(e.WindowEnd-1, 0).Truncate(time.Minute), now.Add(-2*summaryLag).Truncate(time.Minute)
	if !from.Before(to) {
		to = from.Add(time.Minute)
	}
	if agrees, known, err := r.outbox.Agreement(ctx, e.Lane, from, now); known || err != nil {
		return agrees, err
	}
	events, summary, err := r.bothSides(ctx, e.Lane, e.MeterID, from, to)
	if err != nil {
		return false, err
	}
	agrees := outbox.SentTotal(events).Matches(summary) && !mayLag(events)
	expires := now.Add(time.Minute)
	if agrees {
		expires = now.Add(agreementLife)
	}
	return agrees, r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.PutAgreement(e.Lane, from, expires, agrees) })
}

// mayLag reports whether Stripe's summary may still lack one of the sent events. Its lack could hide another event of the same value.
func mayLag(events []outbox.Event) bool {
	return slices.ContainsFunc(events, func(e outbox.Event) bool { return e.Sent && triedWithin(e, summaryLag) })
}
