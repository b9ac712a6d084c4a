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
	Tenant  string            // of one of those events
	Value   quantity.Quantity // without what is settled
	Settled Settled

	kind, key string // of its finding
}

// Settled adds up amounts that a person has dealt with. Stripe may have any part of them, and is due no more.
type Settled struct{ Usage, Credits quantity.Quantity }

// Plus returns s with one more amount.
func (s Settled) Plus(value quantity.Quantity) Settled {
	if value.Sign() < 0 {
		return Settled{s.Usage, s.Credits.Plus(value)}
	}
	return Settled{s.Usage.Plus(value), s.Credits}
}

const selectDoubts = "SELECT customer, event_name, tenant, value, settled_usage, settled_credits, kind, key FROM stripe_doubts "

func (d *Doubt) fields() []any {
	return []any{&d.Customer, &d.EventName, &d.Tenant, &d.Value, &d.Settled.Usage, &d.Settled.Credits, &d.kind, &d.key}
}

// DueDoubts returns the doubts that have waited longest past their time.
func (o *Outbox) DueDoubts(ctx context.Context, now time.Time, limit int) ([]Doubt, error) {
	return state.QueryAll(ctx, o.store.DB(), (*Doubt).fields, selectDoubts+"WHERE due <= ? ORDER BY due LIMIT ?", now.Unix(), limit)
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

// AddToDoubt adds a tenant's value to a lane's doubt.
func (t *Tx) AddToDoubt(lane Lane, tenant string, value quantity.Quantity, settled bool) error {
	var d Doubt
	if _, err := t.scan(d.fields(), selectDoubts+"WHERE customer = ? AND event_name = ?", lane.Customer, lane.EventName); err != nil {
		return err
	}
	if settled {
		d.Settled = d.Settled.Plus(value)
	} else {
		d.Value = d.Value.Plus(value)
	}
	const put = `INSERT OR REPLACE INTO stripe_doubts (customer, event_name, tenant, value, settled_usage, settled_credits, kind, key)
		VALUES (?, ?, ?, ?, ?, ?, ?, ?)`
	return t.exec(put, lane.Customer, lane.EventName, tenant, d.Value, d.Settled.Usage, d.Settled.Credits, d.kind, d.key)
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

// EndDoubt deletes a doubt. The part of it that Stripe has, or that was settled as a difference, is saved
// as one sent event, so that the totals still agree after another loss.
func (t *Tx) EndDoubt(d Doubt, meterID string, dealtWith quantity.Quantity, since time.Time) error {
	const record = `INSERT INTO stripe_events (identifier, tenant, window_start, window_end, customer, event_name, dimensions, value, time, meter, carried, sent)
		VALUES ('', ?, 0, 0, ?, ?, '{}', ?, ?, ?, 0, 1)`
	if err := t.exec(record, d.Tenant, d.Customer, d.EventName, dealtWith, since.Unix(), meterID); err != nil {
		return err
	}
	if err := t.Unlist(d.kind, d.key); err != nil {
		return err
	}
	return t.exec("DELETE FROM stripe_doubts WHERE customer = ? AND event_name = ?", d.Customer, d.EventName)
}

// Remember saves an id.
func (t *Tx) Remember(id string) error {
	return t.exec("INSERT OR IGNORE INTO stripe_settled VALUES (?)", id)
}

// RememberSettled saves ids, and returns all that have ever been saved.
func (t *Tx) RememberSettled(ids []string) ([]string, error) {
	for _, id := range ids {
		if err := t.Remember(id); err != nil {
			return nil, err
		}
	}
	return state.QueryAll(t.ctx, t.tx, func(id *string) []any { return []any{id} }, "SELECT id FROM stripe_settled")
}
