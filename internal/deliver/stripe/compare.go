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
// Untried events are looked for too, in case a state was lost together with its witness.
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
	if moved := e.Time > e.WindowEnd; found || err != nil || !moved {
		return found, err
	}
	return false, r.checkNeverMoved(ctx, e)
}

// checkNeverMoved returns a *hold if a state that is now lost may have sent the event under some later date.
func (r *Receiver) checkNeverMoved(ctx context.Context, e *outbox.Event) error {
	if agrees, err := r.laneAgrees(ctx, e); agrees || err != nil {
		return err
	}
	return holdf(unconfirmed, time.Hour, "it missed its invoice, and a later invoice may have this event already: Stripe's summary has yet to confirm what was sent since")
}

// checkRemainders returns a *hold for an event that is made of remainders alone, if a state that was lost with its witness
// may have sent those. That state may have carried them to another window, whose identifier Stripe would never see repeated.
func (r *Receiver) checkRemainders(ctx context.Context, e *outbox.Event) error {
	if e.Tried != 0 || e.Origin == nil || !e.Origin.Remainders || e.WindowEnd > r.started.Unix() {
		return nil
	}
	return r.checkNoExcess(ctx, e.Lane, e.MeterID, "it is made of remainders")
}

// checkNoExcess returns a *hold if, since any known loss, Stripe has more in a lane than this state can have put there.
func (r *Receiver) checkNoExcess(ctx context.Context, lane outbox.Lane, meterID, concern string) error {
	end := nextMinute(time.Now())
	since, err := r.outbox.Beginning(ctx, end.Add(-time.Minute))
	if since = later(since, r.lossEnd()); err != nil || !since.Before(end) {
		return err
	}
	events, summary, err := r.bothSides(ctx, lane, meterID, since, end)
	if err != nil {
		return err
	}
	if excess := excessOver(events, summary); excess != "" {
		return holdf(unconfirmed, time.Hour, "%s, and %s", concern, excess)
	}
	// An event that the summary still lacks could hide the excess, so the time before any such event is compared by itself.
	settled := end
	for _, e := range events {
		if minute := time.Unix(e.Time, 0).Truncate(time.Minute); triedWithin(e, summaryLag) && minute.Before(settled) {
			settled = minute
		}
	}
	if settled.Equal(end) || !since.Before(settled) {
		return nil
	}
	if events, summary, err = r.bothSides(ctx, lane, meterID, since, settled); err == nil && excessOver(events, summary) != "" {
		return holdf(unconfirmed, time.Hour, "%s, and %s", concern, excessOver(events, summary))
	}
	return err
}

// excessOver says by how much a summary exceeds the most that the events can have put in it, or returns "".
func excessOver(events []outbox.Event, summary float64) string {
	var most quantity.Quantity
	for _, e := range events {
		if e.Value.Sign() > 0 && e.Tried != 0 || e.Sent && !triedWithin(e, summaryLag) {
			most = most.Plus(e.Value)
		}
	}
	excess := quantity.OfSummary(summary).Plus(most.Negated())
	if excess.Sign() <= 0 || most.Matches(summary) {
		return ""
	}
	return "Stripe has " + excess.String() + " more than this --state has sent"
}

// lookInMinute is lookFor, by the summary of the event's minute alone.
func (r *Receiver) lookInMinute(ctx context.Context, e *outbox.Event) (found bool, err error) {
	minute := time.Unix(e.Time, 0).Truncate(time.Minute)
	events, summary, err := r.bothSides(ctx, e.Lane, e.MeterID, minute, minute.Add(time.Minute))
	if err != nil {
		return false, err
	}
	var sent, tried, all quantity.Quantity // each includes the one before
	for _, other := range events {
		all = all.Plus(other.Value)
		if other.Sent || other.Tried != 0 {
			tried = tried.Plus(other.Value)
		}
		if other.Sent {
			sent = sent.Plus(other.Value)
		}
	}
	untried := e.Tried == 0
	switch {
	case untried && sent.Matches(summary):
		return false, nil
	case mayLag(events):
		return false, holdf(unconfirmed, time.Minute, "Stripe's summary may not have caught up yet")
	case sent.Matches(summary):
		return false, nil
	case !untried && sent.Plus(e.Value).Matches(summary):
		return true, nil
	case tried.Matches(summary):
		return !untried, nil
	case all.Matches(summary): // only another state can have sent the untried ones
		return false, r.stopAt(ctx, e)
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
	if agrees && slices.ContainsFunc(events, func(e outbox.Event) bool { return !e.Sent && e.Value.Sign() < 0 }) {
		// Usage and its credit can cancel in the total, so the first minute must agree too.
		if events, summary, err = r.bothSides(ctx, e.Lane, e.MeterID, from, from.Add(time.Minute)); err != nil {
			return false, err
		}
		agrees = outbox.SentTotal(events).Matches(summary)
	}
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
