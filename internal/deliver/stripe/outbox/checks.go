package outbox

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// Check is a day of a lane's sent events that Stripe's summary has not confirmed yet.
type Check struct {
	Day int64 // midnight in UTC, in seconds since 1970
	Lane
	MeterID string
	Tenant  string // of one of the day's events
}

// DueChecks returns the checks that have waited longest past their time.
func (o *Outbox) DueChecks(ctx context.Context, now time.Time, limit int) ([]Check, error) {
	const query = "SELECT day, customer, event_name, meter, tenant FROM stripe_checks WHERE due <= ? ORDER BY due LIMIT ?"
	fields := func(c *Check) []any { return []any{&c.Day, &c.Customer, &c.EventName, &c.MeterID, &c.Tenant} }
	return state.QueryAll(ctx, o.store.DB(), fields, query, now.Unix(), limit)
}

// RepeatCheck lists a check's finding, and has the check made again at due.
func (t *Tx) RepeatCheck(c Check, finding state.Finding, due time.Time) error {
	if err := t.List(finding); err != nil {
		return err
	}
	return t.exec("UPDATE stripe_checks SET listed = 1, due = ? WHERE day = ? AND customer = ? AND meter = ?", due.Unix(), c.Day, c.Customer, c.MeterID)
}

// PutOffCheck has a check made again at due.
func (t *Tx) PutOffCheck(c Check, due time.Time) error {
	return t.exec("UPDATE stripe_checks SET due = ? WHERE day = ? AND customer = ? AND meter = ?", due.Unix(), c.Day, c.Customer, c.MeterID)
}

// EndCheck deletes a check and its finding.
func (t *Tx) EndCheck(c Check, finding state.Finding) error {
	if err := t.Unlist(finding.Kind, finding.Key); err != nil {
		return err
	}
	return t.exec("DELETE FROM stripe_checks WHERE day = ? AND customer = ? AND meter = ?", c.Day, c.Customer, c.MeterID)
}

// Agreement returns what PutAgreement saved for a lane, if that reaches back to since and has not expired.
func (o *Outbox) Agreement(ctx context.Context, lane Lane, since, now time.Time) (agrees, known bool, err error) {
	const query = "SELECT agrees FROM stripe_agreements WHERE customer = ? AND event_name = ? AND since <= ? AND expires > ?"
	fields := func(agrees *bool) []any { return []any{agrees} }
	saved, err := state.QueryAll(ctx, o.store.DB(), fields, query, lane.Customer, lane.EventName, since.Unix(), now.Unix())
	if len(saved) == 0 {
		return false, false, err
	}
	return saved[0], true, err
}

// PutAgreement saves whether a lane's total since a time agreed with Stripe's summary.
func (t *Tx) PutAgreement(lane Lane, since, expires time.Time, agrees bool) error {
	return t.exec("INSERT OR REPLACE INTO stripe_agreements VALUES (?, ?, ?, ?, ?)", lane.Customer, lane.EventName, since.Unix(), expires.Unix(), agrees)
}
