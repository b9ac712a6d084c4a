package outbox

// upgrade brings the tables of release 0.4.0 up to date. The schema has added the missing tables.
func (t *Tx) upgrade() error {
	var current bool
	if _, err := t.scan([]any{&current}, "SELECT 1 FROM pragma_table_info('stripe_events') WHERE name = 'origin'"); err != nil || current {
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
