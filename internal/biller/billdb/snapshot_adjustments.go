package billdb

import (
	"context"
	"database/sql"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// Adjustments returns, by row, the adjustments in the rows whose first parts are given. It also returns their stored lines.
func (s *Snapshot) Adjustments(ctx context.Context, parts []RowPart) (map[*billing.Row][]Adjustment, Pieces, error) {
	type rowKey struct {
		start  event.Time
		tenant string
	}
	rows := map[rowKey]*billing.Row{}
	first, last := event.MaxTime, event.Unset
	for _, part := range parts {
		if part.Number == 0 {
			rows[rowKey{part.Row.Start, part.Row.Tenant}] = part.Row
			first, last = min(first, part.Row.Start), max(last, part.Row.Start)
		}
	}
	if len(rows) == 0 || s.released() {
		return nil, Pieces{}, nil
	}
	query := `SELECT commit_number, window_start, for_window_start, -1 - sheet, ` + s.dialect.storedSheet(int(s.Format), "adjustment_sheets") + ` FROM adjustment_sheets AS s
		WHERE window_start BETWEEN $1 AND $2 ORDER BY window_start, for_window_start`
	byRow := map[*billing.Row][]Adjustment{}
	var stored pieceRange
	_, err := all(ctx, s.q, query, []any{int64(first), int64(last)}, func(found *sql.Rows) (adjusted event.Time, err error) {
		var sheet Sheet
		if err := found.Scan(&sheet.Commit, &sheet.Window, &adjusted, &sheet.Number, &sheet.text); err != nil {
			return adjusted, err
		}
		adjustments, err := storedRows(sheet.text, max(sheet.Commit, releasedCommit), sheet.Number, "")
		for _, adjustment := range adjustments {
			row := rows[rowKey{sheet.Window, adjustment.tenant}]
			if row == nil {
				continue
			}
			a, err := adjustment.decode(sheet.Window, event.Unset, false)
			if err != nil {
				return adjusted, err
			}
			byRow[row] = append(byRow[row], Adjustment{adjusted, a})
			if a.Stored.Count > 0 {
				stored.add(RowPart{&a, 0})
				stored.add(RowPart{&a, PartsOf(&a) - 1})
			}
		}
		return adjusted, err
	})
	if err != nil {
		return nil, Pieces{}, err
	}
	pieces, err := s.readPieces(ctx, "=", stored)
	return byRow, pieces, err
}
