package billdb

import (
	"context"
	"database/sql"
	"runtime"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// directory knows the sheet of each tenant in the table named tenants.
type directory struct {
	perSheet int
	*storedTenants
	// added has the tenants that the transaction in progress adds, and rows their rows.
	added map[string]int32
	rows  table
}

// storedTenants is the rows of that table. A Session shares them with those that follow from it.
type storedTenants struct {
	names  ident.Table[string]
	sheets []int32 // by the number of the name
	last   lastSheet
}

// find is safe for concurrent use.
func (t *storedTenants) find(tenant string) (sheet int32, known bool) {
	number, known := t.names.Find(tenant)
	if !known {
		return 0, false
	}
	return t.sheets[number], true
}

// lastSheet is the one with the highest number. An earlier release may have put more or fewer tenants on each.
type lastSheet struct {
	number  int32
	tenants int
}

// load reads the tenants that the directory lacks. They come in order, so it can be called again after a failure.
func (d *directory) load(ctx context.Context, q querier, perSheet int) error {
	if d.storedTenants == nil {
		*d = directory{perSheet: perSheet, storedTenants: new(storedTenants)}
	}
	_, err := all(ctx, q, "SELECT name, sheet FROM tenants WHERE number >= $1 ORDER BY number", []any{int64(len(d.sheets))}, func(rows *sql.Rows) (struct{}, error) {
		var name string
		var sheet int32
		err := rows.Scan(&name, &sheet)
		if err == nil {
			d.keep(billtext.Unescape(name), sheet)
		}
		return struct{}{}, err
	})
	return err
}

// begin forgets the additions of a transaction that failed.
func (d *directory) begin() {
	d.added, d.rows = map[string]int32{}, table{name: "tenants", columns: []string{"number", "sheet", "name"}}
}

// finish keeps those of one that was committed.
func (d *directory) finish() {
	for tenant, sheet := range d.added {
		d.keep(tenant, sheet)
	}
	d.begin()
}

func (d *directory) keep(tenant string, sheet int32) {
	if number := d.names.Number(tenant, strings.Clone); int(number) == len(d.sheets) {
		d.sheets = append(d.sheets, sheet)
	}
	if sheet > d.last.number {
		d.last = lastSheet{number: sheet}
	}
	if sheet == d.last.number {
		d.last.tenants++
	}
}

// nextSheet returns that of the next new tenant.
func (d *directory) nextSheet() int32 {
	return d.last.number + int32((min(d.last.tenants, d.perSheet)+len(d.added))/d.perSheet)
}

func (d *directory) count() int64 { return int64(len(d.sheets) + len(d.added)) }

// sheetOf adds the tenant if it is new.
func (d *directory) sheetOf(tenant string) int32 {
	sheet, known := d.find(tenant)
	if !known {
		sheet, known = d.added[tenant]
	}
	if !known {
		number := d.count()
		sheet = d.nextSheet()
		d.added[tenant] = sheet
		d.rows.add(number, int64(sheet), billtext.Escape(tenant))
	}
	return sheet
}

// linesPerTask is how many lines are worth a core.
const linesPerTask = 2048

// dealt is a window's rows, by sheet.
type dealt struct {
	order []int32 // their indices
	ends  []int32 // where each sheet's end in order
}

// deal finds the sheet of each of so many rows. It calls tenant on all cores at once.
func (d *directory) deal(rows int, tenant func(row int) string) dealt {
	sheets := d.sheetsOf(rows, tenant)
	order, ends := groupBySheet(sheets, int(d.nextSheet())+1)
	return dealt{order, ends}
}

// onSheet returns the indices of one sheet's rows.
func (d dealt) onSheet(number int) []int32 {
	if number == 0 {
		return d.order[:d.ends[0]]
	}
	return d.order[d.ends[number-1]:d.ends[number]]
}

// batches returns the makers of a table's rows, one row for each sheet that is not empty. They call appendLine on all cores at once.
func (d dealt) batches(appendLine func(sheet []byte, row int) []byte, rowOf func(number int, text string) []any) (batches []func() ([][]any, error)) {
	const linesPerBatch = 16 * linesPerTask
	for next := 0; next < len(d.ends); {
		var numbers []int
		lines := 0
		for ; next < len(d.ends) && lines < linesPerBatch; next++ {
			if count := len(d.onSheet(next)); count > 0 {
				numbers, lines = append(numbers, next), lines+count
			}
		}
		if lines == 0 {
			break
		}
		batches = append(batches, func() ([][]any, error) {
			rows := make([][]any, len(numbers))
			inParts(len(numbers), lines/linesPerTask, func(first, end int) {
				var text []byte
				for i := first; i < end; i++ {
					for _, row := range d.onSheet(numbers[i]) {
						text = appendLine(text, int(row))
					}
					rows[i], text = rowOf(numbers[i], billtext.EndSheet(text)), text[:0]
				}
			})
			return rows, nil
		})
	}
	return batches
}

// sheetsOf returns the sheet of each line, and adds the tenants that are new.
func (d *directory) sheetsOf(lines int, tenant func(line int) string) []int32 {
	const unknown = -1
	sheets := make([]int32, lines)
	inParts(lines, lines/linesPerTask, func(first, end int) {
		var room [warm.Together]string
		for ; first < end; first += len(room) {
			names := room[:min(len(room), end-first)]
			for i := range names {
				names[i] = tenant(first + i)
			}
			for _, name := range names {
				warm.Name(name)
			}
			ident.WarmNumbers(&d.names, names)
			for i, name := range names {
				var known bool
				if sheets[first+i], known = d.find(name); !known {
					sheets[first+i] = unknown
				}
			}
		}
	})
	for i := range sheets {
		if sheets[i] == unknown {
			sheets[i] = d.sheetOf(tenant(i))
		}
	}
	return sheets
}

// groupBySheet is a counting sort. It returns the lines in order, and where each sheet's end in that.
func groupBySheet(sheets []int32, count int) (order, ends []int32) {
	order, ends = make([]int32, len(sheets)), make([]int32, count)
	for _, sheet := range sheets {
		ends[sheet]++
	}
	start := int32(0)
	for sheet, lines := range ends {
		ends[sheet] = start
		start += lines
	}
	for line, sheet := range sheets {
		order[ends[sheet]] = int32(line)
		ends[sheet]++
	}
	return order, ends
}

// inParts cuts the numbers below count into about so many ranges, and does those on all cores.
func inParts(count, parts int, do func(first, end int)) {
	parts = max(min(parts, count), 1)
	_ = spread.Tasks(runtime.GOMAXPROCS(0), parts, func(_, part int) error {
		do(count*part/parts, count*(part+1)/parts)
		return nil
	})
}

// tenantsPerSheet is higher in SQLite for short windows, which make many more commits and fewer queries of a month.
// It reads a sheet once for each tenant in a list.
func (d *dialect) tenantsPerSheet(window time.Duration) int {
	const inAnHour, most = 32, 256
	if d == postgres {
		return pagedTenants
	}
	return min(int(max(inAnHour*time.Hour/max(window, time.Second), inAnHour)), most)
}
