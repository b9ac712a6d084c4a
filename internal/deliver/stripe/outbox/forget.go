package outbox

import "time"

// retention is the least time for which sent events and converted rows are kept. Stripe takes no event older than 35 days.
const retention = 45 * 24 * time.Hour

// Horizon returns the time, in seconds since 1970, before which every window is finished and forgotten.
func (t *Tx) Horizon() (horizon int64, err error) {
	_, err = t.scan([]any{&horizon}, "SELECT value FROM stripe_facts WHERE name = 'horizon'")
	return horizon, err
}

// Forget moves the horizon up to `retention` before the last window whose marker has come, and deletes
// what precedes the horizon. The horizon passes no refused row, unsent event or unchecked time. Otherwise
// a comparison with Stripe's summary could take a forgotten event for an unsent event of the same value.
// The time before a lost state is known only by its totals, and so is passed all at once, when none is in doubt.
func (t *Tx) Forget(lastWindow time.Time) error {
	const advance = `INSERT INTO stripe_facts SELECT 'horizon', iif(day < (SELECT value + 60 FROM stripe_facts WHERE name = 'lost_before'), 0, day)
		FROM (SELECT min(time) / 86400 * 86400 AS day FROM (
			SELECT ? AS time
			UNION ALL SELECT min(window_start) / 1000000 FROM refused
			UNION ALL SELECT min(window_start) / 1000000 FROM stripe_events WHERE NOT sent
			UNION ALL SELECT min(start) FROM stripe_comparisons
			UNION ALL SELECT 0 FROM stripe_doubts
		)) WHERE true ON CONFLICT DO UPDATE SET value = max(value, excluded.value) RETURNING value`
	var horizon int64
	if _, err := t.scan([]any{&horizon}, advance, lastWindow.Add(-retention).Unix()); err != nil {
		return err
	}
	for _, statement := range []string{
		"DELETE FROM stripe_rows WHERE window_end < ?",
		"DELETE FROM stripe_open_rows WHERE window_end < ?",
		"DELETE FROM stripe_events WHERE sent AND time < ?",
		"DELETE FROM stripe_combinations WHERE hour > 0 AND hour < ?",
	} {
		if err := t.exec(statement, horizon); err != nil {
			return err
		}
	}
	return nil
}
