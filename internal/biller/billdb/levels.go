package billdb

import (
	"context"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// newLevels returns, by slot, the levels of some windows that are higher than any that the Session has written.
func (s *Session) newLevels(windows []*core.Window) map[int]int {
	risen := map[int]int{}
	for _, w := range windows {
		for slot, level := range w.CellLevels {
			if level > max(cell.FirstLevel, s.levels[slot], risen[slot]) {
				risen[slot] = level
			}
		}
	}
	return risen
}

// writeLevels never lowers a level, since a recovered cell may show a lower one for a time.
func writeLevels(ctx context.Context, tx *transaction, levels map[int]int) error {
	for slot, level := range levels {
		if err := tx.put(ctx, "cell_levels", "level = $2 WHERE slot = $1 AND level < $2", int64(slot), int64(level)); err != nil {
			return err
		}
	}
	return nil
}

// readLevel returns the highest level that the cell in a slot had shown when a window was closed.
func readLevel(ctx context.Context, q querier, slot int) (level int, err error) {
	if version, err := readVersion(ctx, q); err != nil || version < levelsVersion {
		return cell.FirstLevel, err
	}
	err = q.QueryRowContext(ctx, "SELECT coalesce(max(level), 0) FROM cell_levels WHERE slot = $1", int64(slot)).Scan(&level)
	return max(level, cell.FirstLevel), err
}

// AtFirstLevel reports whether windows have been closed, and every cell was at the first level at the last of them.
func (db *DB) AtFirstLevel(ctx context.Context) (first bool, err error) {
	if db.precedes(levelsVersion) {
		return true, nil
	}
	const query = "SELECT (EXISTS (SELECT 1 FROM windows) OR EXISTS (SELECT 1 FROM sheets)) AND NOT EXISTS (SELECT 1 FROM cell_levels)"
	err = db.reading(ctx)(func(q querier) error { return q.QueryRowContext(ctx, query).Scan(&first) })
	return first, err
}
