package state

import (
	"context"
	"database/sql"

	"github.com/larchpoint/plimsoll/event"
)

// Progress is what a receiver has confirmed.
type Progress struct {
	Cursor    string       // every row before the cursor has been delivered, or is kept as refused
	Through   event.Time   // the end of the last window whose marker was delivered
	Delivered []string     // ids of kept rows that the receiver has now taken
	Complete  []event.Time // starts of the windows whose marker said that no row is missing
}

// Cursor returns the Cursor and Through of the last Advance.
func (s *Store) Cursor(ctx context.Context) (cursor string, through event.Time, err error) {
	err = s.db.QueryRowContext(ctx, "SELECT cursor, through FROM delivery").Scan(&cursor, &through)
	return cursor, through, err
}

// Advance saves progress in one transaction.
func (s *Store) Advance(ctx context.Context, p Progress) error {
	return s.Update(ctx, func(tx *sql.Tx) error {
		if _, err := tx.ExecContext(ctx, "UPDATE delivery SET cursor = ?, through = ?", p.Cursor, int64(p.Through)); err != nil {
			return err
		}
		if _, err := tx.ExecContext(ctx, "DELETE FROM offered WHERE cursor = ?", p.Cursor); err != nil {
			return err
		}
		if _, err := tx.ExecContext(ctx, "UPDATE incomplete SET sent = 1 WHERE cursor = ?", p.Cursor); err != nil {
			return err
		}
		if err := execEach(ctx, tx, "DELETE FROM refused WHERE id = ?", p.Delivered, func(id string) []any { return []any{id} }); err != nil {
			return err
		}
		return execEach(ctx, tx, "DELETE FROM incomplete WHERE window_start = ?", p.Complete, func(start event.Time) []any { return []any{int64(start)} })
	})
}

// KeepIncomplete saves a window whose marker is about to be sent while some of its rows are refused.
// The marker counts as sent once Advance is given the same cursor.
func (s *Store) KeepIncomplete(ctx context.Context, start event.Time, content []byte, cursor string) error {
	const insert = "INSERT INTO incomplete (window_start, content, cursor) VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET cursor = excluded.cursor"
	_, err := s.db.ExecContext(ctx, insert, int64(start), content, cursor)
	return err
}

// Completed returns the content of the windows whose marker was sent as incomplete, and which have no refused row left.
func (s *Store) Completed(ctx context.Context) ([][]byte, error) {
	const query = `SELECT content FROM incomplete WHERE sent
		AND NOT EXISTS (SELECT 1 FROM refused WHERE refused.window_start = incomplete.window_start) ORDER BY window_start`
	return QueryAll(ctx, s.db, func(content *[]byte) []any { return []any{content} }, query)
}

// Offer saves the cursor after a page that is about to be sent. A receiver may then have the page's rows without confirming them.
func (s *Store) Offer(ctx context.Context, cursor string) error {
	_, err := s.db.ExecContext(ctx, "INSERT OR IGNORE INTO offered VALUES (?)", cursor)
	return err
}

// Offered returns the cursors that were given to Offer, and not to Advance afterwards.
func (s *Store) Offered(ctx context.Context) ([]string, error) {
	return QueryAll(ctx, s.db, func(cursor *string) []any { return []any{cursor} }, "SELECT cursor FROM offered")
}

// ForgetOffered empties the list that Offered returns.
func (s *Store) ForgetOffered(ctx context.Context) error {
	_, err := s.db.ExecContext(ctx, "DELETE FROM offered")
	return err
}

// Rewind goes back to the beginning of the stream. It forgets the refused rows, which the stream will give again as they now are.
func (s *Store) Rewind(ctx context.Context) error {
	return s.Update(ctx, func(tx *sql.Tx) error {
		_, err := tx.ExecContext(ctx, "UPDATE delivery SET cursor = '', through = 0; DELETE FROM offered; DELETE FROM refused; DELETE FROM incomplete")
		return err
	})
}
