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

// about returns the detail of the finding for a held value.
func (h *hold) about(value quantity.Quantity, lane outbox.Lane) string {
	return fmt.Sprintf("%v of %s for %s: %s", value, lane.EventName, lane.Customer, h.reason)
}

func holdf(kind string, pause time.Duration, format string, args ...any) error {
	return &hold{kind, fmt.Sprintf(format, args...), pause}
}

// sendDue sends or holds every event that is due, unless the mapping is edited first.
func (r *Receiver) sendDue(ctx context.Context) error {
	for began := time.Now(); !r.mapping.Edited(); {
		events, err := r.outbox.DueEvents(ctx, began, batchEvents)
		if err != nil || len(events) == 0 {
			return err
		}
		if err := r.refreshMeters(ctx); err != nil {
			return err
		}
		if err := r.sendBatch(ctx, events); err != nil {
			return err
		}
		if err := r.outbox.Update(ctx, (*outbox.Tx).FinishRows); err != nil {
			return err
		}
	}
	return nil
}

// sendBatch signs the state before its first call and after its last, so that no copy from before or between passes for the latest.
func (r *Receiver) sendBatch(ctx context.Context, events []outbox.Event) error {
	err := r.outbox.Update(ctx, func(tx *outbox.Tx) (err error) {
		events, err = r.screen(tx, events)
		return err
	})
	if err != nil || len(events) == 0 {
		return err
	}
	needs := make([]need, len(events))
	for i := range events {
		needs[i] = needOf(&events[i])
	}
	if err := r.calendar.readAhead(ctx, needs); err != nil {
		return err
	}
	lanes := byLane(events)
	if err := r.probe(ctx, lanes); err != nil {
		return err
	}
	last := slices.MaxFunc(events, func(a, b outbox.Event) int { return cmp.Compare(a.WindowEnd, b.WindowEnd) })
	signed, turn := false, make(chan error, 1) // signing can sleep, and a simulated clock stands while a lane waits for a mutex
	turn <- nil
	r.signOnce = func() error {
		err := <-turn
		if !signed {
			signed, err = true, r.sign(ctx, last.WindowEnd)
		}
		turn <- err
		return err
	}
	if err := r.sendLanes(ctx, lanes); err != nil || !signed {
		return err
	}
	return r.sign(ctx, last.WindowEnd)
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
			for i := 0; i < len(lane) && !r.stopped.Load() && !r.mapping.Edited(); i++ {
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
	err := r.checkCustomer(e)
	if r.mapping.Settled[e.Key()] || r.isFreeUsage(e) {
		err = r.recall(ctx, e)
	} else if err == nil {
		err = r.send(ctx, e)
	}
	switch {
	case err == nil:
		return r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.MarkSent(e, checkTime(e)) })
	case errors.Is(err, errFree):
		return r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.Remove(e) })
	case account.IsRejection(err):
		err = holdf(rejected, 10*time.Minute, "%v", err)
	case account.IsServerError(err):
		if e.Failures++; e.Failures < serverErrors {
			return errors.Join(err, r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.Save(e) }))
		}
		err = holdf(unconfirmed, time.Minute, "%v", err)
	}
	if h, held := errors.AsType[*hold](err); held {
		return r.outbox.Update(ctx, func(tx *outbox.Tx) error {
			if r.mapping.Settled[e.Key()] {
				return tx.PutOff(e, time.Now().Add(h.pause))
			}
			return tx.Hold(e, h.kind, h.about(e.Value, e.Lane), time.Now().Add(h.pause))
		})
	}
	return err
}

// recall is for a tried event that the mapping settles or no longer bills, and that a repeat could therefore charge wrongly.
// It returns nil if Stripe has the event. Otherwise it returns a *hold, and the event is untried again once Stripe surely lacks it.
func (r *Receiver) recall(ctx context.Context, e *outbox.Event) error {
	if found, err := r.lookFor(ctx, e); found || err != nil {
		return err
	}
	pause := 10 * time.Minute
	if !triedWithin(*e, summaryLag) {
		e.Tried, pause = 0, time.Second
	}
	return holdf(unconfirmed, pause, "a call got no answer, and the mapping has changed since")
}

// send returns nil once Stripe has the event, or a *hold if the event must wait.
func (r *Receiver) send(ctx context.Context, e *outbox.Event) error {
	if problem := r.meterProblem(e.EventName); problem != "" {
		return holdf(noMeter, time.Minute, "%s", problem)
	}
	if !e.Value.FitsStripe() {
		return holdf(pastLimit, day, "Stripe takes at most %d digits", quantity.MaxDigits)
	}
	if e.Tried == 0 && e.Origin != nil && e.Origin.MayBeFree && !r.mapping.AsListed[e.Key()] {
		return errEarlierTrial
	}
	decided := time.Now()
	if err := r.dateInTrial(ctx, e); err != nil {
		return err
	}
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
	if err := r.checkEntry(e); err != nil {
		return err
	}
	if err := r.checkRemainders(ctx, e); err != nil {
		return err
	}
	rest, err := r.uncovered(ctx, e)
	if err != nil {
		return err
	}
	if err := r.signOnce(); err != nil {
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
		return r.stopAt(ctx, e)
	}
	if !account.HadNoEffect(failure) {
		e.Tried = time.Now().Unix()
	}
	if failure == nil {
		r.sent.Inc()
		r.lastSent.Store(e.Tried)
		return nil
	}
	if err := r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.Save(e) }); err != nil {
		return err
	}
	return failure
}
