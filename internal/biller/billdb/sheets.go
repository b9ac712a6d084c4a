package billdb

import (
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// A sheet is some rows of one window, as a JSON array of lines. A database takes it many times
// faster than it would take the rows, and the view named bills shows them one by one. Each tenant is
// on one sheet for good, with few others, so that its rows are found without reading the rest.

// line has a row's tenant, events, three sums, and meters as JSON. All are strings, which a
// database hands on without rounding them.
type line [6]string

// tenantsPerSheet is higher for short windows, which make many more commits and fewer queries of a month.
func (d *dialect) tenantsPerSheet(window time.Duration) int {
	const inAnHour = 32
	return min(int(max(inAnHour*time.Hour/max(window, time.Second), inAnHour)), d.largestSheet)
}

// PostgreSQL's text and jsonb cannot hold a NUL, and a name can.
var (
	escaper   = strings.NewReplacer(`\`, `\\`, "\x00", `\0`)
	unescaper = strings.NewReplacer(`\\`, `\`, `\0`, "\x00")
)

// appendLine adds a line to a sheet that has yet to be ended.
func appendLine(sheet []byte, l *billing.Line) []byte {
	dst := appendQuoted(append(beginLine(sheet), '['), escaper.Replace(l.Tenant))
	dst = strconv.AppendUint(append(dst, `,"`...), l.Events, 10)
	for _, sum := range [...]billing.Sum{l.Running, l.Sized[rules.VCPU], l.Sized[rules.Memory]} {
		dst = sum.AppendDecimal(append(dst, `","`...))
	}
	if len(l.Meters) == 0 {
		return append(dst, `","{}"]`...)
	}
	meters := append(make([]byte, 0, 128), '{')
	for _, m := range l.Meters {
		meters = append(m.Sum.AppendDecimal(append(appendQuoted(meters, escaper.Replace(m.Name)), ':')), ',')
	}
	meters[len(meters)-1] = '}'
	return append(appendQuoted(append(dst, `",`...), meters), ']')
}

func beginLine(sheet []byte) []byte {
	if len(sheet) == 0 {
		return append(sheet, '[')
	}
	return append(sheet, ',')
}

func endSheet(sheet []byte) string { return string(append(sheet, ']')) }

func appendQuoted[T string | []byte](dst []byte, text T) []byte {
	dst, err := jsontext.AppendQuote(dst, text)
	if err != nil {
		panic(err) // an event's strings are UTF-8
	}
	return dst
}

// parseDecimal returns nil if the text is not a number.
func parseDecimal(text string) *big.Int {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil {
		return big.NewInt(n)
	}
	n, _ := new(big.Int).SetString(text, 10)
	return n
}

// parse fills in all of a row but its window. Format 2 did not escape the names of meters.
func (l *line) parse(r *billing.Row, released bool) (err error) {
	r.Tenant, r.Values = unescaper.Replace(l[0]), nil
	r.RunningUS, r.VCPUMilliUS, r.MemoryMiBUS = parseDecimal(l[2]), parseDecimal(l[3]), parseDecimal(l[4])
	r.Events, err = strconv.ParseUint(l[1], 10, 64)
	if err == nil && l[5] != "{}" {
		err = json.Unmarshal([]byte(l[5]), &r.Values)
	}
	if err != nil || r.RunningUS == nil || r.VCPUMilliUS == nil || r.MemoryMiBUS == nil {
		return errors.Join(fmt.Errorf("the bill of tenant %q for window %v is malformed", r.Tenant, r.Start), err)
	}
	if !released && strings.Contains(l[5], `\\`) {
		r.Values = rename(r.Values, unescaper)
	}
	return nil
}

func rename[V any](values map[string]V, replacer *strings.Replacer) map[string]V {
	renamed := make(map[string]V, len(values))
	for name, value := range values {
		renamed[replacer.Replace(name)] = value
	}
	return renamed
}
