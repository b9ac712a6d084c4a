package billdb

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"math"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
)

// Adjusted is the adjustments in some rows.
type Adjusted struct {
	// Parts counts the parts, from the first, whose adjustments these are.
	Parts int
	// Lines counts the adjustments' lines.
	Lines  int
	ByPart [][]Adjustment // by their windows
	Pieces Pieces
}

// Adjustments returns the adjustments in the rows whose first parts are given, with their stored lines. It stops short of
// the row that would take them past so many lines, unless that is the first part's. sheets has the number of each part's sheet.
func (s *Snapshot) Adjustments(ctx context.Context, parts []RowPart, sheets []int64, mostLines int) (Adjusted, error) {
	search := adjustmentSearch{Adjusted: Adjusted{Parts: len(parts), ByPart: make([][]Adjustment, len(parts))}, parts: parts, mostLines: mostLines}
	search.places = map[rowKey]int{}
	for i, part := range parts {
		if part.Number == 0 {
			search.places[rowKey{part.Row.Start, part.Row.Tenant}] = i
			search.wanted = append(search.wanted, wantedSheet{part.Row.Start, sheets[i], i})
		}
	}
	if len(search.wanted) == 0 || s.released() {
		return search.Adjusted, nil
	}
	slices.SortStableFunc(search.wanted, wantedSheet.compare)
	search.wanted = slices.CompactFunc(search.wanted, func(a, b wantedSheet) bool { return a.compare(b) == 0 })
	keys, err := s.listAdjustments(ctx, search.wanted)
	for err == nil && len(keys) > 0 {
		const atOnce = 256
		some := keys[:min(len(keys), atOnce)]
		err = s.readAdjustments(ctx, some, &search)
		keys = keys[len(some):]
		keys = slices.DeleteFunc(keys, func(key adjustmentKey) bool { return key.part >= search.Parts })
	}
	if err != nil {
		return search.Adjusted, err
	}
	for _, own := range search.ByPart {
		slices.SortStableFunc(own, func(a, b Adjustment) int { return cmp.Compare(a.For, b.For) })
	}
	search.Pieces, err = s.piecesOf(ctx, search.ByPart)
	return search.Adjusted, err
}

// adjustmentSearch is one call of Adjustments.
type adjustmentSearch struct {
	Adjusted
	parts     []RowPart
	mostLines int
	places    map[rowKey]int // in parts
	wanted    []wantedSheet  // in order
}

// wantedSheet is a sheet of rows, and the first of the parts that is on it.
type wantedSheet struct {
	window event.Time
	number int64
	part   int
}

func (a wantedSheet) compare(b wantedSheet) int {
	return cmp.Or(cmp.Compare(a.window, b.window), cmp.Compare(a.number, b.number))
}

// adjustmentKey is that of a row of table adjustment_sheets, and the first of the parts that it may have anything for.
type adjustmentKey struct {
	columns [4]int64
	part    int
}

// listAdjustments returns the rows that span any of some sheets, by their parts.
func (s *Snapshot) listAdjustments(ctx context.Context, wanted []wantedSheet) ([]adjustmentKey, error) {
	low, high := "0", fmt.Sprint(math.MaxInt32)
	if s.Format >= abridgedVersion {
		low, high = "coalesce(first_sheet, 0)", "coalesce(last_sheet, "+high+")"
	}
	query := "SELECT window_start, for_window_start, sheet, commit_number, " + low + ", " + high + ` FROM adjustment_sheets
		WHERE window_start BETWEEN $1 AND $2 AND (window_start > $1 OR ` + high + " >= CAST($3 AS BIGINT)) AND (window_start < $2 OR " + low + " <= CAST($4 AS BIGINT))"
	first, last := wanted[0], wanted[len(wanted)-1]
	args := []any{int64(first.window), int64(last.window), first.number, last.number}
	keys, err := all(ctx, s.q, query, args, func(rows *sql.Rows) (adjustmentKey, error) {
		key, low, high := adjustmentKey{part: math.MaxInt}, int64(0), int64(0)
		err := rows.Scan(&key.columns[0], &key.columns[1], &key.columns[2], &key.columns[3], &low, &high)
		window := event.Time(key.columns[0])
		at, _ := slices.BinarySearchFunc(wanted, wantedSheet{window: window, number: low}, wantedSheet.compare)
		for ; at < len(wanted) && wanted[at].window == window && wanted[at].number <= high; at++ {
			key.part = min(key.part, wanted[at].part)
		}
		return key, err
	})
	slices.SortStableFunc(keys, func(a, b adjustmentKey) int { return cmp.Compare(a.part, b.part) })
	return slices.DeleteFunc(keys, func(key adjustmentKey) bool { return key.part == math.MaxInt }), err
}

// readAdjustments gives a search what some rows have for it. The subquery leaves the planner no choice but a lookup for each.
func (s *Snapshot) readAdjustments(ctx context.Context, keys []adjustmentKey, search *adjustmentSearch) error {
	query := s.dialect.schema.Expand(`SELECT place, (SELECT ` + s.dialect.storedSheet(int(s.Format), "adjustment_sheets") + ` FROM adjustment_sheets AS s
		WHERE s.window_start = listed.w AND for_window_start = listed.f AND s.sheet = listed.n AND s.commit_number = listed.c) FROM (
		SELECT {index} AS place, CAST({field 0 of line} AS BIGINT) AS w, CAST({field 1 of line} AS BIGINT) AS f,
			CAST({field 2 of line} AS BIGINT) AS n, CAST({field 3 of line} AS BIGINT) AS c
		FROM (SELECT CAST($1 AS TEXT) AS lines) AS list, {lines}) AS listed`)
	listed := make([][4]int64, len(keys))
	for i := range keys {
		listed[i] = keys[i].columns
	}
	_, err := all(ctx, s.q, query, []any{jsonText(listed)}, func(rows *sql.Rows) (place int, err error) {
		var text sql.RawBytes
		if err := rows.Scan(&place, &text); err != nil {
			return place, err
		}
		key := &listed[place]
		stored, err := storedRows(text, max(key[3], releasedCommit), -1-key[2], "")
		for i := 0; i < len(stored) && err == nil; i++ {
			err = search.add(event.Time(key[0]), event.Time(key[1]), &stored[i])
		}
		return place, err
	})
	return err
}

// add takes an adjustment in one window for another, if it is wanted.
func (s *adjustmentSearch) add(window, adjusted event.Time, stored *storedRow) error {
	i, wanted := s.places[rowKey{window, stored.tenant}]
	if !wanted || i >= s.Parts {
		return nil
	}
	a, err := stored.decode(window, event.Unset, false)
	a.Tenant = s.parts[i].Row.Tenant // which keeps no sheet in memory
	s.ByPart[i] = append(s.ByPart[i], Adjustment{adjusted, a})
	for s.Lines += max(a.Stored.Count, 1); s.Lines > s.mostLines && s.Parts > 1; {
		s.dropLast()
	}
	return err
}

type rowKey struct {
	start  event.Time
	tenant string
}

func (a *Adjusted) dropLast() {
	a.Parts--
	for _, dropped := range a.ByPart[a.Parts] {
		a.Lines -= max(dropped.Stored.Count, 1)
	}
	a.ByPart[a.Parts] = nil
}

// piecesOf reads none of the other tenants' pieces, which lie between those that are wanted.
func (s *Snapshot) piecesOf(ctx context.Context, byPart [][]Adjustment) (Pieces, error) {
	pieces := Pieces{decoded: map[pieceKey]func() (*billtext.Piece, error){}}
	var keys [][3]int64
	for _, adjustments := range byPart {
		for i := range adjustments {
			for row, number := &adjustments[i].Row, 0; row.Stored.Count > 0 && number < PartsOf(row); number++ {
				key := RowPart{row, number}.pieceKey()
				if _, listed := pieces.decoded[key]; !listed {
					pieces.decoded[key], keys = nil, append(keys, [3]int64{int64(row.Start), key.commitNumber, key.number})
				}
			}
		}
	}
	if len(keys) == 0 {
		return pieces, nil
	}
	_, err := all(ctx, s.q, s.dialect.selectListedPieces(int(s.Format)), []any{jsonText(keys)}, func(rows *sql.Rows) (place int, err error) {
		var p storedPiece
		if err = rows.Scan(&place, &p.words, &p.lines); err == nil && p.lines != nil {
			p.pieceKey = pieceKey{keys[place][1], keys[place][2]}
			pieces.add(p)
		}
		return place, err
	})
	return pieces, err
}
