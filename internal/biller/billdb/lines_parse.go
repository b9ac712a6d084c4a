package billdb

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
	"github.com/larchpoint/plimsoll/internal/format/exactjson"
)

// piece is a row of line_pieces, whose lines have been told apart.
type piece struct {
	words       []string
	byTenant    map[string][]string // the text of each line, by the name as it is stored
	isWholePart bool                // whether one row fills it
}

var errMalformedLine = errors.New("a stored line of a bill is malformed")

// parsePiece cuts the lines apart at their brackets. That is safe, since a line holds only numbers.
func parsePiece(words, lines []byte) (*piece, error) {
	p := &piece{byTenant: map[string][]string{}}
	if err := json.Unmarshal(words, &p.words); err != nil {
		return nil, errors.Join(errMalformedLine, err)
	}
	parser, count := lineParser{words: p.words}, 0
	for line := range strings.SplitSeq(parser.inside(strings.TrimSpace(string(lines)), "[[", "]]"), "],[") {
		first, _, _ := strings.Cut(line, ",")
		tenant := parser.word(first)
		p.byTenant[tenant] = append(p.byTenant[tenant], line)
		count++
	}
	p.isWholePart = count == LinesPerPart && len(p.byTenant) == 1
	return p, parser.err
}

// linesOfPart fails unless the piece has all the lines of the part.
func (p *piece) linesOfPart(part RowPart, parser *lineParser) ([]billing.RowLine, error) {
	found, err := parser.linesOf(p, part.Row.Tenant)
	if err == nil && len(found) != part.Len() {
		err = contradiction("table `line_pieces` lacks lines of tenant %q for window %v", part.Row.Tenant, part.Row.Start)
	}
	return found, err
}

func (p *piece) linesOf(tenant string) ([]billing.RowLine, error) {
	return new(lineParser).linesOf(p, tenant)
}

// lineParser decodes lines. Lines with equal dimensions share one map. After an error it goes on with made-up values.
type lineParser struct {
	words []string // of the present piece
	// These have what has been decoded already, by its word.
	knownDimensions map[string]map[string]string
	knownNames      map[string]string
	err             error
}

func (p *lineParser) linesOf(from *piece, tenant string) (lines []billing.RowLine, err error) {
	if p.knownNames == nil {
		p.knownDimensions, p.knownNames = map[string]map[string]string{}, map[string]string{}
	}
	p.words = from.words
	texts := from.byTenant[escape(tenant)]
	lines = slices.Grow(lines, len(texts))
	for _, text := range texts {
		lines = append(lines, p.line(text))
	}
	return lines, p.err
}

func (p *lineParser) check(ok bool) bool {
	if !ok {
		p.err = errMalformedLine
	}
	return ok
}

// inside returns a text without the brackets that it must have.
func (p *lineParser) inside(text, opening, closing string) string {
	text, opens := strings.CutPrefix(text, opening)
	text, closes := strings.CutSuffix(text, closing)
	p.check(opens && closes)
	return text
}

// line takes six numbers and two objects, with commas between them.
func (p *lineParser) line(text string) (l billing.RowLine) {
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

func (p *lineParser) word(index string) string {
	at, err := strconv.Atoi(index)
	if !p.check(err == nil && 0 <= at && at < len(p.words)) {
		return ""
	}
	return p.words[at]
}

func (p *lineParser) dimensions(word string) map[string]string {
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

func (p *lineParser) amount(text string, factor uint64) *big.Int {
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
func (p *lineParser) named(members string, factor uint64) map[string]*big.Int {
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

func (p *lineParser) name(word string) string {
	name, known := p.knownNames[word]
	if !known {
		stored, err := jsontext.AppendUnquote(nil, word)
		p.check(err == nil)
		name = unescaper.Replace(string(stored))
		p.knownNames[word] = name
	}
	return name
}
