package billdb

import "context"

// SQLite empties a long log into its file before a commit returns, although the commit is durable without that.
// For a large window it takes about as long again. So a window's commit leaves the log as it is, and Tidy follows.

// manyRows is the Weight from which on a commit puts that off.
const manyRows = 1 << 14

// putOffTidying has the commit of a transaction leave SQLite's log as it is. The next transaction on its connection undoes that.
func (db *DB) putOffTidying(ctx context.Context, tx *transaction) error {
	if db.dialect != sqlite {
		return nil
	}
	_, err := tx.ExecContext(ctx, "PRAGMA wal_autocheckpoint = 0")
	return err
}

// Tidy does what the last Write has put off, once nobody is waiting for that.
func (s *Session) Tidy(ctx context.Context) {
	if s.untidy && s.db.dialect == sqlite {
		_, _ = s.db.sql.ExecContext(ctx, "PRAGMA wal_checkpoint(PASSIVE)") // if it fails, a later commit tries again
	}
	s.untidy = false
}
