package billtext

import (
	"errors"
	"math/big"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/format/exactjson"
)

// Piece is a row of line_pieces or a page of lines, whose lines have been told apart.
type Piece struct {
	page        *Page // or else it has words
	words       []string
	byTenant    map[string][]string // the text of each line, by the name as it is stored
	IsWholePart bool                // whether one row fills it
}

var errMalformedLine = errors.New("a stored line of a bill is malformed")

// ParsePiece cuts the lines apart at their brackets. That is safe, since a line holds only numbers.
// With no words, the lines are a page.
func ParsePiece(words, lines []byte) (*Piece, error) {
	if words == nil {
		page, err := ParsePage(lines)
		if err != nil {
			return nil, err
		}
		return page.piece(), nil
	}
	p := &Piece{byTenant: map[string][]string{}}
	if err := json.Unmarshal(words, &p.words); err != nil {
		return nil, errors.Join(errMalformedLine, err)
	}
	parser, count := LineParser{words: p.words}, 0
	for line := range strings.SplitSeq(parser.inside(strings.TrimSpace(string(lines)), "[[", "]]"), "],[") {
		first, _, _ := strings.Cut(line, ",")
		tenant := parser.word(first)
		p.byTenant[tenant] = append(p.byTenant[tenant], line)
		count++
	}
	p.IsWholePart = count == linesPerPiece && len(p.byTenant) == 1
	return p, parser.err
}

// LinesOf decodes the lines that a tenant has in the piece.
func (p *Piece) LinesOf(tenant string) ([]billing.RowLine, error) {
	return new(LineParser).LinesOf(p, tenant)
}

// LineParser decodes lines. Lines with equal dimensions share one map. After an error it goes on with made-up values.
type LineParser struct {
	words []string // of the present piece
	// These have what has been decoded already, by its word.
	knownDimensions map[string]map[string]string
	knownNames      map[string]string
	sizes, meters   []lines.Named // scratch space
	err             error
}

// LinesOf decodes the lines that a tenant has in a piece.
func (p *LineParser) LinesOf(from *Piece, tenant string) (lines []billing.RowLine, err error) {
	if p.knownNames == nil {
		p.knownDimensions, p.knownNames = map[string]map[string]string{}, map[string]string{}
	}
	p.words = from.words
	texts := from.byTenant[Escape(tenant)]
	lines = slices.Grow(lines, len(texts))
	for _, text := range texts {
		if from.page != nil {
			lines = append(lines, p.packedLine(from.page, text))
		} else {
			lines = append(lines, p.line(text))
		}
	}
	return lines, p.err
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

// Line takes six numbers and two objects, with commas between them.
func (p *LineParser) line(text string) (l billing.RowLine) {
	var numbers [6]string
	for i := range numbers {
		numbers[i], text, _ = strings.Cut(text, ",")
	}
	sizes, meters, both := strings.Cut(p.inside(text, "{", "}"), "},{")
	factor, err := strconv.ParseUint(numbers[2], 10, 63)
	p.check(both && err == nil)
	l.Dimensions = p.dimensions(p.word(numbers[1]))
	l.RunningUS = p.amount(numbers[3], factor)
	l.VCPUMilliUS = p.amount(numbers[4], factor)
	l.MemoryMiBUS = p.amount(numbers[5], factor)
	l.SizesUS = p.named(sizes, factor)
	l.Values = p.named(meters, 1)
	return l
}

func (p *LineParser) word(index string) string {
	at, err := strconv.Atoi(index)
	if !p.check(err == nil && 0 <= at && at < len(p.words)) {
		return ""
	}
	return p.words[at]
}

func (p *LineParser) dimensions(word string) map[string]string {
	dimensions, known := p.knownDimensions[word]
	if known || word == "{}" {
		return dimensions
	}
	var stored map[string]string
	p.check(json.Unmarshal([]byte(word), &stored) == nil)
	dimensions = stored
	if strings.Contains(word, `\\`) {
		dimensions = map[string]string{}
		for name, value := range stored {
			dimensions[unescaper.Replace(name)] = unescaper.Replace(value)
		}
	}
	p.knownDimensions[word] = dimensions
	return dimensions
}

func (p *LineParser) amount(text string, factor uint64) *big.Int {
	n := exactjson.ParseSum(strings.Trim(text, `"`))
	if !p.check(n != nil) {
		return new(big.Int)
	}
	if overflow, product := bits.Mul64(n.Uint64(), factor); n.IsUint64() && overflow == 0 {
		return n.SetUint64(product) // which, unlike Mul, allocates nothing
	}
	return n.Mul(n, new(big.Int).SetUint64(factor))
}

// named takes the members of an object, without its braces.
func (p *LineParser) named(members string, factor uint64) map[string]*big.Int {
	if members == "" {
		return nil
	}
	amounts := map[string]*big.Int{}
	for member := range strings.SplitSeq(members, ",") {
		index, amount, _ := strings.Cut(member, ":")
		amounts[p.name(p.word(p.inside(index, `"`, `"`)))] = p.amount(amount, factor)
	}
	return amounts
}

func (p *LineParser) name(word string) string {
	name, known := p.knownNames[word]
	if !known {
		stored, err := jsontext.AppendUnquote(nil, word)
		p.check(err == nil)
		name = unescaper.Replace(string(stored))
		p.knownNames[word] = name
	}
	return name
}

// parseDraftLines decodes what AppendDraftLines wrote.
func parseDraftLines(pieces, tenant string) (all []billing.RowLine, err error) {
	for text := range strings.Lines(pieces) {
		words, lines, _ := strings.Cut(text, "\t")
		p, err := ParsePiece([]byte(words), []byte(lines))
		if err != nil {
			return nil, err
		}
		part, err := p.LinesOf(tenant)
		if err != nil {
			return nil, err
		}
		all = append(all, part...)
	}
	return all, nil
}
