package stripe

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/account"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
)

// A state that went back together with its witness looks like one that had paused. Only Stripe knows better, and a repeated
// identifier shows that only if the later copy had the same mapping. So a run that starts with a backlog first looks for the
// beginning of that backlog in Stripe, wherever another mapping may have put it.

// Stripe allows few summaries, and every window waits for these. They keep each search to about ten seconds.
const (
	probedLanes   = 4
	probedMeters  = 50
	strangerPages = 20 // of subscriptions
	mostStrangers = 200
)

// foreignSpan is how far back a meter is searched for usage that others send.
const foreignSpan = 30 * day

// planProbe notes whether the state has sent under the present prefix. Other usage in its lanes may then be another database's.
func (r *Receiver) planProbe(tx *outbox.Tx) error {
	prefix, err := tx.LastSentPrefix()
	r.doubted, r.hasSent = prefix != r.mapping.Prefix, prefix != ""
	return err
}

// probe stops the delivery if Stripe has the beginning of the backlog with which this run started.
func (r *Receiver) probe(ctx context.Context, lanes [][]outbox.Event) error {
	if r.probed || !r.mapping.OtherDatabase.IsZero() {
		return nil
	}
	var firsts []outbox.Event
	for _, lane := range lanes {
		i := slices.IndexFunc(lane, func(e outbox.Event) bool {
			return e.Tried == 0 && e.Listed == "" && e.MeterID != "" && e.WindowEnd <= r.started.Unix() && e.Time >= r.lossEnd().Unix()
		})
		if i < 0 || len(firsts) == probedLanes {
			continue
		}
		e := &lane[i]
		found, err := r.isInItsMeter(ctx, e)
		if err == nil && !found {
			found, err = r.isOnAnyRoute(ctx, e)
		}
		if err := r.stopIfFound(ctx, e, found, err); err != nil {
			return err
		}
		firsts = append(firsts, *e)
	}
	if r.probed = len(firsts) > 0; r.probed {
		r.probedEvents, r.probedAt = append(r.probedEvents, firsts...), time.Now()
	}
	return nil
}

// probeAgain looks once more when the summaries have all that a later copy can have sent.
func (r *Receiver) probeAgain(ctx context.Context) error {
	for ; len(r.probedEvents) > 0 && time.Since(r.probedAt) >= summaryLag; r.probedEvents = r.probedEvents[1:] {
		if e := &r.probedEvents[0]; e.Time >= r.lossEnd().Unix() && r.mapping.OtherDatabase.IsZero() {
			found, err := r.isOnAnyRoute(ctx, e)
			if err := r.stopIfFound(ctx, nil, found, err); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Receiver) stopIfFound(ctx context.Context, e *outbox.Event, found bool, err error) error {
	switch {
	case account.IsRejection(err), account.IsServerError(err), account.IsForbidden(err): // which must not hold up every customer
		return nil
	case err == nil && found:
		return r.stopAt(ctx, e)
	}
	return err
}

// isInItsMeter looks in an event's own lane if the state is in doubt, and among other customers if no identifier would show it.
func (r *Receiver) isInItsMeter(ctx context.Context, e *outbox.Event) (bool, error) {
	search := !r.searched && !identifierProtects(e)
	if !r.doubted && !search {
		return false, nil
	}
	minute := time.Unix(e.Time, 0).Truncate(time.Minute)
	events, summary, err := r.bothSides(ctx, e.Lane, e.MeterID, minute, minute.Add(time.Minute))
	found := err == nil && r.doubted && excessOver(events, summary) != ""
	if err == nil && !found && search {
		found, err = r.strangerHas(ctx, e.MeterID, minute, events)
		r.searched = err == nil
	}
	return found, err
}

// isOnAnyRoute reports whether Stripe has usage in an event's minute that only a copy of this state is likely to have sent.
// It looks where the tenant's usage has gone before, and in each meter of the event's customer.
func (r *Receiver) isOnAnyRoute(ctx context.Context, e *outbox.Event) (bool, error) {
	if !r.hasSent {
		return false, nil
	}
	routes, err := r.outbox.RoutesOf(ctx, e.Tenant)
	if err != nil {
		return false, err
	}
	for _, name := range slices.Sorted(maps.Keys(r.meters)) {
		route := outbox.Route{Lane: outbox.Lane{Customer: e.Customer, EventName: name}, MeterID: r.meters[name].ID}
		if r.meters[name].Sums && !slices.Contains(routes, route) {
			routes = append(routes, route)
		}
	}
	minute := time.Unix(e.Time, 0).Truncate(time.Minute)
	for _, route := range routes[:min(len(routes), probedMeters)] {
		events, summary, err := r.bothSides(ctx, route.Lane, route.MeterID, minute, minute.Add(time.Minute))
		found := err == nil && excessOver(events, summary) != ""
		if found && route.Lane == e.Lane { // which another database may share
			found = isRepeated(events, e, summary)
		}
		if found {
			found, err = r.wasOnlyOurs(ctx, route, minute)
		}
		if found || err != nil && !account.IsRejection(err) { // an earlier customer may have been deleted
			return found, err
		}
	}
	return false, nil
}

// isRepeated reports whether a summary has exactly what was sent of some events, and the first few from one of them on.
func isRepeated(events []outbox.Event, first *outbox.Event, summary float64) bool {
	sum := outbox.SentTotal(events)
	for _, e := range events {
		if e.Number < first.Number {
			continue
		}
		if sum = sum.Plus(e.Value); sum.Matches(summary) {
			return true
		}
	}
	return false
}

// wasOnlyOurs reports whether a route had no usage but this state's in the month before a time.
func (r *Receiver) wasOnlyOurs(ctx context.Context, route outbox.Route, before time.Time) (bool, error) {
	events, summary, err := r.bothSides(ctx, route.Lane, route.MeterID, before.Add(-foreignSpan), before)
	return err == nil && excessOver(events, summary) == "", err
}

// strangerHas reports whether a customer who is not in the mapping has exactly the first of a minute's events, or
// the sum of the first few. A state that was lost with its witness has then sent them under another mapping.
func (r *Receiver) strangerHas(ctx context.Context, meterID string, minute time.Time, events []outbox.Event) (bool, error) {
	strangers, _, _, err := r.account.AllSubscriptions(ctx, strangerPages)
	if err != nil {
		return false, err
	}
	for _, customer := range r.mapping.Customers {
		delete(strangers, customer)
	}
	for _, customer := range slices.Sorted(maps.Keys(strangers))[:min(len(strangers), mostStrangers)] {
		summary, err := r.account.Summary(ctx, meterID, customer, minute, minute.Add(time.Minute))
		if err != nil {
			return false, err
		}
		var sum quantity.Quantity
		for _, e := range events {
			if sum = sum.Plus(e.Value); summary != 0 && sum.Matches(summary) {
				if !r.hasSent {
					return true, nil
				}
				return r.wasOnlyOurs(ctx, outbox.Route{Lane: outbox.Lane{Customer: customer}, MeterID: meterID}, minute)
			}
		}
	}
	return false, nil
}
