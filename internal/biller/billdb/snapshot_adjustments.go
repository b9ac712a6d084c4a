package billdb

import (
	"context"
	"database/sql"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// Adjusted is the adjustments in some rows.
type Adjusted struct {
	// Parts counts the parts, from the first, whose adjustments these are.
	Parts int
	// Lines counts the adjustments' lines.
	Lines  int
	ByRow  map[*billing.Row][]Adjustment
	Pieces Pieces
}

// Adjustments returns the adjustments in the rows whose first parts are given, with their stored lines. It stops short of
// the row that would take them past so many lines, unless that is the first part's.
func (s *Snapshot) Adjustments(ctx context.Context, parts []RowPart, mostLines int) (Adjusted, error) {
	found := Adjusted{Parts: len(parts), ByRow: map[*billing.Row][]Adjustment{}}
	places := map[rowKey]int{}
	first, last := event.MaxTime, event.Unset
	for i, part := range parts {
		if part.Number == 0 {
			places[rowKey{part.Row.Start, part.Row.Tenant}] = i
			first, last = min(first, part.Row.Start), max(last, part.Row.Start)
		}
	}
	if len(places) == 0 || s.released() {
		return found, nil
	}
	query := `SELECT commit_number, window_start, for_window_start, -1 - sheet, ` + s.dialect.storedSheet(int(s.Format), "adjustment_sheets") + ` FROM adjustment_sheets AS s
		WHERE window_start BETWEEN $1 AND $2 ORDER BY window_start, for_window_start`
	_, err := all(ctx, s.q, query, []any{int64(first), int64(last)}, func(stored *sql.Rows) (adjusted event.Time, err error) {
		var sheet Sheet
		if err := stored.Scan(&sheet.Commit, &sheet.Window, &adjusted, &sheet.Number, &sheet.text); err != nil {
			return adjusted, err
		}
		adjustments, err := storedRows(sheet.text, max(sheet.Commit, releasedCommit), sheet.Number, "")
		for _, adjustment := range adjustments {
			i, wanted := places[rowKey{sheet.Window, adjustment.tenant}]
			if !wanted || i >= found.Parts {
				continue
			}
			a, err := adjustment.decode(sheet.Window, event.Unset, false)
			if err != nil {
				return adjusted, err
			}
			a.Tenant = parts[i].Row.Tenant // which keeps no sheet in memory
			found.ByRow[parts[i].Row] = append(found.ByRow[parts[i].Row], Adjustment{adjusted, a})
			for found.Lines += max(a.Stored.Count, 1); found.Lines > mostLines && found.Parts > 1; {
				found.dropLast(parts)
			}
		}
		return adjusted, err
	})
	if err == nil {
		found.Pieces, err = s.piecesOf(ctx, found.ByRow)
	}
	return found, err
}

type rowKey struct {
	start  event.Time
	tenant string
}

func (a *Adjusted) dropLast(parts []RowPart) {
	if a.Parts--; parts[a.Parts].Number == 0 {
		for _, dropped := range a.ByRow[parts[a.Parts].Row] {
			a.Lines -= max(dropped.Stored.Count, 1)
		}
		delete(a.ByRow, parts[a.Parts].Row)
	}
}

// piecesOf keeps none of the other tenants' pieces, which lie between those that are wanted.
func (s *Snapshot) piecesOf(ctx context.Context, byRow map[*billing.Row][]Adjustment) (Pieces, error) {
	stored := pieceRange{only: map[pieceKey]bool{}}
	for _, adjustments := range byRow {
		for i := range adjustments {
			for row, number := &adjustments[i].Row, 0; row.Stored.Count > 0 && number < PartsOf(row); number++ {
				stored.add(RowPart{row, number})
			}
		}
	}
	return s.readPieces(ctx, "=", stored)
}
