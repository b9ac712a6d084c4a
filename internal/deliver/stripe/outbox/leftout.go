package outbox

import (
	"encoding/json"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// NoteTenants takes the mapping's customers, by tenant. It notes how far delivery has come for each tenant that has become unbilled, or ceased to be.
func (t *Tx) NoteTenants(customers map[string]string) error {
	type standing struct {
		tenant string
		billed bool
	}
	saved, err := state.QueryAll(t.ctx, t.tx, func(s *standing) []any { return []any{&s.tenant, &s.billed} }, "SELECT tenant, billed FROM stripe_tenants")
	if err != nil {
		return err
	}
	known := make(map[standing]bool, len(saved))
	for _, s := range saved {
		known[s] = true
	}
	const put = `INSERT INTO stripe_tenants VALUES (?, ?, 0) ON CONFLICT DO UPDATE SET billed = excluded.billed, changed_through =
		max(changed_through, (SELECT through / 1000000 FROM delivery), coalesce((SELECT max(window_end) FROM stripe_rows), 0))`
	var unbilled []string
	for tenant, customer := range customers {
		if known[standing{tenant, customer != ""}] {
			continue
		}
		if err := t.exec(put, tenant, customer != ""); err != nil {
			return err
		}
		if customer == "" {
			unbilled = append(unbilled, tenant)
		}
	}
	if len(saved) > 0 || len(unbilled) == 0 {
		return nil
	}
	// A state of release 0.6 or earlier shows a change only by the rows that it has charged.
	list, _ := json.Marshal(unbilled) // strings always encode
	return t.exec(`UPDATE stripe_tenants SET changed_through = last FROM (SELECT tenant AS name, max(window_end) AS last FROM stripe_rows
		WHERE tenant IN (SELECT value FROM json_each(?)) GROUP BY tenant) WHERE tenant = name`, string(list))
}

// ChangedThrough returns the end of the last window that may have been delivered before a tenant became unbilled, or ceased to be.
func (t *Tx) ChangedThrough(tenant string) (time.Time, error) {
	var through int64
	_, err := t.scan([]any{&through}, "SELECT changed_through FROM stripe_tenants WHERE tenant = ?", tenant)
	return time.Unix(through, 0), err
}

// The fates of a window in stripe_skipped.
const (
	skipped = iota
	awaited // delivery has started over, and has not skipped it again
	settled // a person has billed what was skipped
)

// NoteSkipped records that a row of a window is passed over, and is not finished.
func (t *Tx) NoteSkipped(start event.Time) error {
	return t.exec("INSERT INTO stripe_skipped VALUES (?1, ?2) ON CONFLICT DO UPDATE SET fate = ?2 WHERE fate = ?3", int64(start), skipped, awaited)
}

// SettleSkipped takes the starts of the first and the last window that a person has billed.
func (t *Tx) SettleSkipped(first, last time.Time) error {
	return t.exec("UPDATE stripe_skipped SET fate = ?1 WHERE window_start BETWEEN ?2 AND ?3 AND fate <> ?1", settled, first.UnixMicro(), last.UnixMicro())
}

// SettledWindows returns the starts of the windows that SettleSkipped has been given, between two starts.
func (t *Tx) SettledWindows(first, last event.Time) ([]event.Time, error) {
	const query = "SELECT window_start FROM stripe_skipped WHERE fate = ? AND window_start BETWEEN ? AND ? ORDER BY window_start"
	return state.QueryAll(t.ctx, t.tx, func(start *event.Time) []any { return []any{start} }, query, settled, int64(first), int64(last))
}

// AwaitSkipped says that the stream begins again.
func (t *Tx) AwaitSkipped() error {
	return t.exec("UPDATE stripe_skipped SET fate = ? WHERE fate = ?", awaited, skipped)
}

// EndSkipped forgets a skipped window if all its rows have come again since AwaitSkipped, and could be converted.
func (t *Tx) EndSkipped(start, end event.Time) error {
	const forget = "DELETE FROM stripe_skipped WHERE window_start = ? AND fate = ? AND ? >= coalesce((SELECT value FROM stripe_facts WHERE name = 'horizon'), 0)"
	return t.exec(forget, int64(start), awaited, end.Std().Unix())
}

// SkippedSince counts the skipped windows that are not settled and start at some time or later, and returns the starts of the first and the last.
func (t *Tx) SkippedSince(from time.Time) (count int, first, last time.Time, err error) {
	const query = "SELECT count(*), coalesce(min(window_start), 0), coalesce(max(window_start), 0) FROM stripe_skipped WHERE window_start >= ? AND fate <> ?"
	var starts [2]int64
	_, err = t.scan([]any{&count, &starts[0], &starts[1]}, query, from.UnixMicro(), settled)
	return count, time.UnixMicro(starts[0]), time.UnixMicro(starts[1]), err
}
