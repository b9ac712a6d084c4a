package state

import (
	"context"
	"database/sql"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// digestLife is how long before the last delivered window the digests of rows are kept.
const digestLife = 45 * 24 * time.Hour

// MarkerRefused is the kind of the finding for a window whose marker the receiver has refused. Its key is the window's start.
const MarkerRefused = "marker_refused"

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
		if _, err := tx.ExecContext(ctx, "UPDATE delivery SET cursor = ?1, through = ?2, furthest = max(furthest, ?2)", p.Cursor, int64(p.Through)); err != nil {
			return err
		}
		if _, err := tx.ExecContext(ctx, "DELETE FROM offered WHERE cursor = ?", p.Cursor); err != nil {
			return err
		}
		const forget = `UPDATE delivery SET digests_from = max(digests_from, ?1) WHERE EXISTS (SELECT 1 FROM digests WHERE window_start < ?1);
			DELETE FROM digests WHERE window_start < ?1`
		if _, err := tx.ExecContext(ctx, forget, int64(p.Through)-digestLife.Microseconds()); err != nil {
			return err
		}
		markerOf := func(start event.Time) []any { return []any{MarkerRefused, start.String()} }
		if err := execEach(ctx, tx, "DELETE FROM findings WHERE kind = ? AND key = ?", p.Complete, markerOf); err != nil {
			return err
		}
		if err := execEach(ctx, tx, "DELETE FROM refused WHERE id = ?", p.Delivered, func(id string) []any { return []any{id} }); err != nil {
			return err
		}
		return execEach(ctx, tx, "DELETE FROM incomplete WHERE window_start = ?", p.Complete, func(start event.Time) []any { return []any{int64(start)} })
	})
}

// KeepIncomplete saves a window whose final marker must wait.
func (s *Store) KeepIncomplete(ctx context.Context, start event.Time, content []byte) error {
	_, err := s.db.ExecContext(ctx, "INSERT OR REPLACE INTO incomplete VALUES (?, ?)", int64(start), content)
	return err
}

// Incomplete returns the starts of those windows, in order.
func (s *Store) Incomplete(ctx context.Context) ([]event.Time, error) {
	return QueryAll(ctx, s.db, func(start *event.Time) []any { return []any{start} }, "SELECT window_start FROM incomplete ORDER BY window_start")
}

// Completed returns the content of those of them that the cursor has passed, and which have no refused row left.
func (s *Store) Completed(ctx context.Context) ([][]byte, error) {
	const query = `SELECT content FROM incomplete WHERE window_start < (SELECT through FROM delivery)
		AND NOT EXISTS (SELECT 1 FROM refused WHERE refused.window_start = incomplete.window_start) ORDER BY window_start`
	return QueryAll(ctx, s.db, func(content *[]byte) []any { return []any{content} }, query)
}

// PinIDPrefix saves a prefix, unless a page has been offered. It returns the prefix that is saved.
func (s *Store) PinIDPrefix(ctx context.Context, prefix string) (pinned string, err error) {
	err = s.db.QueryRowContext(ctx, "UPDATE delivery SET id_prefix = iif(used, id_prefix, ?) RETURNING id_prefix", prefix).Scan(&pinned)
	return pinned, err
}

// PinBillsPrefix saves the prefix of the billing database's own ids, unless one is saved. It returns the saved one.
func (s *Store) PinBillsPrefix(ctx context.Context, prefix string) (pinned string, err error) {
	err = s.db.QueryRowContext(ctx, "UPDATE delivery SET bills_prefix = coalesce(bills_prefix, ?) RETURNING bills_prefix", prefix).Scan(&pinned)
	return pinned, err
}

// CaughtUp returns the time that NoteCaughtUp was last given, or Unset.
func (s *Store) CaughtUp(ctx context.Context) (at event.Time, err error) {
	// Release 0.6 ignores this table, so it needs no new format.
	if _, err := s.db.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS caught_up (one INTEGER PRIMARY KEY, at INTEGER NOT NULL)"); err != nil {
		return at, err
	}
	err = s.db.QueryRowContext(ctx, "SELECT coalesce(max(at), 0) FROM caught_up").Scan(&at)
	return at, err
}

// NoteCaughtUp saves a time at which there was nothing more to deliver. It must follow CaughtUp.
func (s *Store) NoteCaughtUp(ctx context.Context, at event.Time) error {
	_, err := s.db.ExecContext(ctx, "INSERT OR REPLACE INTO caught_up VALUES (1, ?)", int64(at))
	return err
}

// Setbacks returns the highest Through that was ever saved, and the time that NoteSetback was last given.
func (s *Store) Setbacks(ctx context.Context) (furthest, noted event.Time, err error) {
	err = s.db.QueryRowContext(ctx, "SELECT furthest, last_setback FROM delivery").Scan(&furthest, &noted)
	return furthest, noted, err
}

// NoteSetback saves that the billing database's setbacks up to a time have been dealt with.
func (s *Store) NoteSetback(ctx context.Context, noticedAt event.Time) error {
	_, err := s.db.ExecContext(ctx, "UPDATE delivery SET last_setback = ?", int64(noticedAt))
	return err
}

// Offer saves the cursor after a page that is about to be sent, and the digests of its rows. A receiver may then have the rows without confirming them.
func (s *Store) Offer(ctx context.Context, cursor string, digests []Digests) error {
	return s.Update(ctx, func(tx *sql.Tx) error {
		added, err := QueryAll(ctx, tx, func(one *int) []any { return []any{one} }, "INSERT OR IGNORE INTO offered VALUES (?) RETURNING 1", cursor)
		if err != nil || len(added) == 0 {
			return err
		}
		if _, err := tx.ExecContext(ctx, "UPDATE delivery SET used = 1 WHERE NOT used"); err != nil {
			return err
		}
		return execEach(ctx, tx, "INSERT INTO digests (window_start, packed) VALUES (?, ?)", digests, func(d Digests) []any { return []any{int64(d.Window), d.Packed} })
	})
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
