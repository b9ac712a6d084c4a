package billdb

import (
	"context"
	"database/sql"
	"fmt"
	"iter"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// LineReader reads the lines of rows and adjustments that its database has given. It keeps the pieces that the
// rows of one window share, so ask for a window's rows together.
type LineReader struct {
	db     *DB
	window event.Time
	pieces map[pieceKey]*billtext.Piece
	ahead  map[listedPiece]storedPiece // see ReadAhead
}

// listedPiece is a window, a commit and a piece's number, as selectListedPieces takes them.
type listedPiece [3]int64

func (k pieceKey) in(window event.Time) listedPiece {
	return listedPiece{int64(window), k.commitNumber, k.number}
}

type pieceKey struct{ commitNumber, number int64 }

// LineReader returns a new reader.
func (db *DB) LineReader() *LineReader { return &LineReader{db: db} }

// Lines yields a row's lines, in order of their dimensions, with the line that has none last. A row with no
// dimensions has one line, with the row's amounts.
func (r *LineReader) Lines(ctx context.Context, row *billing.Row) iter.Seq2[billing.RowLine, error] {
	part := -1
	return batches(func() ([]billing.RowLine, error) {
		part++
		return r.Part(ctx, row, part)
	})
}

// Part returns the nth LinesPerPart of a row's lines, counting from 0, or nil if the row has no such part.
func (r *LineReader) Part(ctx context.Context, row *billing.Row, n int) ([]billing.RowLine, error) {
	if row.Stored.Count == 0 {
		all := row.Lines // a provisional row comes with its lines
		if all == nil {
			all = []billing.RowLine{row.Whole()}
		}
		return all[min(n*LinesPerPart, len(all)):min((n+1)*LinesPerPart, len(all))], nil
	}
	if row.Commit == 0 {
		return nil, fmt.Errorf("open window %v has more than %d lines, which are stored only once it closes", row.Start, maxDraftLines)
	}
	if n >= PartsOf(row) {
		return nil, nil
	}
	part := RowPart{row, n}
	p, err := r.piece(ctx, row, part.pieceKey())
	if err != nil {
		return nil, err
	}
	return part.linesIn(p, new(billtext.LineParser))
}

// ReadAhead passes on one tenant's rows or adjustments. Those share no piece, so it has a reader fetch the first lines of many together.
func ReadAhead[T any](ctx context.Context, r *LineReader, records iter.Seq2[T, error], rowOf func(*T) *billing.Row) iter.Seq2[T, error] {
	const together = 128
	return func(yield func(T, error) bool) {
		next, stop := iter.Pull2(records)
		defer stop()
		batches(func() (some []T, err error) {
			var keys []listedPiece
			for len(some) < together {
				record, err, more := next()
				if err != nil {
					return nil, err
				} else if !more {
					break
				}
				if some = append(some, record); rowOf(&record).Stored.Count > 0 {
					keys = append(keys, RowPart{Row: rowOf(&record)}.pieceKey().in(rowOf(&record).Start))
				}
			}
			return some, r.fetch(ctx, keys)
		})(yield)
	}
}

// fetch replaces the pieces that have been read ahead.
func (r *LineReader) fetch(ctx context.Context, keys []listedPiece) error {
	if r.ahead = map[listedPiece]storedPiece{}; len(keys) == 0 {
		return nil
	}
	return r.db.readByIndexes(ctx, func(q querier) error {
		_, err := all(ctx, q, r.db.selectListedPieces(r.db.format()), []any{jsonText(keys)}, func(rows *sql.Rows) (place int, err error) {
			var p storedPiece
			if err = rows.Scan(&place, &p.words, &p.lines); err == nil && p.lines != nil {
				r.ahead[keys[place]] = p
			}
			return place, err
		})
		return err
	})
}

// piece returns an empty one if the database has none.
func (r *LineReader) piece(ctx context.Context, row *billing.Row, key pieceKey) (*billtext.Piece, error) {
	if r.pieces == nil || r.window != row.Start {
		r.window, r.pieces = row.Start, map[pieceKey]*billtext.Piece{}
	}
	if p := r.pieces[key]; p != nil {
		return p, nil
	}
	if stored, found := r.ahead[key.in(row.Start)]; found {
		return billtext.ParsePiece(stored.words, stored.lines)
	}
	query, bounds := piecesAround(key.number, len(r.pieces) > 0 && row.Stored.Count < LinesPerPart)
	found, err := readAll(ctx, r.db, query, append([]any{int64(row.Start), row.Commit}, bounds...), scanPiece)
	wanted := new(billtext.Piece)
	for _, stored := range found {
		p, err := billtext.ParsePiece(stored.words, stored.lines)
		if err != nil {
			return nil, err
		}
		if stored.pieceKey == key {
			wanted = p
		}
		if !p.IsWholePart {
			r.pieces[stored.pieceKey] = p
		}
	}
	return wanted, err
}

// piecesAround returns a query for a piece, and its arguments after the window and the commit. If the caller
// wants many tenants, it also reads the neighbours: the next pieces, or the first pages of the next sheets.
func piecesAround(number int64, many bool) (query string, bounds []any) {
	const ofCommit, pieces, sheets, firstPages = "b.window_start = $1 AND commit_number = $2", 64, 32, 32
	around := func(span int64) []any {
		if !many {
			return []any{number, number}
		}
		return []any{number &^ (span - 1), number | (span - 1)}
	}
	if number&pagedBit != 0 {
		return selectPagedPieces(ofCommit+" AND (page <= $5 OR page = $6)", 3, 4), append(around(sheets<<32), firstPages, number&(pagedBit-1))
	}
	return `SELECT commit_number, piece, words, lines FROM line_batches AS b CROSS JOIN line_pieces AS p
		WHERE ` + ofCommit + " AND p.window_start = b.window_start AND p.batch = b.batch AND piece >= $3 AND piece <= $4", around(pieces)
}
