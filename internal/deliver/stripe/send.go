package stripe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/account"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
)

const (
	day = 24 * time.Hour

	batchEvents  = 50_000 // in memory at once
	outageLanes  = 32     // when this many lanes fail with no success between, the rest are left for the next try
	serverErrors = 5      // after this many, an event is held so that it stalls no other event

	// Stripe's limits on the combinations of dimensions.
	customerCombinations = 100    // for a customer's meter
	hourlyCombinations   = 10_000 // for a meter in an hour
)

// hold is the reason why an event is listed and not sent. The event is considered again after the
// pause, or sooner if the mapping changes or the delivery restarts.
type hold struct {
	kind, reason string
	pause        time.Duration
}

func (h *hold) Error() string { return h.reason }

func holdf(kind string, pause time.Duration, format string, args ...any) error {
	return &hold{kind, fmt.Sprintf(format, args...), pause}
}

// sendDue sends or holds every event that is due.
func (r *Receiver) sendDue(ctx context.Context) error {
	began := time.Now()
	for {
		events, err := r.outbox.DueEvents(ctx, began, batchEvents)
		if err != nil || len(events) == 0 {
			return err
		}
		if err := r.refreshMeters(ctx); err != nil {
			return err
		}
		if err := r.outbox.Update(ctx, func(tx *outbox.Tx) error { return r.remap(tx, events) }); err != nil {
			return err
		}
		if err := r.readCalendarAhead(ctx, events); err != nil {
			return err
		}
		if err := r.sendLanes(ctx, byLane(events)); err != nil {
			return err
		}
	}
}

// remap brings the events that Stripe cannot have up to date with the mapping and the account's meters.
func (r *Receiver) remap(tx *outbox.Tx, events []outbox.Event) error {
	for i := range events {
		e := &events[i]
		if e.Tried != 0 {
			continue
		}
		e.MeterID = r.meters[e.EventName].ID
		if meter := r.mapping.Meter(e.EventName); meter != nil {
			maps.DeleteFunc(e.Dimensions, func(name, _ string) bool { return !slices.Contains(meter.Dimensions, name) })
		}
		if customer := r.mapping.Customers[e.Tenant]; customer != "" && customer != e.Customer {
			e.Customer = customer
			if err := tx.Save(e); err != nil {
				return err
			}
		}
	}
	return nil
}

// inSendingOrder puts the events that Stripe may have before those that it cannot have.
func inSendingOrder(a, b outbox.Event) int {
	return cmp.Or(cmp.Compare(min(b.Tried, 1), min(a.Tried, 1)), cmp.Compare(a.Number, b.Number))
}

// byLane groups events by lane. The longest lanes come first, since a lane's events go one at a time.
func byLane(events []outbox.Event) [][]outbox.Event {
	slices.SortFunc(events, inSendingOrder)
	lanes := map[outbox.Lane][]outbox.Event{}
	for _, e := range events {
		lanes[e.Lane] = append(lanes[e.Lane], e)
	}
	return slices.SortedFunc(maps.Values(lanes), func(a, b []outbox.Event) int {
		return cmp.Or(cmp.Compare(len(b), len(a)), inSendingOrder(a[0], b[0]))
	})
}

func (r *Receiver) sendLanes(ctx context.Context, lanes [][]outbox.Event) error {
	var senders errgroup.Group
	senders.SetLimit(r.account.Concurrency())
	var failedInARow atomic.Int32
	for _, lane := range lanes {
		if failedInARow.Load() >= outageLanes {
			break
		}
		senders.Go(func() error {
			for i := range lane {
				if err := r.sendOrHold(ctx, &lane[i]); err != nil {
					failedInARow.Add(1)
					return err
				}
				failedInARow.Store(0)
			}
			return nil
		})
	}
	return senders.Wait()
}

// sendOrHold leaves an event due only if it returns an error.
func (r *Receiver) sendOrHold(ctx context.Context, e *outbox.Event) error {
	if r.mapping.Settled[e.Identifier] || e.Tried == 0 && e.WindowStart.Std().Before(r.mapping.From) {
		return r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.Remove(e) })
	}
	err := r.send(ctx, e)
	if account.IsRejection(err) {
		err = holdf(rejected, 10*time.Minute, "%v", err)
	}
	if h, held := errors.AsType[*hold](err); held {
		detail := fmt.Sprintf("%v of %s for %s: %s", e.Value, e.EventName, e.Customer, h.reason)
		return r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.Hold(e, h.kind, detail, time.Now().Add(h.pause)) })
	}
	if err != nil {
		return err
	}
	return r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.MarkSent(e, checkTime(e)) })
}

// send returns nil once Stripe has the event, or a *hold if the event must wait.
func (r *Receiver) send(ctx context.Context, e *outbox.Event) error {
	if problem := r.meterProblem(e.EventName); problem != "" {
		return holdf(noMeter, time.Minute, "%s", problem)
	}
	if !e.Value.FitsStripe() {
		return holdf(pastLimit, day, "Stripe takes at most %d digits", quantity.MaxDigits)
	}
	decided := time.Now()
	late, err := r.lateness(ctx, e)
	if err != nil {
		return err
	}
	if !identifierProtects(e) || late != "" {
		if found, err := r.lookFor(ctx, e); found || err != nil {
			return err
		}
	}
	if late != "" {
		if err := r.moveToOpenInvoice(ctx, e, late); err != nil {
			return err
		}
	}
	rest, err := r.uncovered(ctx, e)
	if err != nil {
		return err
	}
	if err := r.markTried(ctx, e, rest); err != nil {
		return err
	}
	return r.call(ctx, e, decided.Add(decisionLife))
}

// markTried saves an event as it is about to be sent, or returns a *hold.
func (r *Receiver) markTried(ctx context.Context, e *outbox.Event, rest quantity.Quantity) error {
	var held error
	err := r.outbox.Update(ctx, func(tx *outbox.Tx) error {
		err := r.admit(tx, e, rest)
		if _, isHold := errors.AsType[*hold](err); isHold { // it must not fail the transaction, which other events share
			held = err
			return tx.Save(e)
		}
		if err != nil {
			return err
		}
		return tx.MarkTried(e, time.Now())
	})
	if err != nil {
		return err
	}
	return held
}

// admit leaves the part `rest` of an event to a new event, and returns a *hold if the event cannot be tried now.
func (r *Receiver) admit(tx *outbox.Tx, e *outbox.Event, rest quantity.Quantity) error {
	if err := r.splitOff(tx, e, rest); err != nil {
		return err
	}
	confusing, err := tx.WouldConfuse(e)
	if err != nil {
		return err
	}
	if confusing {
		return holdf(unconfirmed, time.Minute, "it waits until another event of the same minute is confirmed")
	}
	return admitDimensions(tx, e)
}

// admitDimensions returns a *hold if Stripe would accept the event and then drop it for its dimensions.
func admitDimensions(tx *outbox.Tx, e *outbox.Event) error {
	if len(e.Dimensions) == 0 {
		return nil
	}
	admitted, err := tx.Admit(e.MeterID+" "+e.Customer, 0, e.Dimensions, customerCombinations)
	if err != nil {
		return err
	}
	if !admitted {
		return holdf(pastLimit, day, "%v would pass Stripe's %d combinations of dimensions for a customer's meter", e.Dimensions, customerCombinations)
	}
	admitted, err = tx.Admit(e.MeterID, time.Now().Truncate(time.Hour).Unix(), e.Dimensions, hourlyCombinations)
	if err != nil || admitted {
		return err
	}
	return holdf(pastLimit, 10*time.Minute, "%v would pass Stripe's %d combinations of dimensions for a meter in an hour", e.Dimensions, hourlyCombinations)
}

// call sends an event that is saved as tried. The event in memory still has the time of its previous try.
func (r *Receiver) call(ctx context.Context, e *outbox.Event, deadline time.Time) error {
	timely, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	duplicate, failure := r.account.Send(timely, r.meters[e.EventName], account.Event{
		Identifier: e.Identifier, Customer: e.Customer, Value: e.Value.String(), Time: time.Unix(e.Time, 0), Dimensions: e.Dimensions,
	})
	if duplicate && e.Tried == 0 {
		if err := r.noteLostState(ctx); err != nil {
			return err
		}
	}
	if !account.HadNoEffect(failure) {
		e.Tried = time.Now().Unix()
	}
	if failure == nil {
		r.sent.Inc()
		r.lastSent.Store(e.Tried)
		return nil
	}
	if account.IsServerError(failure) {
		e.Failures++
	}
	if err := r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.Save(e) }); err != nil {
		return err
	}
	if account.IsServerError(failure) && e.Failures >= serverErrors {
		return holdf(unconfirmed, time.Minute, "%v", failure)
	}
	return failure
}
