package billdb

import (
	"cmp"
	"runtime"
	"strconv"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// piecePlan says which lines of one window go in which piece. It needs only their numbers, so the
// pieces can be encoded a few at a time, while the database takes those before them.
type piecePlan struct {
	start, end   event.Time
	commitNumber int64
	batch        int64
	staged       bool
	lines        int
	rows         []*billing.Line
	pieces       []plannedPiece
	room         int // for more lines in the last piece
}

type plannedPiece struct {
	adjusted    event.Time // its for_window_start
	sheet       int32
	first, last int // of the plan's rows
	part        int // of its row, if that has several
}

// add plans a row's lines, and returns the number of their first piece.
func (p *piecePlan) add(row *billing.Line, adjusted event.Time, sheet int32) int32 {
	count, last := row.Lines.Len(), len(p.pieces)-1
	if count == 0 {
		return 0
	}
	p.lines += count
	at := len(p.rows)
	p.rows = append(p.rows, row)
	if count <= p.room && p.pieces[last].adjusted == adjusted && p.pieces[last].sheet == sheet {
		p.pieces[last].last = at
		p.room -= count
		return int32(last)
	}
	for part := 0; part*LinesPerPart < count; part++ {
		p.pieces = append(p.pieces, plannedPiece{adjusted, sheet, at, at, part})
	}
	p.room = LinesPerPart - count
	return int32(last + 1)
}

// pieceTable returns the rows of line_pieces for some plans, which are encoded as they are inserted.
// It has only the share that falls to one of so many streams.
func pieceTable(plans []*piecePlan, stream, streams int) *table {
	atOnce := 32 / streams
	t := &table{name: "line_pieces", columns: []string{"window_start", "batch", "piece", "window_end", "for_window_start", "sheet", "words", "lines"}}
	encoders := make([]pieceEncoder, min(runtime.GOMAXPROCS(0), atOnce))
	for _, plan := range plans {
		for first := stream * atOnce; first < len(plan.pieces); first += streams * atOnce {
			end := min(first+atOnce, len(plan.pieces))
			t.batches = append(t.batches, func() ([][]any, error) { return plan.encode(first, end, encoders) })
		}
	}
	return t
}

// encode returns the rows of some pieces. It uses a core for each encoder.
func (p *piecePlan) encode(first, end int, encoders []pieceEncoder) ([][]any, error) {
	rows := make([][]any, end-first)
	err := spread.Tasks(len(encoders), len(rows), func(worker, i int) error {
		piece := &p.pieces[first+i]
		words, text, err := encoders[worker].encode(p.rows[piece.first:piece.last+1], piece.part)
		rows[i] = []any{int64(p.start), p.batch, int64(first + i), int64(p.end), int64(piece.adjusted), int64(piece.sheet), words, text}
		return err
	})
	return rows, err
}

// pieceEncoder is the scratch space for encoding pieces.
type pieceEncoder struct {
	reader            lines.Reader
	words, text       []byte
	count             int64 // of the words
	piece             int   // counts the pieces that have been begun
	dimensions, names map[string]*word
}

// word is a set of dimensions or a name that an encoder has met. Most pieces have the same few, and quoting them is slow.
type word struct {
	quoted []byte
	piece  int   // the last that has had it
	index  int64 // among that piece's words
}

// jsonEscaper is escaper for the strings within JSON.
var jsonEscaper = strings.NewReplacer(`\\`, `\\\\`, `\u0000`, `\\0`)

// encode returns the piece that has one part of each of some rows.
func (e *pieceEncoder) encode(rows []*billing.Line, part int) (words, text string, err error) {
	if e.names == nil || len(e.dimensions)+len(e.names) > LinesPerPart/2 {
		e.dimensions, e.names = map[string]*word{}, map[string]*word{}
	}
	e.piece++
	e.words, e.text, e.count = e.words[:0], e.text[:0], 0
	for _, row := range rows {
		tenant := e.addWord(escape(row.Tenant))
		err := e.reader.Each(row.Lines.Part(part), func(l *lines.Line) error {
			e.addLine(tenant, l)
			return nil
		})
		if err != nil {
			return "", "", err
		}
	}
	return endSheet(e.words), endSheet(e.text), nil
}

func (e *pieceEncoder) addWord(word string) int64 {
	e.words = appendQuoted(beginLine(e.words), word)
	e.count++
	return e.count - 1
}

// indexOf returns the index of a text among the piece's words, to which it adds the text's stored form if need be.
func (e *pieceEncoder) indexOf(known map[string]*word, text string, stored func(string) string) int64 {
	w := known[text]
	if w == nil {
		w = &word{quoted: appendQuoted(nil, stored(text))}
		known[strings.Clone(text)] = w
	}
	if w.piece != e.piece {
		w.piece, w.index = e.piece, e.count
		e.words = append(beginLine(e.words), w.quoted...)
		e.count++
	}
	return w.index
}

func storedDimensions(dimensions string) string { return jsonEscaper.Replace(cmp.Or(dimensions, "{}")) }

func storedName(name string) string { return string(appendQuoted(nil, escape(name))) }

func (e *pieceEncoder) addLine(tenant int64, l *lines.Line) {
	dimensions := e.indexOf(e.dimensions, string(l.Dimensions), storedDimensions)
	factor := factorOf(l)
	e.text = append(beginLine(e.text), '[')
	for _, n := range [...]int64{tenant, dimensions, factor} {
		e.text = append(strconv.AppendInt(e.text, n, 10), ',')
	}
	for i := range l.Time {
		e.text = append(appendAmount(e.text, &l.Time[i], factor), ',')
	}
	e.addNamed(l.Sizes, factor)
	e.text = append(e.text, ',')
	e.addNamed(l.Meters, 1)
	e.text = append(e.text, ']')
}

func (e *pieceEncoder) addNamed(sums []lines.Named, factor int64) {
	e.text = append(e.text, '{')
	for i := range sums {
		name := e.indexOf(e.names, sums[i].Name, storedName)
		if i > 0 {
			e.text = append(e.text, ',')
		}
		e.text = append(strconv.AppendInt(append(e.text, '"'), name, 10), `":`...)
		e.text = appendAmount(e.text, &sums[i].Sum, factor)
	}
	e.text = append(e.text, '}')
}

func appendAmount(dst []byte, sum *billing.Sum, factor int64) []byte {
	if n, fits := sum.Int64(); fits {
		return strconv.AppendInt(dst, n/factor, 10)
	}
	return append(sum.AppendDecimal(append(dst, '"')), '"')
}

// factorOf returns the greatest common divisor of a line's amounts of time, or 1 if any is negative or very large.
func factorOf(l *lines.Line) int64 {
	var factor int64
	divide := func(sum *billing.Sum) {
		n, fits := sum.Int64()
		if !fits || n < 0 {
			n = 1
		}
		for factor != 0 {
			n, factor = factor, n%factor
		}
		factor = n
	}
	for i := range l.Time {
		divide(&l.Time[i])
	}
	for i := range l.Sizes {
		divide(&l.Sizes[i].Sum)
	}
	return max(factor, 1)
}
