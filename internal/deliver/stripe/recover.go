package stripe

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/account"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
)

// No event is sent for a window that a lost state may have sent. Such events are added up for each lane,
// and the lane's total is compared with Stripe's. Unlike the events, the total is the same in any order.

// lossEnd returns the whole minute before which a lost state has dated all that it sent. It is in 1970 if no state was lost.
func (r *Receiver) lossEnd() time.Time { return nextMinute(time.Unix(r.lostBefore.Load()+1, 0)) }

func nextMinute(t time.Time) time.Time { return t.Add(time.Minute - 1).Truncate(time.Minute) }

// compareTotals settles or lists some of the lanes that are in doubt.
func (r *Receiver) compareTotals(ctx context.Context) error {
	doubts, err := r.outbox.DueDoubts(ctx, time.Now(), checksAtOnce)
	if err != nil || len(doubts) == 0 {
		return err
	}
	if err := r.refreshMeters(ctx); err != nil {
		return err
	}
	if err := r.outbox.Update(ctx, r.rememberSettled); err != nil {
		return err
	}
	return inParallel(r.account.Concurrency(), doubts, func(doubt outbox.Doubt) error { return r.compareTotal(ctx, doubt) })
}

// compareTotal ends or lists a doubt.
func (r *Receiver) compareTotal(ctx context.Context, doubt outbox.Doubt) error {
	lost := time.Unix(r.lostBefore.Load(), 0)
	since, lacking, err := r.lacking(ctx, doubt)
	b := r.balanceOf(doubt, since, lacking)
	if err == nil && b.lacking.Sign() != 0 {
		b.trial, err = r.hadTrial(ctx, doubt.Lane, since)
	}
	due := b.proven()
	key := totalID{kind: difference, lane: doubt.Lane, lost: lost.Unix(), round: b.round, value: due}.String()
	if err != nil {
		due, key = doubt.Value, r.identifier(doubt.Customer, doubt.EventName, stamp(lost)) // for all that is known
	} else if due.Sign() != 0 && r.mapping.SendDifferences.Equal(lost) {
		err = r.checkNoExcess(ctx, doubt.Lane, r.meters[doubt.EventName].ID, "a later copy of the state may have sent this difference")
	}
	if account.IsRejection(err) || account.IsServerError(err) {
		err = holdf(unconfirmed, 10*time.Minute, "%v", err)
	}
	h, held := errors.AsType[*hold](err)
	switch {
	case held:
	case err != nil:
		return err
	case due.Sign() == 0, r.mapping.SendDifferences.Equal(lost):
		return r.outbox.Update(ctx, func(tx *outbox.Tx) error {
			dealtWith := doubt.Value.Plus(b.lacking.Negated())
			err := errors.Join(tx.EndDoubt(doubt, r.meters[doubt.EventName].ID, dealtWith, since), r.listUnproven(tx, doubt, since, b))
			if err != nil || due.Sign() == 0 {
				return err
			}
			return tx.Add(new(r.differenceEvent(doubt, key, due)))
		})
	default:
		h = &hold{kind: difference, pause: day, reason: fmt.Sprintf("the bills before %[1]s exceed Stripe's total by that much. "+
			"Settle each difference that was billed in another way, and then put `send_differences: %[1]s` in the mapping", stamp(lost))}
	}
	finding := state.Finding{Kind: h.kind, Key: key, Window: event.TimeOf(since), Tenant: doubt.Tenant, Detail: h.about(due, doubt.Lane)}
	return r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.ListDoubt(doubt, finding, time.Now().Add(h.pause)) })
}

// lacking returns the amount by which a lane's total before the loss exceeds Stripe's, and the time from which
// both are added up. It returns a *hold while either total may still change.
func (r *Receiver) lacking(ctx context.Context, doubt outbox.Doubt) (since time.Time, lacking quantity.Quantity, err error) {
	end := r.lossEnd()
	if since, err = r.outbox.Beginning(ctx, end.Add(-time.Minute)); err != nil {
		return since, lacking, err
	}
	_, through, err := r.options.State.Cursor(ctx)
	switch problem, wait := r.meterProblem(doubt.EventName), time.Until(end.Add(summaryLag)); {
	case err != nil:
		return since, lacking, err
	case problem != "":
		return since, lacking, holdf(noMeter, time.Hour, "%s", problem)
	case wait > 0:
		return since, lacking, holdf(unconfirmed, wait, "a lost state may have sent this, and Stripe's total will show that from %s", stamp(end.Add(summaryLag)))
	case through.Std().Unix() < r.lostBefore.Load():
		return since, lacking, holdf(unconfirmed, time.Minute, "a lost state may have sent this, and the windows before %s have yet to close", stamp(end))
	}
	events, summary, err := r.bothSides(ctx, doubt.Lane, r.meters[doubt.EventName].ID, since, end)
	switch total := outbox.SentTotal(events).Plus(doubt.Value); {
	case err != nil:
	case mayLag(events) || slices.ContainsFunc(events, func(e outbox.Event) bool { return !e.Sent && e.Tried != 0 }):
		err = holdf(unconfirmed, 10*time.Minute, "Stripe's summary may not have caught up yet")
	case !total.Matches(summary):
		lacking = total.Plus(quantity.OfSummary(summary).Negated())
	}
	return since, lacking, err
}

// hadTrial reports whether any of a lane's usage from since until the loss may have been free.
func (r *Receiver) hadTrial(ctx context.Context, lane outbox.Lane, since time.Time) (bool, error) {
	all, err := r.account.Subscriptions(ctx, lane.Customer)
	return mayBeFreeIn(all[lane.Customer], r.meters[lane.EventName].ID, account.Period{Start: since, End: r.lossEnd()}), err
}

// differenceEvent puts what Stripe lacks on the open invoice. A total has no dimensions.
func (r *Receiver) differenceEvent(doubt outbox.Doubt, key string, lacking quantity.Quantity) outbox.Event {
	now := time.Now()
	e := outbox.Event{
		Identifier: r.identifier(key, now.String()), Alias: key + queuedSuffix, Tenant: doubt.Tenant, Lane: doubt.Lane, Value: lacking,
		WindowStart: event.TimeOf(now), WindowEnd: now.Unix(), Time: now.Unix(), Carried: true,
	}
	if meter := r.mapping.Meter(now, doubt.EventName); meter != nil {
		e.Dimensions = meter.Payload(nil)
	}
	return e
}
