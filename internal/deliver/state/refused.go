package state

import (
	"context"
	"database/sql"
	"encoding/json"

	"github.com/larchpoint/plimsoll/event"
)

// Refused is a row that the receiver would not take. It is kept until the receiver takes it.
type Refused struct {
	Number  int64 // rises in the order in which rows were first refused; Keep ignores it
	ID      string
	Window  event.Time // the start of the row's window
	Tenant  string
	Code    string
	Detail  string
	Content []byte // the whole row as JSON, since the billing database may lose the row
}

// Keep saves refused rows. A row that is kept already gets the new reason.
func (s *Store) Keep(ctx context.Context, rows []Refused) error {
	const insert = `INSERT INTO refused (id, window_start, tenant, code, detail, content) VALUES (?, ?, ?, ?, ?, ?)
		ON CONFLICT (id) DO UPDATE SET code = excluded.code, detail = excluded.detail, content = excluded.content, awaited = 0`
	return s.Update(ctx, func(tx *sql.Tx) error {
		return execEach(ctx, tx, insert, rows, func(r Refused) []any { return []any{r.ID, int64(r.Window), r.Tenant, r.Code, r.Detail, r.Content} })
	})
}

// RefusedAfter returns up to limit kept rows with a Number above the given one, in order.
func (s *Store) RefusedAfter(ctx context.Context, number int64, limit int) ([]Refused, error) {
	return s.refusedAfter(ctx, "true", number, limit)
}

// OfferableAfter is RefusedAfter, without the rows that Rewind and HoldGone hold back.
func (s *Store) OfferableAfter(ctx context.Context, number int64, limit int) ([]Refused, error) {
	return s.refusedAfter(ctx, "NOT awaited OR code <> '"+RowGone+"' AND window_start < (SELECT through FROM delivery)", number, limit)
}

func (s *Store) refusedAfter(ctx context.Context, condition string, number int64, limit int) ([]Refused, error) {
	query := "SELECT number, id, window_start, tenant, code, detail, content FROM refused WHERE (" + condition + ") AND number > ? ORDER BY number LIMIT ?"
	fields := func(r *Refused) []any {
		return []any{&r.Number, &r.ID, &r.Window, &r.Tenant, &r.Code, &r.Detail, &r.Content}
	}
	return QueryAll(ctx, s.db, fields, query, number, limit)
}

// KeptAmong returns the ID and Window of each kept row that has one of the ids.
func (s *Store) KeptAmong(ctx context.Context, ids []string) ([]Refused, error) {
	list, err := json.Marshal(ids)
	if err != nil {
		return nil, err
	}
	const query = "SELECT id, window_start FROM refused WHERE id IN (SELECT value FROM json_each(?))"
	return QueryAll(ctx, s.db, func(r *Refused) []any { return []any{&r.ID, &r.Window} }, query, string(list))
}

// LastRefused returns the highest Number of the rows that are kept now, and of all that have ever been kept.
func (s *Store) LastRefused(ctx context.Context) (kept, ever int64, err error) {
	const query = "SELECT coalesce((SELECT max(number) FROM refused), 0), coalesce((SELECT seq FROM sqlite_sequence WHERE name = 'refused'), 0)"
	err = s.db.QueryRowContext(ctx, query).Scan(&kept, &ever)
	return kept, ever, err
}

// CountRefused returns how many rows are kept.
func (s *Store) CountRefused(ctx context.Context) (n int, err error) {
	err = s.db.QueryRowContext(ctx, "SELECT count(*) FROM refused").Scan(&n)
	return n, err
}

// CountRefusedIn returns how many rows of the window with that start are kept.
func (s *Store) CountRefusedIn(ctx context.Context, start event.Time) (n int, err error) {
	err = s.db.QueryRowContext(ctx, "SELECT count(*) FROM refused WHERE window_start = ?", int64(start)).Scan(&n)
	return n, err
}
