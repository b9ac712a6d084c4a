package outbox

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// Check is a lane's sent events of some time, which Stripe has yet to confirm: a day's by its summary, or a period's by its invoices.
type Check struct {
	Start     int64 // in seconds since 1970
	PeriodEnd int64 // 0 for a day
	Lane
	MeterID string
	Tenant  string // of one of the events
}

const whereCheck = " WHERE start = ? AND period_end = ? AND customer = ? AND meter = ?"

// PlanCheck has a check made at due, and no sooner.
func (t *Tx) PlanCheck(c Check, due time.Time) error {
	const plan = "INSERT INTO stripe_comparisons VALUES (?, ?, ?, ?, ?, ?, ?, 0) ON CONFLICT DO UPDATE SET due = excluded.due WHERE due <> excluded.due"
	return t.exec(plan, c.Start, c.PeriodEnd, c.Customer, c.MeterID, c.EventName, c.Tenant, due.Unix())
}

// DueChecks returns the checks that have waited longest past their time.
func (o *Outbox) DueChecks(ctx context.Context, now time.Time, limit int) ([]Check, error) {
	const query = "SELECT start, period_end, customer, event_name, meter, tenant FROM stripe_comparisons WHERE due <= ? ORDER BY due LIMIT ?"
	fields := func(c *Check) []any {
		return []any{&c.Start, &c.PeriodEnd, &c.Customer, &c.EventName, &c.MeterID, &c.Tenant}
	}
	return state.QueryAll(ctx, o.store.DB(), fields, query, now.Unix(), limit)
}

// RepeatCheck lists a check's finding, and has the check made again at due.
func (t *Tx) RepeatCheck(c Check, finding state.Finding, due time.Time) error {
	if err := t.List(finding); err != nil {
		return err
	}
	return t.exec("UPDATE stripe_comparisons SET listed = 1, due = ?"+whereCheck, due.Unix(), c.Start, c.PeriodEnd, c.Customer, c.MeterID)
}

// EndCheck deletes a check and its finding.
func (t *Tx) EndCheck(c Check, finding state.Finding) error {
	if err := t.Unlist(finding.Kind, finding.Key); err != nil {
		return err
	}
	return t.exec("DELETE FROM stripe_comparisons"+whereCheck, c.Start, c.PeriodEnd, c.Customer, c.MeterID)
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
