package billtext

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
)

// Piece is a row of line_pieces or a page of lines, whose tenants have been told apart.
type Piece struct {
	page           *Page // nil for JSON
	words          []string
	between        string   // two lines
	tenants, texts []string // the text of each one's lines
	IsWholePart    bool     // whether one row fills it
}

var errMalformedLine = errors.New("a stored line of a bill is malformed")

// ParsePiece cuts the lines apart at their brackets. That is safe, since a line holds only numbers.
// With no words, the lines are a page.
func ParsePiece(words, lines []byte) (p *Piece, err error) {
	if words == nil {
		p, err = parsePackedPiece(lines)
	} else {
		p, err = parseJSONPiece(string(words), strings.TrimSpace(string(lines)))
	}
	if err != nil {
		return nil, err
	}
	p.IsWholePart = len(p.texts) == 1 && strings.Count(p.texts[0], p.between) == linesPerPiece-1
	return p, nil
}

func parsePackedPiece(data []byte) (*Piece, error) {
	page := new(Page)
	if err := page.parsePacked(data); err != nil {
		return nil, err
	}
	return &Piece{page: page, words: page.dimensions, between: betweenRecords, tenants: page.Tenants, texts: page.records}, nil
}

func parseJSONPiece(words, text string) (*Piece, error) {
	list, rest, ok := cutList(nil, words)
	p, parser := &Piece{words: list, between: "],["}, LineParser{words: list}
	parser.check(ok && rest == "")
	text = parser.inside(text, "[[", "]]")
	first, end, last := 0, 0, "" // a tenant's lines are together, from first to end
	for line := range strings.SplitSeq(text, p.between) {
		index, _, _ := strings.Cut(line, ",")
		if index != last || len(p.texts) == 0 {
			first, last = end, index
			p.tenants, p.texts = append(p.tenants, Unescape(parser.word(index))), append(p.texts, "")
		}
		end += len(line) + len(p.between)
		p.texts[len(p.texts)-1] = text[first : end-len(p.between)]
	}
	return p, parser.err
}

// LinesOf decodes the lines that a tenant has in the piece.
func (p *Piece) LinesOf(tenant string) ([]billing.RowLine, error) {
	return new(LineParser).LinesOf(p, tenant)
}

// LineParser decodes lines. Lines with equal dimensions share one map. After an error it goes on with made-up values.
type LineParser struct {
	piece *Piece // the present one
	words []string
	next  int // the tenant that is likely to be asked for
	// These have what has been decoded already: by its word, and by its index among the present words.
	known   map[string]*meaning
	byIndex []*meaning

	decoded    lines.Line
	dimensions map[string]string // of that line
	err        error
}

// meaning is what a word stands for. It is a name if it is in quotes, and otherwise a set of dimensions.
type meaning struct {
	name       string
	dimensions sets.Dimensions
	byName     map[string]string
}

// jsonUnescaper undoes jsonEscaper.
var jsonUnescaper = strings.NewReplacer(`\\\\`, `\\`, `\\0`, `\u0000`)

// Each visits the lines that a tenant has in a piece, and counts them. A line is valid only during its visit.
func (p *LineParser) Each(from *Piece, tenant string, visit func(*lines.Line)) (count int, err error) {
	if p.piece != from {
		p.piece, p.words, p.next = from, from.words, 0
		p.byIndex = slices.Grow(p.byIndex[:0], len(p.words))[:len(p.words)]
		clear(p.byIndex)
	}
	at := p.next
	if at >= len(from.tenants) || from.tenants[at] != tenant {
		if at = slices.Index(from.tenants, tenant); at < 0 {
			return 0, p.err
		}
	}
	p.next = at + 1
	for text := range strings.SplitSeq(from.texts[at], from.between) {
		var index int
		if from.page != nil {
			index = p.packedLine(from.page, text)
		} else {
			index = p.line(text)
		}
		word := p.meaningAt(index)
		if p.err != nil {
			break
		}
		p.decoded.Dimensions, p.dimensions = word.dimensions, word.byName
		visit(&p.decoded)
		count++
	}
	return count, p.err
}

// LinesOf returns the lines that a tenant has in a piece.
func (p *LineParser) LinesOf(from *Piece, tenant string) (all []billing.RowLine, err error) {
	_, err = p.Each(from, tenant, func(l *lines.Line) {
		all = append(all, billing.RowLine{
			Dimensions: p.dimensions, RunningUS: l.Time[0].Big(), VCPUMilliUS: l.Time[1].Big(), MemoryMiBUS: l.Time[2].Big(),
			SizesUS: billing.ByName(l.Sizes), Values: billing.ByName(l.Meters),
		})
	})
	return all, err
}

func (p *LineParser) check(ok bool) bool {
	if !ok {
		p.err = errMalformedLine
	}
	return ok
}

// inside returns a text without the brackets that it must have.
func (p *LineParser) inside(text, opening, closing string) string {
	text, opens := strings.CutPrefix(text, opening)
	text, closes := strings.CutSuffix(text, closing)
	p.check(opens && closes)
	return text
}

// line takes six numbers and two objects, with commas between them. It returns the index of the dimensions.
func (p *LineParser) line(text string) (dimensions int) {
	var numbers [6]string
	for i := range numbers {
		numbers[i], text, _ = strings.Cut(text, ",")
	}
	sizes, meters, both := strings.Cut(p.inside(text, "{", "}"), "},{")
	factor, err := strconv.ParseInt(numbers[2], 10, 64)
	p.check(both && err == nil && factor >= 0)
	l := &p.decoded
	for i := range l.Time {
		l.Time[i] = p.amount(numbers[3+i], factor)
	}
	l.Sizes, l.Meters = p.named(l.Sizes[:0], sizes, factor), p.named(l.Meters[:0], meters, 1)
	return p.index(numbers[1])
}

// index returns -1 for a text that is the index of no word.
func (p *LineParser) index(text string) int {
	at, err := strconv.Atoi(text)
	if !p.check(err == nil && 0 <= at && at < len(p.words)) {
		return -1
	}
	return at
}

func (p *LineParser) word(index string) string {
	if at := p.index(index); at >= 0 {
		return p.words[at]
	}
	return ""
}

func (p *LineParser) meaningAt(index int) *meaning {
	const mostKnown = 1 << 16
	if p.err != nil {
		return new(meaning)
	}
	if p.byIndex[index] == nil {
		if p.known == nil || len(p.known) > mostKnown {
			p.known = map[string]*meaning{}
		}
		word := p.words[index]
		if p.known[word] == nil {
			word = strings.Clone(word)
			p.known[word] = p.decodeWord(word)
		}
		p.byIndex[index] = p.known[word]
	}
	return p.byIndex[index]
}

func (p *LineParser) decodeWord(word string) *meaning {
	var m meaning
	if name, _, quoted := cutString(word); quoted {
		m.name = Unescape(name)
	} else if word != "{}" {
		m.dimensions = sets.Dimensions(jsonUnescaper.Replace(word))
		p.check(json.Unmarshal([]byte(m.dimensions), &m.byName) == nil)
	}
	return &m
}

func (p *LineParser) amount(text string, factor int64) billing.Sum {
	sum, ok := parseSum(text, factor)
	p.check(ok)
	return sum
}

// named appends the members of an object, which comes without its braces.
func (p *LineParser) named(amounts []lines.Named, members string, factor int64) []lines.Named {
	for members != "" {
		var member string
		member, members, _ = strings.Cut(members, ",")
		index, amount, _ := strings.Cut(member, ":")
		amounts = append(amounts, lines.Named{Name: p.meaningAt(p.index(p.inside(index, `"`, `"`))).name, Sum: p.amount(amount, factor)})
	}
	return amounts
}
