package billdb

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"iter"
	"math/big"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// LineReader reads the lines of rows and adjustments that its database has given. It keeps the pieces that the
// rows of one window share, so ask for a window's rows together.
type LineReader struct {
	db     *DB
	window event.Time
	pieces map[pieceKey]*piece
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
	return p.linesOfPart(part)
}

// piece returns an empty one if the database has none.
func (r *LineReader) piece(ctx context.Context, row *billing.Row, key pieceKey) (*piece, error) {
	const neighbours = 64
	if r.pieces == nil || r.window != row.Start {
		r.window, r.pieces = row.Start, map[pieceKey]*piece{}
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
	wanted := new(piece)
	_, err := readAll(ctx, r.db, query, []any{int64(row.Start), row.Commit, first, last}, func(rows *sql.Rows) (number int64, err error) {
		var words, lines []byte
		if err := rows.Scan(&number, &words, &lines); err != nil {
			return 0, err
		}
		p, err := parsePiece(words, lines)
		if err != nil {
			return 0, err
		}
		if number == key.number {
			wanted = p
		}
		if !p.isWholePart {
			r.pieces[pieceKey{row.Commit, number}] = p
		}
		return number, nil
	})
	return wanted, err
}

// piece is a row of line_pieces, whose lines have been told apart.
type piece struct {
	words       []string
	byTenant    map[string][]jsontext.Value // by the name as it is stored
	isWholePart bool                        // whether one row fills it
}

var errMalformedLine = errors.New("a stored line of a bill is malformed")

func parsePiece(words, lines []byte) (*piece, error) {
	p := &piece{byTenant: map[string][]jsontext.Value{}}
	var each []jsontext.Value
	if err := errors.Join(json.Unmarshal(words, &p.words), json.Unmarshal(lines, &each)); err != nil {
		return nil, errors.Join(errMalformedLine, err)
	}
	parser := lineParser{words: p.words}
	for _, line := range each {
		first, _, _ := bytes.Cut(line[1:], []byte(","))
		tenant := parser.word(string(first))
		p.byTenant[tenant] = append(p.byTenant[tenant], line)
	}
	p.isWholePart = len(each) == LinesPerPart && len(p.byTenant) == 1
	return p, parser.err
}

// linesOfPart fails unless the piece has all the lines of the part.
func (p *piece) linesOfPart(part RowPart) ([]billing.RowLine, error) {
	found, err := p.linesOf(part.Row.Tenant)
	if err == nil && len(found) != part.Len() {
		err = contradiction("table `line_pieces` lacks lines of tenant %q for window %v", part.Row.Tenant, part.Row.Start)
	}
	return found, err
}

func (p *piece) linesOf(tenant string) (lines []billing.RowLine, err error) {
	parser := lineParser{words: p.words}
	for _, text := range p.byTenant[escaper.Replace(tenant)] {
		lines = append(lines, parser.line(text))
	}
	return lines, parser.err
}

// lineParser decodes a piece's lines. After an error it goes on with made-up values.
type lineParser struct {
	words []string
	err   error
}

func (p *lineParser) check(ok bool) bool {
	if !ok {
		p.err = errMalformedLine
	}
	return ok
}

func (p *lineParser) line(text []byte) (l billing.RowLine) {
	var fields [8]jsontext.Value
	p.check(json.Unmarshal(text, &fields) == nil)
	l.Dimensions = p.dimensions(p.word(string(fields[1])))
	one := big.NewInt(1)
	factor := p.amount(fields[2], one)
	l.RunningUS = p.amount(fields[3], factor)
	l.VCPUMilliUS = p.amount(fields[4], factor)
	l.MemoryMiBUS = p.amount(fields[5], factor)
	l.SizesUS = p.named(fields[6], factor)
	l.Values = p.named(fields[7], one)
	return l
}

func (p *lineParser) word(index string) string {
	at, err := strconv.Atoi(index)
	if !p.check(err == nil && 0 <= at && at < len(p.words)) {
		return ""
	}
	return p.words[at]
}

func (p *lineParser) dimensions(text string) map[string]string {
	if text == "{}" {
		return nil
	}
	var stored map[string]string
	p.check(json.Unmarshal([]byte(text), &stored) == nil)
	if !strings.Contains(text, `\\`) {
		return stored
	}
	dimensions := map[string]string{}
	for name, value := range stored {
		dimensions[unescaper.Replace(name)] = unescaper.Replace(value)
	}
	return dimensions
}

func (p *lineParser) amount(text []byte, factor *big.Int) *big.Int {
	n := parseDecimal(strings.Trim(string(text), `"`))
	if !p.check(n != nil) {
		return new(big.Int)
	}
	return n.Mul(n, factor)
}

func (p *lineParser) named(text []byte, factor *big.Int) map[string]*big.Int {
	if string(text) == "{}" {
		return nil
	}
	var stored map[string]jsontext.Value
	p.check(json.Unmarshal(text, &stored) == nil)
	amounts := map[string]*big.Int{}
	for index, amount := range stored {
		name, err := jsontext.AppendUnquote(nil, p.word(index))
		p.check(err == nil)
		amounts[unescaper.Replace(string(name))] = p.amount(amount, factor)
	}
	return amounts
}
