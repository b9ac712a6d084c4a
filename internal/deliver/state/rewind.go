package state

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"

	"github.com/larchpoint/plimsoll/event"
)

// What starting over can list. Each stays until it is settled.
const (
	RowChanged  = "row_changed"
	RowGone     = "row_gone"
	NotCompared = "not_compared"
)

// Digests stand for some rows of one window that were offered to the receiver.
type Digests struct {
	Window event.Time // the start
	Packed []byte
}

// Rewind goes back to the beginning of the stream. A refused row may be the only copy, so it is kept.
// It is not offered until the stream has given it again, as it now is, or has passed over its window.
func (s *Store) Rewind(ctx context.Context, startedOverAt event.Time) error {
	return s.Update(ctx, func(tx *sql.Tx) error {
		_, err := tx.ExecContext(ctx, `DELETE FROM offered; DELETE FROM taken; UPDATE refused SET awaited = 1;
			UPDATE delivery SET cursor = '', through = 0, digests_from = 0, started_over_at = ?,
				last_earlier_digest = (SELECT coalesce(max(number), 0) FROM digests)`, int64(startedOverAt))
		return err
	})
}

// DigestsFrom returns the time before which rows may have been sent that have no digest.
func (s *Store) DigestsFrom(ctx context.Context) (from event.Time, err error) {
	err = s.db.QueryRowContext(ctx, "SELECT digests_from FROM delivery").Scan(&from)
	return from, err
}

const neverReached = "cursor <> ?1 AND ?1 NOT IN (SELECT cursor FROM offered)"

// NoteCursor takes a place that the receiver has kept. It reports whether this state never reached it, and so lacks digests before reach.
// A cursor comes again after starting over, so the place must also have the time that the last Rewind was given.
func (s *Store) NoteCursor(ctx context.Context, cursor string, reach, startedOverAt event.Time) (missed bool, err error) {
	const note = "UPDATE delivery SET digests_from = max(digests_from, ?2), started_over_at = ?3 WHERE started_over_at <> ?3 OR " + neverReached + " RETURNING 1"
	noted, err := QueryAll(ctx, s.db, func(one *int) []any { return []any{one} }, note, cursor, int64(reach), int64(startedOverAt))
	return len(noted) > 0, err
}

// MissedComparing reports whether this is a copy from the middle of starting over, which never reached the receiver's cursor.
// It would take the rows that came meanwhile to be gone.
func (s *Store) MissedComparing(ctx context.Context, cursor string) (missed bool, err error) {
	const query = `SELECT ` + neverReached + ` AND (EXISTS (SELECT 1 FROM refused WHERE awaited AND window_start >= through)
		OR EXISTS (SELECT 1 FROM digests WHERE +number <= last_earlier_digest AND window_start >= through)) FROM delivery`
	err = s.db.QueryRowContext(ctx, query, cursor).Scan(&missed)
	return missed, err
}

// DigestsIn returns, in order, the digests of the windows that start in [from, to): those from before the last Rewind, or those since.
func (s *Store) DigestsIn(ctx context.Context, from, to event.Time, earlier bool) ([]Digests, error) {
	const query = `SELECT window_start, packed FROM digests WHERE window_start >= ? AND window_start < ?
		AND (number <= (SELECT last_earlier_digest FROM delivery)) = ? ORDER BY number`
	return QueryAll(ctx, s.db, func(d *Digests) []any { return []any{&d.Window, &d.Packed} }, query, int64(from), int64(to), earlier)
}

// ListDifferences saves findings in place of the earlier digests in [from, to).
func (s *Store) ListDifferences(ctx context.Context, from, to event.Time, findings []Finding) error {
	return s.Update(ctx, func(tx *sql.Tx) error {
		for _, f := range findings {
			if err := f.Put(ctx, tx); err != nil {
				return err
			}
		}
		const forget = "DELETE FROM digests WHERE window_start >= ? AND window_start < ? AND +number <= (SELECT last_earlier_digest FROM delivery)"
		_, err := tx.ExecContext(ctx, forget, int64(from), int64(to))
		return err
	})
}

// Awaited returns the ids of the refused rows that the stream has not given since the last Rewind.
func (s *Store) Awaited(ctx context.Context) ([]string, error) {
	return QueryAll(ctx, s.db, func(id *string) []any { return []any{id} }, "SELECT id FROM refused WHERE awaited ORDER BY id")
}

// Renew saves the Content of such rows, which the stream has now given.
func (s *Store) Renew(ctx context.Context, rows []Refused) error {
	return s.Update(ctx, func(tx *sql.Tx) error {
		return execEach(ctx, tx, "UPDATE refused SET awaited = 0, content = ? WHERE id = ?", rows, func(r Refused) []any { return []any{r.Content, r.ID} })
	})
}

// HoldGone stops offering the refused rows in [from, to) that the stream has not given since the last Rewind.
// Their usage may have moved to another row.
func (s *Store) HoldGone(ctx context.Context, from, to event.Time) error {
	const detail = "the bills no longer have this row, which the receiver had refused: charge it yourself if it is still owed"
	const hold = "UPDATE refused SET code = ?, detail = ? WHERE awaited AND window_start >= ? AND window_start < ?"
	_, err := s.db.ExecContext(ctx, hold, RowGone, detail, int64(from), int64(to))
	return err
}

// Settle drops what starting over has listed under any of the ids, and returns the ids that it found.
func Settle(ctx context.Context, db Querier, ids []string) (settled []string, err error) {
	list, _ := json.Marshal(ids) // strings always encode
	for _, table := range [][3]any{{"findings", "kind", "key"}, {"refused", "code", "id"}} {
		drop := fmt.Sprintf("DELETE FROM %s WHERE %s IN (?, ?, ?) AND %s IN (SELECT value FROM json_each(?)) RETURNING %[3]s", table[:]...)
		found, err := QueryAll(ctx, db, func(id *string) []any { return []any{id} }, drop, RowChanged, RowGone, NotCompared, string(list))
		if err != nil {
			return nil, err
		}
		settled = append(settled, found...)
	}
	return settled, nil
}
