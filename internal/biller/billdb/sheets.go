package billdb

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// A sheet is consecutive rows of one window, as a JSON array of lines. A database takes it many
// times faster than it would take the rows, and the view named bills shows them one by one.

// line has a row's tenant, events, three sums, and meters as JSON. All are strings, which a
// database hands on without rounding them.
type line [6]string

// sheetBytes is the size at which a sheet ends.
const sheetBytes = 1 << 20

// PostgreSQL's text cannot hold a NUL, and a tenant's name can.
var (
	tenantEscaper   = strings.NewReplacer(`\`, `\\`, "\x00", `\0`)
	tenantUnescaper = strings.NewReplacer(`\\`, `\`, `\0`, "\x00")
)

// sheets packs rows for the named table.
func sheets(name string, rows []billing.Row) table {
	var packed [][]any
	var text []byte
	for first, number := 0, 1; first < len(rows); {
		head, next := &rows[first], first
		if first > 0 && head.Start != rows[first-1].Start {
			number = 1
		}
		for text = append(text[:0], '['); next < len(rows) && rows[next].Start == head.Start && len(text) < sheetBytes; next++ {
			text = append(appendLine(text, &rows[next]), ',')
		}
		text[len(text)-1] = ']'
		packed = append(packed, []any{int64(head.Start), int64(number), int64(head.End), string(text)})
		first, number = next, number+next-first
	}
	return table{name: name, rows: len(packed), row: func(dst []any, i int) []any { return append(dst, packed[i]...) }}
}

func appendLine(dst []byte, r *billing.Row) []byte {
	dst = appendQuoted(append(dst, '['), tenantEscaper.Replace(r.Tenant))
	dst = strconv.AppendUint(append(dst, `,"`...), r.Events, 10)
	for _, sum := range [...]*big.Int{r.RunningUS, r.VCPUMilliUS, r.MemoryMiBUS} {
		dst = appendDecimal(append(dst, `","`...), sum)
	}
	if len(r.Values) == 0 {
		return append(dst, `","{}"]`...)
	}
	meters := []byte{'{'}
	for _, name := range slices.Sorted(maps.Keys(r.Values)) {
		meters = append(appendDecimal(append(appendQuoted(meters, name), ':'), r.Values[name]), ',')
	}
	meters[len(meters)-1] = '}'
	return append(appendQuoted(append(dst, `",`...), meters), ']')
}

func appendQuoted[T string | []byte](dst []byte, text T) []byte {
	dst, err := jsontext.AppendQuote(dst, text)
	if err != nil {
		panic(err) // an event's strings are UTF-8
	}
	return dst
}

func appendDecimal(dst []byte, n *big.Int) []byte {
	if n.IsInt64() {
		return strconv.AppendInt(dst, n.Int64(), 10)
	}
	return n.Append(dst, 10)
}

// parseDecimal returns nil if the text is not a number.
func parseDecimal(text string) *big.Int {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil {
		return big.NewInt(n)
	}
	n, _ := new(big.Int).SetString(text, 10)
	return n
}

func (l *line) parse(r *billing.Row) (err error) {
	r.Tenant, r.Values = tenantUnescaper.Replace(l[0]), nil
	r.RunningUS, r.VCPUMilliUS, r.MemoryMiBUS = parseDecimal(l[2]), parseDecimal(l[3]), parseDecimal(l[4])
	r.Events, err = strconv.ParseUint(l[1], 10, 64)
	if err == nil && l[5] != "{}" {
		err = json.Unmarshal([]byte(l[5]), &r.Values)
	}
	if err != nil || r.RunningUS == nil || r.VCPUMilliUS == nil || r.MemoryMiBUS == nil {
		return errors.Join(fmt.Errorf("the bill of tenant %q for window %v is malformed", r.Tenant, r.Start), err)
	}
	return nil
}

// Rows yields the usage of the same windows as Windows, by window and then by tenant.
func (db *DB) Rows(ctx context.Context, from, to event.Time) iter.Seq2[billing.Row, error] {
	return db.TenantRows(ctx, "", from, to)
}

// TenantRows is Rows for one tenant, or for all if that is empty.
func (db *DB) TenantRows(ctx context.Context, tenant string, from, to event.Time) iter.Seq2[billing.Row, error] {
	return db.unpack(ctx, "sheets", tenantEscaper.Replace(tenant), from, to)
}

func (db *DB) unpack(ctx context.Context, name, tenant string, from, to event.Time) iter.Seq2[billing.Row, error] {
	query := "SELECT window_start, window_end, lines FROM " + name + " WHERE window_start >= $1 AND window_start < $2 ORDER BY window_start, first_line"
	return func(yield func(billing.Row, error) bool) {
		var r billing.Row
		for lines, err := range each(ctx, db.sql, query, between(from, to), func(rows *sql.Rows) (lines []line, err error) {
			var text []byte
			if err = rows.Scan(&r.Start, &r.End, &text); err == nil {
				err = json.Unmarshal(text, &lines)
			}
			return lines, err
		}) {
			for i := 0; i < len(lines) && err == nil; i++ {
				if tenant != "" && lines[i][0] != tenant {
					continue
				}
				if err = lines[i].parse(&r); err == nil && !yield(r, nil) {
					return
				}
			}
			if err != nil {
				yield(billing.Row{}, err)
				return
			}
		}
	}
}

// SetProvisional replaces the rows of the open windows.
func (db *DB) SetProvisional(ctx context.Context, rows []billing.Row) error {
	packed := sheets("provisional", rows)
	return db.transact(ctx, nil, func(tx *sql.Tx) error {
		// The update only makes rival billers take turns.
		if _, err := tx.ExecContext(ctx, "UPDATE biller SET id = id; DELETE FROM provisional"); err != nil {
			return err
		}
		return db.insert(ctx, tx, packed)
	})
}

// Provisional returns the rows that SetProvisional last got. Some windows may have closed since.
func (db *DB) Provisional(ctx context.Context) (rows []billing.Row, err error) {
	for row, err := range db.unpack(ctx, "provisional", "", event.Unset, event.Unset) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}
