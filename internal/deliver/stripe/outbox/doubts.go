package outbox

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
)

// Doubt is the total of a lane's events that a lost state may have sent.
type Doubt struct {
	Lane
	Tenant string // of one of those events
	Value  quantity.Quantity

	kind, key string // of its finding
}

// DueDoubts returns the doubts that have waited longest past their time.
func (o *Outbox) DueDoubts(ctx context.Context, now time.Time, limit int) ([]Doubt, error) {
	const query = "SELECT customer, event_name, tenant, value, kind, key FROM stripe_doubts WHERE due <= ? ORDER BY due LIMIT ?"
	fields := func(d *Doubt) []any { return []any{&d.Customer, &d.EventName, &d.Tenant, &d.Value, &d.kind, &d.key} }
	return state.QueryAll(ctx, o.store.DB(), fields, query, now.Unix(), limit)
}

// Beginning returns the first minute of which the state knows every event, or latest if that is earlier.
func (o *Outbox) Beginning(ctx context.Context, latest time.Time) (time.Time, error) {
	const query = `SELECT min(?1, max(coalesce((SELECT min(window_end) - 1 FROM stripe_rows), ?1),
		coalesce((SELECT value FROM stripe_facts WHERE name = 'horizon'), 0)))`
	var first int64
	err := o.store.DB().QueryRowContext(ctx, query, latest.Unix()).Scan(&first)
	return time.Unix(first, 0).Truncate(time.Minute), err
}

// DoubtEveryLane has every lane's total compared with Stripe's, even if it has no unsent event.
func (t *Tx) DoubtEveryLane() error {
	return t.exec(`INSERT INTO stripe_doubts (customer, event_name, tenant, value)
		SELECT customer, event_name, min(tenant), '0' FROM stripe_events WHERE sent GROUP BY customer, event_name ON CONFLICT DO UPDATE SET due = 0`)
}

// MoveToDoubt deletes an event, and adds its value to its lane's doubt.
func (t *Tx) MoveToDoubt(e *Event) error {
	var total quantity.Quantity
	if _, err := t.scan([]any{&total}, "SELECT value FROM stripe_doubts WHERE customer = ? AND event_name = ?", e.Customer, e.EventName); err != nil {
		return err
	}
	const put = "INSERT INTO stripe_doubts (customer, event_name, tenant, value) VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET value = excluded.value, due = 0"
	if err := t.exec(put, e.Customer, e.EventName, e.Tenant, total.Plus(e.Value)); err != nil {
		return err
	}
	return t.Remove(e)
}

// ListDoubt replaces a doubt's finding, and has the doubt considered again at due.
func (t *Tx) ListDoubt(d Doubt, finding state.Finding, due time.Time) error {
	if err := t.Unlist(d.kind, d.key); err != nil {
		return err
	}
	const update = "UPDATE stripe_doubts SET kind = ?, key = ?, due = ? WHERE customer = ? AND event_name = ?"
	if err := t.exec(update, finding.Kind, finding.Key, due.Unix(), d.Customer, d.EventName); err != nil {
		return err
	}
	return t.List(finding)
}

// EndDoubt deletes a doubt. The part of it that Stripe has is saved as one sent event, so that the totals still agree after another loss.
func (t *Tx) EndDoubt(d Doubt, meterID string, inStripe quantity.Quantity, since time.Time) error {
	const record = `INSERT INTO stripe_events (identifier, tenant, window_start, window_end, customer, event_name, dimensions, value, time, meter, carried, sent)
		VALUES ('', ?, 0, 0, ?, ?, '{}', ?, ?, ?, 0, 1)`
	if err := t.exec(record, d.Tenant, d.Customer, d.EventName, inStripe, since.Unix(), meterID); err != nil {
		return err
	}
	if err := t.Unlist(d.kind, d.key); err != nil {
		return err
	}
	if err := t.closeDifferences(d.Lane); err != nil {
		return err
	}
	return t.exec("DELETE FROM stripe_doubts WHERE customer = ? AND event_name = ?", d.Customer, d.EventName)
}

// Difference is an amount that has been listed for a lane's doubt. Its key changes with the amount.
type Difference struct {
	Key    string
	Value  quantity.Quantity
	Closed bool // it, or one that stood for the same usage, has been settled or sent
}

// Differences returns what has been listed for a lane, the latest first.
func (o *Outbox) Differences(ctx context.Context, lane Lane) ([]Difference, error) {
	const query = "SELECT key, value, closed FROM stripe_differences WHERE customer = ? AND event_name = ? ORDER BY rowid DESC"
	return state.QueryAll(ctx, o.store.DB(), func(d *Difference) []any { return []any{&d.Key, &d.Value, &d.Closed} }, query, lane.Customer, lane.EventName)
}

// PutDifference records what is being listed.
func (t *Tx) PutDifference(lane Lane, key string, value quantity.Quantity) error {
	return t.exec("INSERT OR IGNORE INTO stripe_differences VALUES (?, ?, ?, ?, 0)", lane.Customer, lane.EventName, key, value)
}

// SettleDifference takes a listed amount off a doubt, which stays due.
func (t *Tx) SettleDifference(d Doubt, value quantity.Quantity) error {
	const update = "UPDATE stripe_doubts SET value = ? WHERE customer = ? AND event_name = ?"
	if err := t.exec(update, d.Value.Plus(value.Negated()), d.Customer, d.EventName); err != nil {
		return err
	}
	return t.closeDifferences(d.Lane)
}

func (t *Tx) closeDifferences(lane Lane) error {
	return t.exec("UPDATE stripe_differences SET closed = 1 WHERE customer = ? AND event_name = ?", lane.Customer, lane.EventName)
}
