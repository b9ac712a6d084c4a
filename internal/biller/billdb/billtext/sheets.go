// Package billtext encodes and decodes the forms in which a billing database keeps bills: sheets of rows, and pieces of
// the rows' lines by dimension, as JSON or as packed pages. It uses no database.
package billtext

import (
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/format/exactjson"
)

// A sheet is some rows of one window, as a JSON array of lines. A database takes it many times
// faster than it would take the rows, and the view named bills shows them one by one. Each tenant is
// on one sheet for good, with few others, so that its rows are found without reading the rest.

// Line has a row's tenant, events, three sums, and meters as JSON. All are strings, which a
// database hands on without rounding them.
type Line []string

// The further fields of a line, which are left out if the row has no use for them.
const (
	sizesField  = 6 + iota // sizes_us, as JSON
	countField             // how many lines the row has by dimension
	piecesField            // the number of their first piece, or in a draft the pieces themselves
)

// PostgreSQL's text and jsonb cannot hold a NUL, and a name can.
var (
	escaper   = strings.NewReplacer(`\`, `\\`, "\x00", `\0`)
	unescaper = strings.NewReplacer(`\\`, `\`, `\0`, "\x00")
)

// Escape returns a name in its stored form, which has no NUL.
func Escape(name string) string {
	if strings.IndexByte(name, 0) < 0 && strings.IndexByte(name, '\\') < 0 {
		return name
	}
	return escaper.Replace(name)
}

// Unescape undoes Escape.
func Unescape(name string) string {
	if strings.IndexByte(name, '\\') < 0 {
		return name
	}
	return unescaper.Replace(name)
}

// AppendLine adds a row to a sheet that has yet to be ended. pieces is the line's piecesField.
func AppendLine(sheet []byte, l *billing.Line, pieces []byte) []byte {
	dst := appendQuoted(append(BeginLine(sheet), '['), Escape(l.Tenant))
	dst = strconv.AppendUint(append(dst, `,"`...), l.Events, 10)
	for _, sum := range [...]billing.Sum{l.Running, l.Sized[rules.VCPU], l.Sized[rules.Memory]} {
		dst = sum.AppendDecimal(append(dst, `","`...))
	}
	dst = appendSums(append(dst, `",`...), l.Meters)
	if len(l.Sizes)+l.Lines.Len() > 0 {
		dst = appendSums(append(dst, ','), l.Sizes)
	}
	if l.Lines.Len() > 0 {
		dst = strconv.AppendInt(append(dst, `,"`...), int64(l.Lines.Len()), 10)
		dst = appendQuoted(append(dst, `",`...), pieces)
	}
	return append(dst, ']')
}

// appendSums appends a string that holds a JSON object.
func appendSums(dst []byte, sums []billing.Meter) []byte {
	if len(sums) == 0 {
		return append(dst, `"{}"`...)
	}
	object := append(make([]byte, 0, 128), '{')
	for _, m := range sums {
		object = append(m.Sum.AppendDecimal(append(appendQuoted(object, Escape(m.Name)), ':')), ',')
	}
	object[len(object)-1] = '}'
	return appendQuoted(dst, object)
}

// BeginLine appends what must come before the next element of a JSON array, which may be empty so far.
func BeginLine(sheet []byte) []byte {
	if len(sheet) == 0 {
		return append(sheet, '[')
	}
	return append(sheet, ',')
}

// EndSheet closes a JSON array that has at least one element.
func EndSheet(sheet []byte) string { return string(append(sheet, ']')) }

func appendQuoted[T string | []byte](dst []byte, text T) []byte {
	first, plain := len(dst), 0
	dst = append(dst, '"')
	for i := range len(text) {
		if c := text[i]; c-' ' >= 0x7f-' ' {
			return appendAnyQuoted(dst[:first], text)
		} else if c == '"' || c == '\\' {
			dst, plain = append(append(dst, text[plain:i]...), '\\'), i
		}
	}
	return append(append(dst, text[plain:]...), '"')
}

// appendAnyQuoted is appendQuoted for a text that is not all printable ASCII.
func appendAnyQuoted[T string | []byte](dst []byte, text T) []byte {
	dst, err := jsontext.AppendQuote(dst, text)
	if err != nil {
		panic(err) // an event's strings are UTF-8
	}
	return dst
}

// parseSheet tells the lines of a JSON sheet apart.
func (p *Page) parseSheet(text string) error {
	text, ok := strings.CutPrefix(text, "[")
	for ok && text != "]" {
		first := len(p.fields)
		if p.fields, text, ok = cutList(p.fields, text); ok && len(p.fields)-first >= sizesField {
			p.Tenants, p.lines = append(p.Tenants, Unescape(p.fields[first])), append(p.lines, p.fields[first:])
			text = strings.TrimPrefix(text, ",")
		} else {
			ok = false
		}
	}
	if !ok {
		return errors.New("a stored sheet of a bill is malformed, or a row of it lacks fields")
	}
	return nil
}

// row is Page.Row. A draft's row has no first piece.
func (l Line) row(row *billing.Line) (stored billing.StoredLines, err error) {
	ok := true
	sum := func(text string) billing.Sum {
		sum, valid := parseSum(text, 1)
		ok = ok && valid
		return sum
	}
	row.Events = sum(l[1])[0]
	row.Running, row.Sized[rules.VCPU], row.Sized[rules.Memory] = sum(l[2]), sum(l[3]), sum(l[4])
	row.Sizes, row.Meters = row.Sizes[:0], parseSums(row.Meters[:0], l[5], &ok)
	if len(l) > sizesField {
		row.Sizes = parseSums(row.Sizes, l[sizesField], &ok)
	}
	if len(l) > piecesField {
		stored.Count = int(sum(l[countField])[0])
		if l[piecesField] != "" && !l.hasDraftLines() {
			stored.FirstPiece = int(sum(l[piecesField])[0])
		}
	}
	if !ok || stored.Count < 0 || stored.FirstPiece < 0 {
		return stored, fmt.Errorf("a stored row of tenant %q is malformed", row.Tenant)
	}
	return stored, nil
}

func (l Line) hasDraftLines() bool {
	return len(l) > piecesField && strings.HasPrefix(l[piecesField], "[")
}

// DraftLines decodes what AppendDraftLines wrote for the row, if anything.
func (l Line) DraftLines() (all []billing.RowLine, err error) {
	if !l.hasDraftLines() {
		return nil, nil
	}
	for text := range strings.Lines(l[piecesField]) {
		words, lines, _ := strings.Cut(text, "\t")
		p, err := ParsePiece([]byte(words), []byte(lines))
		if err != nil {
			return nil, err
		}
		part, err := p.LinesOf(Unescape(l[0]))
		if err != nil {
			return nil, err
		}
		all = append(all, part...)
	}
	return all, nil
}

// parseSum reads a decimal number, which may be in quotes, and multiplies it by a factor.
func parseSum(text string, factor int64) (sum billing.Sum, ok bool) {
	var n int64
	ok = text != "" && len(text) <= alwaysFits
	for i := 0; ok && i < len(text); i++ {
		digit := text[i] - '0'
		n, ok = 10*n+int64(digit), digit <= 9
	}
	if ok {
		sum.AddProduct(n, factor)
		return sum, true
	}
	large := exactjson.ParseSum(strings.Trim(text, `"`))
	if large == nil {
		return sum, false
	}
	return wide.Of(large.Mul(large, big.NewInt(factor))), true
}

// parseSums appends the members of what appendSums wrote. If that is malformed, it clears ok.
func parseSums(sums []billing.Meter, text string, ok *bool) []billing.Meter {
	if text == "{}" {
		return sums
	}
	for before := byte('{'); text != "}"; before = ',' {
		if text == "" || text[0] != before {
			*ok = false
			break
		}
		name, rest, quoted := cutString(text[1:])
		end := strings.IndexAny(rest, ",}")
		if !quoted || end < 0 || rest[0] != ':' {
			*ok = false
			break
		}
		sum, valid := parseSum(rest[1:end], 1)
		sums, text, *ok = append(sums, billing.Meter{Name: Unescape(name), Sum: sum}), rest[end:], *ok && valid
	}
	return sums
}

// Rename returns a map with each name changed by a function, such as Unescape.
func Rename[V any](values map[string]V, change func(string) string) map[string]V {
	renamed := make(map[string]V, len(values))
	for name, value := range values {
		renamed[change(name)] = value
	}
	return renamed
}

// EscapeMeters escapes the names of the meters in a line of format 2.
func (l Line) EscapeMeters() error {
	if !strings.Contains(l[5], `\`) {
		return nil
	}
	var meters map[string]jsontext.Value
	if err := json.Unmarshal([]byte(l[5]), &meters); err != nil {
		return err
	}
	text, err := json.Marshal(Rename(meters, Escape), json.Deterministic(true))
	l[5] = string(text)
	return err
}

// Append appends the line as it is stored.
func (l Line) Append(dst []byte) []byte {
	dst = append(dst, '[')
	for _, field := range l {
		dst = append(appendQuoted(dst, field), ',')
	}
	dst[len(dst)-1] = ']'
	return dst
}
