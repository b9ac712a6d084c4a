package billdb

import (
	"context"
	"fmt"
	"sync"

	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// One PostgreSQL session takes data on one core. So the pieces of a window with many lines are staged: several sessions
// write and commit them, while the window's own transaction writes the rows. Each try has a random batch number, and nobody sees a batch
// until that transaction adds it to line_batches. The transaction also deletes the window's batches that failed tries have left.
const (
	stagedLines  = 1 << 16
	stageStreams = 4
)

// staging is one try at writing some plans' pieces.
type staging struct {
	db    *DB
	ctx   context.Context
	plans []*piecePlan
	wait  func() error // returns once stageLines has
	tried bool         // whether a transaction may have committed the pieces
}

// beginStaging runs stageLines in the background. The caller must call end.
func (db *DB) beginStaging(ctx context.Context, plans []*piecePlan) *staging {
	s := &staging{db: db, ctx: ctx, plans: plans, wait: sync.OnceValue(func() error { return db.stageLines(ctx, plans) })}
	if len(plans) > 0 {
		go func() { _ = s.wait() }() // later calls return the error too
	}
	return s
}

// commit is commitLines, once the pieces are staged.
func (s *staging) commit(tx *transaction) error {
	if err := s.wait(); err != nil {
		return err
	}
	s.tried = true
	return s.db.commitLines(s.ctx, tx, s.plans)
}

func (s *staging) end() {
	if _ = s.wait(); !s.tried {
		s.db.dropStaged(s.ctx, s.plans)
	}
}

// stageLines writes the pieces of those plans that have many lines.
func (db *DB) stageLines(ctx context.Context, plans []*piecePlan) error {
	for _, plan := range plans {
		if plan.staged = db.dialect == postgres && plan.lines >= stagedLines; !plan.staged {
			continue
		}
		err := spread.Tasks(stageStreams, stageStreams, func(_, stream int) error {
			pieces := pieceTable([]*piecePlan{plan}, stream, stageStreams)
			pieces.staged = true // keepStaged counts them
			return db.transact(ctx, nil, func(tx *transaction) error { return db.insert(ctx, tx, pieces) })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// commitLines makes the plans' lines a part of their windows' transaction.
func (db *DB) commitLines(ctx context.Context, tx *transaction, plans []*piecePlan) error {
	batches := table{name: "line_batches"}
	var unstaged []*piecePlan
	for _, plan := range plans {
		batches.add(int64(plan.start), plan.commitNumber, plan.batch)
		if !plan.staged {
			unstaged = append(unstaged, plan)
		} else if err := keepStaged(ctx, tx, plan); err != nil {
			return err
		}
	}
	return db.insert(ctx, tx, &batches, pieceTable(unstaged, 0, 1))
}

// keepStaged checks that no failover has lost a plan's pieces, and deletes its window's batches that have no commit.
func keepStaged(ctx context.Context, tx *transaction, plan *piecePlan) error {
	const query = `WITH abandoned AS (DELETE FROM line_pieces WHERE window_start = $1 AND batch <> $2
			AND batch NOT IN (SELECT batch FROM line_batches WHERE window_start = $1))
		SELECT count(*) FROM line_pieces WHERE window_start = $1 AND batch = $2`
	var found int
	if err := tx.QueryRowContext(ctx, query, int64(plan.start), plan.batch).Scan(&found); err != nil {
		return err
	}
	if found != len(plan.pieces) {
		return fmt.Errorf("it has only %d of the %d pieces of lines that were just written for window %v, as after a failover", found, len(plan.pieces), plan.start)
	}
	tx.count("line_pieces", int64(found))
	return nil
}

// dropStaged deletes the staged pieces of plans that no transaction has tried to commit.
func (db *DB) dropStaged(ctx context.Context, plans []*piecePlan) {
	for _, plan := range plans {
		if plan.staged { // if this fails, the pieces only take room
			_, _ = db.sql.ExecContext(ctx, "DELETE FROM line_pieces WHERE window_start = $1 AND batch = $2", int64(plan.start), plan.batch)
		}
	}
}
