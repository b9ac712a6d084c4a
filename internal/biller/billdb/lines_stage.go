package billdb

import (
	"context"
	"fmt"

	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// One PostgreSQL session takes data on one core. So the pieces of a window with many lines are staged: several sessions
// write and commit them, before the window's own transaction. Each try has a random batch number, and nobody sees a batch
// until that transaction adds it to line_batches. The transaction also deletes the window's batches that failed tries have left.
const (
	stagedLines  = 1 << 16
	stageStreams = 4
)

// stageLines writes the pieces of those plans that have many lines.
func (db *DB) stageLines(ctx context.Context, plans []*piecePlan) error {
	for _, plan := range plans {
		if plan.staged = db.dialect == postgres && plan.lines >= stagedLines; !plan.staged {
			continue
		}
		err := spread.Tasks(stageStreams, stageStreams, func(_, stream int) error {
			pieces := pieceTable([]*piecePlan{plan}, stream, stageStreams)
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
