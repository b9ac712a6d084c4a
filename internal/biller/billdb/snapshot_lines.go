package billdb

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// RowPart is up to LinesPerPart of a row's lines. Number counts from 0.
type RowPart struct {
	Row    *billing.Row
	Number int
}

// PartsOf returns how many parts a row has, which is at least one.
func PartsOf(row *billing.Row) int { return max((row.Stored.Count+LinesPerPart-1)/LinesPerPart, 1) }

// Len returns how many lines the part has.
func (p RowPart) Len() int {
	return max(min(p.Row.Stored.Count-p.Number*LinesPerPart, LinesPerPart), 1)
}

func (p RowPart) pieceKey() pieceKey {
	return pieceKey{p.Row.Commit, int64(p.Row.Stored.FirstPiece + p.Number)}
}

// Pieces holds the stored lines of some parts. It decodes each piece at its first use, and is safe for concurrent use.
type Pieces struct {
	decoded map[pieceKey]func() (*billtext.Piece, error)
}

func (p Pieces) add(stored storedPiece) {
	p.decoded[stored.pieceKey] = sync.OnceValues(func() (*billtext.Piece, error) { return billtext.ParsePiece(stored.words, stored.lines) })
}

// PartReader decodes lines from Pieces, for one goroutine.
type PartReader struct {
	Pieces
	parser billtext.LineParser
}

// Lines returns the lines of a part. A row with no dimensions has one line, with the row's amounts.
// Lines with equal dimensions may share one map.
func (p *PartReader) Lines(part RowPart) ([]billing.RowLine, error) {
	if part.Row.Stored.Count == 0 {
		return []billing.RowLine{part.Row.Whole()}, nil
	}
	stored := new(billtext.Piece)
	if decode := p.decoded[part.pieceKey()]; decode != nil {
		var err error
		if stored, err = decode(); err != nil {
			return nil, err
		}
	}
	return part.linesIn(stored, &p.parser)
}

// Pieces reads the lines of parts that are consecutive in the order of commits. Only the first commit and the
// last can have other rows too, so three ranges of pieces are enough, however many commits there are.
func (s *Snapshot) Pieces(ctx context.Context, parts []RowPart) (Pieces, error) {
	var first, middle, last pieceRange
	for _, part := range parts {
		switch {
		case part.Row.Stored.Count == 0:
		case part.Row.Commit == parts[0].Row.Commit:
			first.add(part)
		case part.Row.Commit == parts[len(parts)-1].Row.Commit:
			last.add(part)
		default:
			middle.add(part)
		}
	}
	return s.readPieces(ctx, first, middle, last)
}

// pieceRange has the lowest and highest window, commit and number of some pieces. The zero value has no piece.
type pieceRange struct {
	firstWindow, lastWindow event.Time
	low, high               pieceKey
	used                    bool
}

func (r *pieceRange) add(part RowPart) {
	if !r.used {
		r.used = true
		r.firstWindow, r.low, r.high = event.MaxTime, pieceKey{math.MaxInt64, math.MaxInt64}, pieceKey{0, math.MinInt64}
	}
	key := part.pieceKey()
	r.firstWindow, r.lastWindow = min(r.firstWindow, part.Row.Start), max(r.lastWindow, part.Row.Start)
	r.low = pieceKey{min(r.low.commitNumber, key.commitNumber), min(r.low.number, key.number)}
	r.high = pieceKey{max(r.high.commitNumber, key.commitNumber), max(r.high.number, key.number)}
}

// readPieces makes one query, or none if every range is empty.
func (s *Snapshot) readPieces(ctx context.Context, ranges ...pieceRange) (Pieces, error) {
	const (
		inCommits = "b.window_start BETWEEN $%d AND $%d AND commit_number BETWEEN $%d AND $%d"
		inRange   = `SELECT commit_number, piece, words, %s FROM line_batches AS b CROSS JOIN line_pieces AS p WHERE %s
			AND p.window_start = b.window_start AND p.batch = b.batch AND piece BETWEEN CAST($%d AS BIGINT) AND CAST($%d AS BIGINT) AND sheet + 0 <> %d`
	)
	hasPages, lines := s.dialect.hasPages(int(s.Format)), "lines"
	if hasPages {
		lines = "convert_to(lines, 'UTF8')"
	}
	var queries []string
	var args []any
	for _, r := range ranges {
		if !r.used {
			continue
		}
		n := len(args)
		commits := fmt.Sprintf(inCommits, n+1, n+2, n+3, n+4)
		queries = append(queries, fmt.Sprintf(inRange, lines, commits, n+5, n+6, schema.NoSheet))
		if hasPages {
			queries = append(queries, selectPagedPieces(commits, n+5, n+6))
		}
		args = append(args, int64(r.firstWindow), int64(r.lastWindow), r.low.commitNumber, r.high.commitNumber, r.low.number, r.high.number)
	}
	pieces := Pieces{decoded: map[pieceKey]func() (*billtext.Piece, error){}}
	if len(queries) == 0 {
		return pieces, nil
	}
	for p, err := range each(ctx, s.q, strings.Join(queries, " UNION ALL "), args, scanPiece) {
		if err != nil {
			return pieces, err
		}
		pieces.add(p)
	}
	return pieces, nil
}

// linesIn fails unless the piece has all the lines of the part.
func (p RowPart) linesIn(stored *billtext.Piece, parser *billtext.LineParser) ([]billing.RowLine, error) {
	found, err := parser.LinesOf(stored, p.Row.Tenant)
	if err == nil && len(found) != p.Len() {
		err = lacksLines(p.Row.Tenant, p.Row.Start)
	}
	return found, err
}

func lacksLines(tenant string, start event.Time) error {
	return contradiction("table `line_pieces` or `bill_pages` lacks lines of tenant %q for window %v", tenant, start)
}
