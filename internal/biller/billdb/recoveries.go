package billdb

import (
	"context"
	"database/sql"

	"github.com/larchpoint/plimsoll/internal/biller/core"
)

func (s *Session) loadRecoveries(ctx context.Context, q querier) error {
	s.recoveries = map[int]core.Recovery{}
	if s.db.precedes(levelsVersion) {
		return nil
	}
	_, err := all(ctx, q, "SELECT slot, life, closed FROM cell_recoveries", nil, func(rows *sql.Rows) (r core.Recovery, err error) {
		var slot int
		var life int64
		err = rows.Scan(&slot, &life, asJSON{&r.Closed})
		r.Life = uint64(life)
		s.recoveries[slot] = r
		return r, err
	})
	return err
}

// newRecoveries returns the recoveries that some windows know of and the database lacks, by slot.
func (s *Session) newRecoveries(windows []*core.Window) map[int]core.Recovery {
	fresh := map[int]core.Recovery{}
	for _, w := range windows {
		for slot, r := range w.Recoveries {
			if len(r.Closed) > len(s.recoveries[slot].Closed) {
				fresh[slot] = r
			}
		}
	}
	return fresh
}

func writeRecoveries(ctx context.Context, tx *transaction, recoveries map[int]core.Recovery) error {
	for slot, r := range recoveries {
		if err := tx.put(ctx, "cell_recoveries", "life = $2, closed = $3 WHERE slot = $1", int64(slot), int64(r.Life), jsonText(r.Closed)); err != nil {
			return err
		}
	}
	return nil
}
