package billdb

import (
	"context"
	"fmt"

	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
)

// Name is the Session's, in the head and in the Roster.
func (s *Session) Name() string { return s.name }

// Leader returns the name of the Session that had made the last commit when this one last looked.
func (s *Session) Leader() string { return s.writer }

// Leader returns the name of the Session that has made the last commit.
func (db *DB) Leader(ctx context.Context) (string, error) {
	h, err := readHead(ctx, db.sql)
	return h.writer, err
}

// Activity returns the name of that Session, and a number that changes whenever it has committed or stored a page.
func (db *DB) Activity(ctx context.Context) (leader string, work int64, err error) {
	const query = "SELECT writer, commit_number + (SELECT CAST(sum(sent) AS BIGINT) FROM page_streams) FROM biller"
	err = db.sql.QueryRowContext(ctx, query).Scan(&leader, &work)
	return leader, work, err
}

// Follow brings a Session that has committed nothing up to date with the Leader's commits. It returns ErrOvertaken
// if anyone else has committed, if commits have been lost, or if a file that the caller needs is no longer whole.
func (s *Session) Follow(ctx context.Context, needed []int64) error {
	next := &Session{db: s.db, name: s.name, lives: s.lives, levels: s.levels, directory: s.directory, unresolved: s.unresolved, followed: true}
	err := s.db.transact(ctx, snapshot, func(tx *transaction) error {
		found, err := readHead(ctx, tx)
		if err != nil {
			return err
		}
		if sent, err := readSent(ctx, tx); err != nil || found == s.head && sent == s.sent {
			next = s
			return err
		}
		// One Session's commits are in one line. A failover may have lost some before another Session began.
		if found.writer != s.writer || found.commitNumber < s.commitNumber || found.tenants < s.directory.count() {
			return ErrOvertaken
		}
		if err := next.load(ctx, tx, s.closedThrough); err != nil {
			return err
		}
		return s.db.checkWhole(ctx, tx, needed)
	})
	if err == nil {
		*s = *next
	}
	return err
}

// checkWhole returns ErrOvertaken if Sweep has begun on one of some files. Sweep takes the last page first.
func (db *DB) checkWhole(ctx context.Context, q querier, files []int64) error {
	if len(files) == 0 {
		return nil
	}
	query := fmt.Sprintf("SELECT count(*) FROM pages WHERE last = $1 AND file IN ("+db.numbersIn+")", "$2")
	var whole int
	if err := q.QueryRowContext(ctx, query, int64(history.End), jsonText(files)).Scan(&whole); err != nil || whole == len(files) {
		return err
	}
	return fmt.Errorf("%w: it has deleted history that this one was using", ErrOvertaken)
}
