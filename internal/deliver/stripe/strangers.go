package stripe

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
)

// These keep a first run's search to about ten seconds.
const (
	strangerPages = 20 // of subscriptions
	mostStrangers = 200
)

// strangerHas reports whether a customer who is not in the mapping has exactly the first of a minute's events, or
// the sum of the first few. A state that was lost with its witness has then sent them under an earlier mapping.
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
				return true, nil
			}
		}
	}
	return false, nil
}
