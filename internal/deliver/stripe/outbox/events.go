package outbox

import (
	"cmp"
	"context"
	"database/sql/driver"
	"encoding/json"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
)

// Dimensions are the names and values that an event's payload carries beside its customer and value.
type Dimensions map[string]string

func (d Dimensions) String() string {
	if len(d) == 0 {
		return "{}"
	}
	text, _ := json.Marshal(map[string]string(d)) // a map of strings always encodes
	return string(text)
}

// Value stores d in a database as JSON, with the names in order.
func (d Dimensions) Value() (driver.Value, error) { return d.String(), nil }

// Scan reads what Value stored.
func (d *Dimensions) Scan(stored any) error {
	text, _ := stored.(string)
	return json.Unmarshal([]byte(text), d)
}

// Lane is one customer's meter, for which Stripe takes one call at a time.
type Lane struct{ Customer, EventName string }

// Event is a meter event. Its times are in seconds since 1970, except WindowStart.
type Event struct {
	Number      int64 // rises in the order in which events were added
	Identifier  string
	Tenant      string
	WindowStart event.Time
	WindowEnd   int64
	Lane
	Dimensions Dimensions
	Value      quantity.Quantity
	Time       int64   // decides which invoice has the event
	MeterID    string  // of the meter that had the event's name when the event was last considered
	Origin     *Origin // nil for a sent event or a difference

	// Tried is when the last call began, if any call may have reached Stripe. While Tried is not 0,
	// the fields above must not change, because Stripe may have the event as it is.
	Tried      int64
	FirstTried int64 // when the first of those calls began
	Failures   int   // calls that Stripe answered with a server error
	Carried    bool  // the event may go on any invoice: it is a credit that has waited for usage, a difference, or an adjustment that came in a free trial
	Sent       bool
	Listed     string // the kind of the event's finding, if it has one
	Alias      string // the key of that finding, if it is not the identifier
	Due        int64  // when to consider the event again, if it is not sent
}

// Origin is what an unsent event was made of.
type Origin struct {
	Row        string // the id
	Unit       int64  // the size of the meter's unit, or 0 if release 0.4.0 made the event
	Remainders bool   `json:",omitempty"` // the row's own amounts would have rounded to nothing
	MayBeFree  bool   `json:",omitempty"` // it adjusts a time that may have been in a trial which Stripe no longer shows
	// Amounts is set only by release 0.5.0, which did not keep the row.
	Amounts []struct {
		Name       string
		Dimensions Dimensions
		Earlier    bool // it is a sum over earlier rows that rounded to nothing
	} `json:",omitempty"`
}

// Value stores o in a database as JSON.
func (o Origin) Value() (driver.Value, error) {
	text, err := json.Marshal(o)
	return string(text), err
}

// Scan reads what Value stored.
func (o *Origin) Scan(stored any) error {
	text, _ := stored.(string)
	return json.Unmarshal([]byte(text), o)
}

// Key returns the id by which a person knows the event.
func (e *Event) Key() string { return cmp.Or(e.Alias, e.Identifier) }

const selectEvents = `SELECT number, identifier, tenant, window_start, window_end, customer, event_name, dimensions, value,
	time, meter, first_tried, tried, failures, carried, sent, listed, due, origin, alias FROM stripe_events `

func (e *Event) fields() []any {
	return []any{&e.Number, &e.Identifier, &e.Tenant, &e.WindowStart, &e.WindowEnd, &e.Customer, &e.EventName, &e.Dimensions, &e.Value,
		&e.Time, &e.MeterID, &e.FirstTried, &e.Tried, &e.Failures, &e.Carried, &e.Sent, &e.Listed, &e.Due, &e.Origin, &e.Alias}
}

// DueEvents returns unsent events whose time to be considered has come. New events come first, in order.
func (o *Outbox) DueEvents(ctx context.Context, now time.Time, limit int) ([]Event, error) {
	const query = selectEvents + "WHERE NOT sent AND due <= ? ORDER BY due, number LIMIT ?"
	return state.QueryAll(ctx, o.store.DB(), (*Event).fields, query, now.Unix(), limit)
}

// Events returns a lane's events in a range of times, sent or not, except those that went to an earlier meter of the same name.
func (o *Outbox) Events(ctx context.Context, lane Lane, meterID string, from, to time.Time) ([]Event, error) {
	const query = selectEvents + `WHERE customer = ? AND event_name = ? AND time >= ? AND time < ?
		AND (meter = ? OR NOT sent AND tried = 0) ORDER BY number`
	return state.QueryAll(ctx, o.store.DB(), (*Event).fields, query, lane.Customer, lane.EventName, from.Unix(), to.Unix(), meterID)
}

// SentTotal adds up the events that are sent.
func SentTotal(events []Event) (total quantity.Quantity) {
	for _, e := range events {
		if e.Sent {
			total = total.Plus(e.Value)
		}
	}
	return total
}

// Add saves a new event, which is due at once, and sets its Number.
func (t *Tx) Add(e *Event) error {
	const insert = `INSERT INTO stripe_events (identifier, tenant, window_start, window_end, customer, event_name, dimensions, value, time, carried, origin, alias, listed)
		VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?) RETURNING number`
	_, err := t.scan([]any{&e.Number}, insert, e.Identifier, e.Tenant, int64(e.WindowStart), e.WindowEnd, e.Customer, e.EventName, e.Dimensions, e.Value, e.Time, e.Carried, e.Origin, e.Alias, e.Listed)
	return err
}

// Save writes an event's changes.
func (t *Tx) Save(e *Event) error {
	const update = `UPDATE stripe_events SET customer = ?, dimensions = ?, value = ?, time = ?, meter = ?, first_tried = ?, tried = ?, failures = ?,
		carried = ?, sent = ?, listed = ?, due = ?, alias = ?, origin = iif(?, origin, NULL) WHERE number = ?`
	return t.exec(update, e.Customer, e.Dimensions, e.Value, e.Time, e.MeterID, e.FirstTried, e.Tried, e.Failures, e.Carried, e.Sent, e.Listed, e.Due,
		e.Alias, e.Origin != nil && !e.Sent, e.Number)
}

// WouldConfuse reports whether an unanswered call for e would leave a summary unable to show which events Stripe has.
// That is so if e's lane and minute already have two events in doubt, or one of the same magnitude.
func (t *Tx) WouldConfuse(e *Event) (confusing bool, err error) {
	const query = `SELECT count(*) > 1 OR total(ltrim(value, '-') = ltrim(?, '-')) > 0 FROM stripe_events
		WHERE customer = ? AND event_name = ? AND time / 60 = ? AND NOT sent AND tried > 0 AND number <> ?`
	_, err = t.scan([]any{&confusing}, query, e.Value, e.Customer, e.EventName, e.Time/60, e.Number)
	return confusing, err
}

// MarkTried saves an event with Tried set to now. It leaves e.Tried as it is, so that saving e undoes the mark.
func (t *Tx) MarkTried(e *Event, now time.Time) error {
	if e.Tried == 0 {
		e.FirstTried = now.Unix()
	}
	marked := *e
	marked.Tried = now.Unix()
	return t.Save(&marked)
}

func (t *Tx) unlistEvent(e *Event) error {
	kind := e.Listed
	if kind == "" {
		return nil
	}
	e.Listed = ""
	return t.Unlist(kind, e.Key())
}

// Hold saves an event with a finding, and keeps the event from being considered until due.
func (t *Tx) Hold(e *Event, kind, detail string, due time.Time) error {
	if err := t.unlistEvent(e); err != nil {
		return err
	}
	e.Listed, e.Due = kind, due.Unix()
	if err := t.Save(e); err != nil {
		return err
	}
	return t.List(state.Finding{Kind: kind, Key: e.Key(), Window: e.WindowStart, Tenant: e.Tenant, Detail: detail})
}

// PutOff is Hold with no finding.
func (t *Tx) PutOff(e *Event, due time.Time) error {
	if err := t.unlistEvent(e); err != nil {
		return err
	}
	e.Due = due.Unix()
	return t.Save(e)
}

// MarkSent records that Stripe has accepted an event, and puts off the check of the event's day until checkAt.
func (t *Tx) MarkSent(e *Event, checkAt time.Time) error {
	if err := t.unlistEvent(e); err != nil {
		return err
	}
	e.Sent = true
	if err := t.Save(e); err != nil {
		return err
	}
	if err := t.FixMeter(e.EventName, e.WindowEnd); err != nil {
		return err
	}
	return t.PlanCheck(Check{Start: e.Time / 86400 * 86400, Lane: e.Lane, MeterID: e.MeterID, Tenant: e.Tenant}, checkAt)
}

// Remove deletes an event and its finding.
func (t *Tx) Remove(e *Event) error {
	if err := t.unlistEvent(e); err != nil {
		return err
	}
	return t.exec("DELETE FROM stripe_events WHERE number = ?", e.Number)
}
