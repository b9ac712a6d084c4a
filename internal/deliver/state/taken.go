package state

import "context"

const takenSchema = "CREATE TABLE IF NOT EXISTS taken (destination BLOB PRIMARY KEY, content BLOB NOT NULL)"

// SaveTaken keeps one row that a destination has taken, until the next call or a Rewind.
func (s *Store) SaveTaken(ctx context.Context, destination, content []byte) error {
	_, err := s.db.ExecContext(ctx, "INSERT OR REPLACE INTO taken VALUES (?, ?)", destination, content)
	return err
}

// Taken returns what SaveTaken has kept, or nil.
func (s *Store) Taken(ctx context.Context, destination []byte) (content []byte, err error) {
	err = s.db.QueryRowContext(ctx, "SELECT (SELECT content FROM taken WHERE destination = ?)", destination).Scan(&content)
	return content, err
}
