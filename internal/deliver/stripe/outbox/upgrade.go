package outbox

// upgrade brings the tables of an earlier release up to date. The schema has added the missing tables.
func (t *Tx) upgrade() error {
	earlier, err := t.scan([]any{new(int)}, "SELECT 1 FROM sqlite_schema WHERE name = 'stripe_checks'")
	if err != nil || !earlier {
		return err
	}
	if err := t.upgradeRelease4(); err != nil {
		return err
	}
	// Those releases did not note which amounts were free. Release 0.4.0 did not note how it made an event.
	_, err = t.tx.ExecContext(t.ctx, `
		INSERT INTO stripe_comparisons SELECT day, 0, customer, meter, event_name, tenant, due, listed FROM stripe_checks;
		DROP TABLE stripe_checks;
		DROP TABLE IF EXISTS stripe_rounded;
		INSERT OR REPLACE INTO stripe_fixed SELECT 0, event_name, max(window_end) FROM stripe_events WHERE sent GROUP BY event_name;
		INSERT OR REPLACE INTO stripe_fixed SELECT 1, '', window_end FROM stripe_rows ORDER BY window_end DESC LIMIT 1;
		UPDATE stripe_events SET origin = '{}' WHERE NOT sent AND NOT carried AND origin IS NULL`)
	return err
}

func (t *Tx) upgradeRelease4() error {
	later, err := t.scan([]any{new(int)}, "SELECT 1 FROM pragma_table_info('stripe_events') WHERE name = 'origin'")
	if err != nil || later {
		return err
	}
	for _, column := range []string{"origin TEXT", "alias TEXT NOT NULL DEFAULT ''"} {
		if err := t.exec("ALTER TABLE stripe_events ADD COLUMN " + column); err != nil {
			return err
		}
	}
	// That release went on after it had noticed a lost state, and may have left the totals wrong.
	lost, err := t.scan([]any{new(int64)}, "UPDATE stripe_facts SET name = 'lost_before' WHERE name = 'loss_seen' RETURNING value")
	if err != nil || !lost {
		return err
	}
	return t.DoubtEveryLane()
}

// HasEvent reports whether a tenant's window has an event in a lane.
func (t *Tx) HasEvent(lane Lane, tenant string, windowEnd int64) (bool, error) {
	const query = "SELECT 1 FROM stripe_events WHERE customer = ?1 AND event_name = ?2 AND time >= ?4 - 1 AND tenant = ?3 AND window_end = ?4"
	return t.scan([]any{new(int)}, query, lane.Customer, lane.EventName, tenant, windowEnd)
}
