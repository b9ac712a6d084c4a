package outbox

import (
	"encoding/json"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/mapping"
)

const keepLatest = " ON CONFLICT DO UPDATE SET until = excluded.until WHERE until < excluded.until"

// FixMeter notes that something of a meter was sent, or dealt with in another way, for the window with a certain end.
func (t *Tx) FixMeter(eventName string, windowEnd int64) error {
	return t.fix(false, eventName, windowEnd)
}

func (t *Tx) fix(free bool, name string, windowEnd int64) error {
	return t.exec("INSERT INTO stripe_fixed VALUES (?, ?, ?)"+keepLatest, free, name, windowEnd)
}

// FixSettled fixes all that the events and open rows with certain ids stand for, since a person may have billed it.
func (t *Tx) FixSettled(ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	const fix = `WITH settled AS (SELECT value FROM json_each(?)) INSERT INTO stripe_fixed
		SELECT 0, event_name, window_end FROM stripe_events WHERE NOT sent AND iif(alias = '', identifier, alias) IN settled
		UNION ALL SELECT 0, charge.value ->> 'EventName', window_end FROM stripe_open_rows AS r, json_each(notes, '$.Charges') AS charge
			WHERE r.id IN settled AND charge.type = 'object'
		UNION ALL SELECT 1, '', window_end FROM stripe_open_rows WHERE id IN settled`
	list, _ := json.Marshal(ids) // strings always encode
	return t.exec(fix+keepLatest, string(list))
}

// Fixed returns what is fixed for good.
func (t *Tx) Fixed() (mapping.Fixed, error) {
	return t.readFixed("SELECT free, name, until FROM stripe_fixed")
}

// FixedOrTried is Fixed, with the meters of the events that Stripe may have.
func (t *Tx) FixedOrTried() (mapping.Fixed, error) {
	return t.readFixed(`SELECT free, name, max(until) FROM (SELECT * FROM stripe_fixed
		UNION ALL SELECT 0, event_name, window_end FROM stripe_events WHERE NOT sent AND tried > 0) GROUP BY free, name`)
}

func (t *Tx) readFixed(query string) (mapping.Fixed, error) {
	type entry struct {
		free  bool
		name  string
		until int64
	}
	entries, err := state.QueryAll(t.ctx, t.tx, func(e *entry) []any { return []any{&e.free, &e.name, &e.until} }, query)
	fixed := mapping.Fixed{Meters: map[string]time.Time{}, Free: map[string]time.Time{}}
	for _, e := range entries {
		if e.free {
			fixed.Free[e.name] = time.Unix(e.until, 0)
		} else {
			fixed.Meters[e.name] = time.Unix(e.until, 0)
		}
	}
	return fixed, err
}

// Entries returns the JSON that PutEntries saved, or nil.
func (t *Tx) Entries() (entries []byte, err error) {
	_, err = t.scan([]any{&entries}, "SELECT entries FROM stripe_entries")
	return entries, err
}

// PutEntries saves the mapping's entries by which rows are converted.
func (t *Tx) PutEntries(entries []byte) error {
	return t.exec("INSERT OR REPLACE INTO stripe_entries VALUES (1, ?)", string(entries))
}
