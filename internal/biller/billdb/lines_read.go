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

// piece returns an empty one if the database has none.
func (r *LineReader) piece(ctx context.Context, row *billing.Row, key pieceKey) (*billtext.Piece, error) {
	const neighbours = 64
	if r.pieces == nil || r.window != row.Start {
		r.window, r.pieces = row.Start, map[pieceKey]*billtext.Piece{}
	}
	if p := r.pieces[key]; p != nil {
		return p, nil
	}
	first, last := key.number, key.number
	if len(r.pieces) > 0 && row.Stored.Count < LinesPerPart { // the caller wants many tenants
		first = key.number / neighbours * neighbours
		last = first + neighbours - 1
	}
	const query = `SELECT piece, words, lines FROM line_pieces WHERE window_start = $1 AND piece >= $3 AND piece <= $4
		AND batch = (SELECT batch FROM line_batches WHERE window_start = $1 AND commit_number = $2)`
	wanted := new(billtext.Piece)
	_, err := readAll(ctx, r.db, query, []any{int64(row.Start), row.Commit, first, last}, func(rows *sql.Rows) (number int64, err error) {
		var words, lines []byte
		if err := rows.Scan(&number, &words, &lines); err != nil {
			return 0, err
		}
		p, err := billtext.ParsePiece(words, lines)
		if err != nil {
			return 0, err
		}
		if number == key.number {
			wanted = p
		}
		if !p.IsWholePart {
			r.pieces[pieceKey{row.Commit, number}] = p
		}
		return number, nil
	})
	return wanted, err
}
