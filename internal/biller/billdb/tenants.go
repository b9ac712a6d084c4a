package billdb

import (
	"context"
	"database/sql"
	"maps"
	"slices"
	"time"
)

// directory knows the sheet of each tenant in the table named tenants.
type directory struct {
	perSheet int
	sheets   map[string]int32
	// added has the tenants that the transaction in progress adds, and rows their rows.
	added map[string]int32
	rows  table
}

func (d *directory) load(ctx context.Context, q querier, window time.Duration) error {
	*d = directory{perSheet: tenantsPerSheet(max(window, time.Second)), sheets: map[string]int32{}}
	_, err := all(ctx, q, "SELECT name, sheet FROM tenants", nil, func(rows *sql.Rows) (struct{}, error) {
		var name string
		var sheet int32
		err := rows.Scan(&name, &sheet)
		d.sheets[unescaper.Replace(name)] = sheet
		return struct{}{}, err
	})
	return err
}

// begin forgets the additions of a transaction that failed.
func (d *directory) begin() { d.added, d.rows = map[string]int32{}, table{name: "tenants"} }

// finish keeps those of one that was committed.
func (d *directory) finish() {
	maps.Copy(d.sheets, d.added)
	d.begin()
}

func (d *directory) count() int64 { return int64(len(d.sheets) + len(d.added)) }

// sheetOf adds the tenant if it is new.
func (d *directory) sheetOf(tenant string) int32 {
	sheet, known := d.sheets[tenant]
	if !known {
		sheet, known = d.added[tenant]
	}
	if !known {
		number := d.count()
		sheet = int32(number / int64(d.perSheet))
		d.added[tenant] = sheet
		d.rows.add(number, int64(sheet), escaper.Replace(tenant))
	}
	return sheet
}

// deal puts a window's lines on their tenants' sheets, and visits those that have any.
func (d *directory) deal(lines int, tenant func(line int) string, appendLine func(sheet []byte, line int) []byte, visit func(number int32, text string)) {
	order := make([]uint64, lines) // sheet, then line
	for i := range order {
		order[i] = uint64(d.sheetOf(tenant(i)))<<32 | uint64(i)
	}
	slices.Sort(order)
	var text []byte
	for i, entry := range order {
		text = appendLine(text, int(uint32(entry)))
		if i+1 == len(order) || order[i+1]>>32 != entry>>32 {
			visit(int32(entry>>32), endSheet(text))
			text = text[:0]
		}
	}
}
