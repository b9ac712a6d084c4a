package billtext

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
)

// A piece has two JSON arrays. `words` has each tenant, set of dimensions and quoted name once, and `lines` refers to them by index:
//
//	[tenant, dimensions, factor, running_us, vcpu_milli_us, memory_mib_us, {"name": size_us, …}, {"name": meter, …}]
//
// Every amount but a meter is to be multiplied by the factor, which about halves a line's length. An amount that
// does not fit in 64 bits is a string, and the line's factor is then 1, so that SQLite rounds nothing.

const linesPerPiece = lines.PerPart

// PieceEncoder is the scratch space for encoding pieces.
type PieceEncoder struct {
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

// Encode returns the piece that has one part of each of some rows.
func (e *PieceEncoder) Encode(rows []*billing.Line, part int) (words, text string, err error) {
	if e.names == nil || len(e.dimensions)+len(e.names) > linesPerPiece/2 {
		e.dimensions, e.names = map[string]*word{}, map[string]*word{}
	}
	e.piece++
	e.words, e.text, e.count = e.words[:0], e.text[:0], 0
	for _, row := range rows {
		tenant := e.addWord(Escape(row.Tenant))
		err := e.reader.Each(row.Lines.Part(part), func(l *lines.Line) error {
			e.addLine(tenant, l)
			return nil
		})
		if err != nil {
			return "", "", err
		}
	}
	return EndSheet(e.words), EndSheet(e.text), nil
}

func (e *PieceEncoder) addWord(word string) int64 {
	e.words = appendQuoted(BeginLine(e.words), word)
	e.count++
	return e.count - 1
}

// indexOf returns the index of a text among the piece's words, to which it adds the text's stored form if need be.
func (e *PieceEncoder) indexOf(known map[string]*word, text string, stored func(string) string) int64 {
	w := known[text]
	if w == nil {
		w = &word{quoted: appendQuoted(nil, stored(text))}
		known[strings.Clone(text)] = w
	}
	if w.piece != e.piece {
		w.piece, w.index = e.piece, e.count
		e.words = append(BeginLine(e.words), w.quoted...)
		e.count++
	}
	return w.index
}

func storedDimensions(dimensions string) string {
	if strings.IndexByte(dimensions, '\\') < 0 {
		return cmp.Or(dimensions, "{}")
	}
	return jsonEscaper.Replace(dimensions)
}

func storedName(name string) string { return string(appendQuoted(nil, Escape(name))) }

func (e *PieceEncoder) addLine(tenant int64, l *lines.Line) {
	dimensions := e.indexOf(e.dimensions, string(l.Dimensions), storedDimensions)
	factor := factorOf(l)
	e.text = append(BeginLine(e.text), '[')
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

func (e *PieceEncoder) addNamed(sums []lines.Named, factor int64) {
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

// AppendDraftLines appends a piece for each part of a row: its words, a tab, its lines and a newline.
func (e *PieceEncoder) AppendDraftLines(dst []byte, row *billing.Line) ([]byte, error) {
	for part := 0; part*linesPerPiece < row.Lines.Len(); part++ {
		words, lines, err := e.Encode([]*billing.Line{row}, part)
		if err != nil {
			return nil, err
		}
		dst = fmt.Appendf(dst, "%s\t%s\n", words, lines)
	}
	return dst, nil
}
