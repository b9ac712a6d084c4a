// Package billtext encodes and decodes the forms in which a billing database keeps bills: sheets of rows, and pieces of
// the rows' lines by dimension, as JSON or as packed pages. It uses no database.
package billtext

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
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
	dst, err := jsontext.AppendQuote(dst, text)
	if err != nil {
		panic(err) // an event's strings are UTF-8
	}
	return dst
}

// ParseSheet returns a sheet's lines.
func ParseSheet(text []byte) (lines []Line, err error) {
	if err := json.Unmarshal(text, &lines); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(lines, func(l Line) bool { return len(l) < sizesField }) {
		return nil, errors.New("a stored row of a bill lacks fields")
	}
	return lines, nil
}

// Parse fills in all of a row but its window and commit. Format 2 did not escape the names of meters.
func (l Line) Parse(r *billing.Row, released bool) (err error) {
	r.Tenant = Unescape(l[0])
	r.RunningUS, r.VCPUMilliUS, r.MemoryMiBUS = exactjson.ParseSum(l[2]), exactjson.ParseSum(l[3]), exactjson.ParseSum(l[4])
	r.Events, err = strconv.ParseUint(l[1], 10, 64)
	if err == nil {
		r.Values, err = parseSums(l[5], !released)
	}
	if err == nil && len(l) > sizesField {
		r.SizesUS, err = parseSums(l[sizesField], true)
	}
	if err == nil && len(l) > piecesField {
		err = l.parseLines(r)
	}
	if err != nil || r.RunningUS == nil || r.VCPUMilliUS == nil || r.MemoryMiBUS == nil {
		return errors.Join(fmt.Errorf("the bill of tenant %q for window %v is malformed", r.Tenant, r.Start), err)
	}
	return nil
}

// parseLines gives a closed row the place of its lines, and a provisional row the lines themselves.
func (l Line) parseLines(r *billing.Row) (err error) {
	if r.Commit == 0 && l[piecesField] != "" {
		r.Lines, err = parseDraftLines(l[piecesField], r.Tenant)
		return err
	}
	r.Stored.Count, err = strconv.Atoi(l[countField])
	if err == nil && r.Commit != 0 {
		r.Stored.FirstPiece, err = strconv.Atoi(l[piecesField])
	}
	return err
}

// parseSums returns nil for an empty object.
func parseSums(text string, escaped bool) (sums map[string]*big.Int, err error) {
	if text == "{}" {
		return nil, nil
	}
	err = json.Unmarshal([]byte(text), (*exactjson.Sums)(&sums))
	if escaped && strings.Contains(text, `\\`) {
		sums = Rename(sums, Unescape)
	}
	return sums, err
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
