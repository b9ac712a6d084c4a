// Package departed keeps the producers that have left a cell, so that an old disk is recognised whenever it returns.
//
// There can be millions, and they never change. So they stay encoded, in the same form in memory as in a checkpoint.
// Saving or loading them decodes nothing but their names, and the garbage collector does not look into them.
package departed

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/google/btree"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// pageBytes is the size at which a page ends. A page that has grown to twice this size is split.
const pageBytes = 1 << 10

// page is one or more encoded rows, in order. Copies of a table share it, so it is replaced and never changed.
type page struct {
	first Row
	rows  []byte
}

// Table is rows by host and epoch. It is not safe for concurrent use, but each of its clones may have a goroutine of its own.
type Table struct {
	pages  *btree.BTreeG[*page]
	counts map[wire.State]int
	size   int
}

// New returns an empty table.
func New() *Table {
	const degree = 32
	return &Table{pages: btree.NewG(degree, func(a, b *page) bool { return a.first.compare(b.first) < 0 }), counts: map[wire.State]int{}}
}

// Load reads what AppendTo has written. The table keeps data, which must not be changed afterwards.
func Load(data []byte) (*Table, error) {
	t := New()
	var last Row
	for t.size < len(data) {
		r, size := firstRow(data[t.size:])
		if size == 0 || r.compare(last) <= 0 || !r.State.Left() {
			return nil, fmt.Errorf("the departed producer at byte %d is malformed or out of order", t.size)
		}
		t.counts[r.State]++
		t.size += size
		last = r
	}
	t.putPages(data)
	return t, nil
}

// AppendRows sorts rows, and appends them in the form that Load reads.
func AppendRows(data []byte, rows []Row) []byte {
	slices.SortFunc(rows, Row.compare)
	for _, r := range rows {
		data = r.appendTo(data)
	}
	return data
}

// AppendTo appends the encoded rows. Equal tables give equal bytes.
func (t *Table) AppendTo(data []byte) []byte {
	for p := range t.pages.Ascend {
		data = append(data, p.rows...)
	}
	return data
}

// Size is how many bytes AppendTo appends.
func (t *Table) Size() int { return t.size }

// Count is the number of rows with a state.
func (t *Table) Count(state wire.State) int { return t.counts[state] }

// States returns the states that some row has.
func (t *Table) States() []wire.State { return slices.Sorted(maps.Keys(t.counts)) }

// Clone returns a table that changes independently of t. It takes no time for each row.
func (t *Table) Clone() *Table {
	return &Table{pages: t.pages.Clone(), counts: maps.Clone(t.counts), size: t.size}
}

// Add copies a row into the table, which must have no row of that host and epoch.
func (t *Table) Add(r Row) {
	p, at := t.seek(r)
	encoded := r.appendTo(nil)
	if at == 0 { // the page will have another first row, and so another place
		t.pages.Delete(p)
	}
	t.putPages(slices.Concat(p.rows[:at], encoded, p.rows[at:]))
	t.counts[r.State]++
	t.size += len(encoded)
}

// From yields the rows in order, from first on.
func (t *Table) From(first event.Producer) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		start, at := t.seek(Row{Host: []byte(first.Host), Epoch: first.Epoch})
		t.pages.AscendGreaterOrEqual(start, func(p *page) bool {
			for at < len(p.rows) {
				r, size := firstRow(p.rows[at:])
				if !yield(r) {
					return false
				}
				at += size
			}
			at = 0
			return true
		})
	}
}

// Of yields the rows of one host, in order.
func (t *Table) Of(host string) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for r := range t.From(event.Producer{Host: host}) {
			if string(r.Host) != host || !yield(r) {
				return
			}
		}
	}
}

// Get returns a producer's row, if the table has one.
func (t *Table) Get(id event.Producer) (Row, bool) {
	for r := range t.From(id) {
		return r, string(r.Host) == id.Host && r.Epoch == id.Epoch
	}
	return Row{}, false
}

// seek returns the page in which a row belongs, and the row's offset there. An empty table gives an empty page.
func (t *Table) seek(sought Row) (p *page, at int) {
	p, ok := t.pages.Min()
	if !ok {
		return new(page), 0
	}
	t.pages.DescendLessOrEqual(&page{first: sought}, func(before *page) bool {
		p = before
		return false
	})
	for at < len(p.rows) {
		r, size := firstRow(p.rows[at:])
		if r.compare(sought) >= 0 {
			break
		}
		at += size
	}
	return p, at
}

// putPages cuts rows into pages. Each replaces any page that has the same first row.
func (t *Table) putPages(rows []byte) {
	for len(rows) > 0 {
		end := pageEnd(rows)
		first, _ := firstRow(rows)
		t.pages.ReplaceOrInsert(&page{first: first, rows: rows[:end]})
		rows = rows[end:]
	}
}

func pageEnd(rows []byte) (end int) {
	if len(rows) < 2*pageBytes {
		return len(rows)
	}
	for end < pageBytes {
		_, size := firstRow(rows[end:])
		end += size
	}
	return end
}
