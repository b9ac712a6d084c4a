package outbox

import (
	"encoding/json"
	"math/big"
	"time"

	"github.com/larchpoint/plimsoll/event"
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

// FixedOrTried is Fixed, with the meters of the events that Stripe may have, and of the charges that cannot be undone.
func (t *Tx) FixedOrTried() (mapping.Fixed, error) {
	fixed, err := t.readFixed(`SELECT free, name, max(until) FROM (SELECT * FROM stripe_fixed
		UNION ALL SELECT 0, event_name, window_end FROM stripe_events WHERE NOT sent AND tried > 0) GROUP BY free, name`)
	if err != nil {
		return fixed, err
	}
	rows, err := state.QueryAll(t.ctx, t.tx, (*OpenRow).fields, selectOpenRows+"ORDER BY window_end")
	for more := true; more && err == nil; {
		more, err = t.fixEntangled(rows, fixed)
	}
	return fixed, err
}

// fixEntangled fixes the charges whose remainders have gone into a fixed charge, which happens when an earlier
// window is converted after a later one. Undoing those would leave a remainder below 0, or of a whole last place.
func (t *Tx) fixEntangled(rows []OpenRow, fixed mapping.Fixed) (found bool, err error) {
	type undone struct {
		Charge
		windowEnd int64
	}
	bySeries := map[string]undone{}
	for _, row := range rows {
		for _, c := range row.Charges {
			if fixed.HasMeter(row.WindowStart.Std(), c.EventName) {
				continue
			}
			if earlier, has := bySeries[c.Series]; has {
				c.Carried = new(big.Int).Add(c.Carried, earlier.Carried)
			}
			bySeries[c.Series] = undone{c, row.WindowEnd}
		}
	}
	for series, u := range bySeries {
		left, err := t.Remainder(series)
		if err != nil {
			return false, err
		}
		left.Sub(left, u.Carried)
		entangled := u.Carried.Sign() != 0 && (left.Sign() < 0 || left.Cmp(big.NewInt(u.LastPlace)) >= 0)
		if entangled && u.windowEnd > fixed.Meters[u.EventName].Unix() {
			fixed.Meters[u.EventName], found = time.Unix(u.windowEnd, 0), true
		}
	}
	return found, nil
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

// Entries returns the JSON that PutEntries saved, or nil, and when it did.
func (t *Tx) Entries() (entries []byte, since event.Time, err error) {
	_, err = t.scan([]any{&entries, &since}, "SELECT entries, since FROM stripe_entries")
	return entries, since, err
}

// PutEntries saves the mapping's entries by which rows are converted.
func (t *Tx) PutEntries(entries []byte) error {
	return t.exec("INSERT OR REPLACE INTO stripe_entries VALUES (1, ?, ?)", string(entries), time.Now().UnixMicro())
}
