package lines

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A saved Ledger is a file of pages, numbered from 0. Each has whole entries, and those of one line add up.
// Line.append gives the form of a line. One whose dimensions are "*" has all the time of an adjustment.
//
//	entry  window | tenant text | line

// IsEmpty reports whether nothing has been added since the window began.
func (l *Ledger) IsEmpty() bool {
	for i := range l.stripes {
		if len(l.stripes[i].cells)+len(l.stripes[i].runs) > 0 {
			return false
		}
	}
	return true
}

// Snapshot is a Ledger's lines as they were at one moment.
type Snapshot struct {
	stripes [Stripes]stripe // with only what visit needs
	weight  int
}

// Snapshot copies the Ledger's tables. Its runs never change.
func (l *Ledger) Snapshot() (*Snapshot, error) {
	const visitsPerCopy = 50
	s := &Snapshot{weight: l.Weight()}
	_ = l.room.Pool.Do(Stripes, s.weight/visitsPerCopy, func(_, i int) error {
		from := &l.stripes[i]
		s.stripes[i].table = table{dictionary: from.dictionary, cells: slices.Clone(from.cells), large: maps.Clone(from.large)}
		s.stripes[i].runs = slices.Clone(from.runs)
		return nil
	})
	return s, l.Err()
}

// Write writes the lines as a file, once, and returns how many bytes that took. It may overlap with the Ledger's methods.
func (s *Snapshot) Write(pool spread.Pool, pages history.Store, file int64, names *ident.Names) (int64, error) {
	const pageBytes = 1 << 20
	var numbers, written atomic.Int64
	put := func(content []byte, atLeast int64) error {
		number := numbers.Add(1) - 1
		page := history.NewPage(file, number, max(number, atLeast), content)
		page.Passing = true
		written.Add(int64(len(page.Data)))
		return pages.Put([]history.Page{page})
	}
	rests := make([][]byte, max(pool.Workers, 1)) // what each worker has yet to put
	err := pool.Do(Stripes, s.weight, func(worker, i int) error {
		content := rests[worker]
		defer func() { rests[worker], s.stripes[i].table = content, table{} }()
		return s.stripes[i].visit(func(e *entry) error {
			content = binary.AppendVarint(content, int64(e.Window))
			content = e.Append(varint.AppendSized(content, names.Tenants.Value(e.Tenant)))
			if len(content) < pageBytes {
				return nil
			}
			full := content
			content = content[:0]
			return put(full, 0)
		})
	})
	if err != nil {
		return 0, err
	}
	err = put(slices.Concat(rests...), history.End)
	return written.Load(), err
}

// Load adds to the Ledger what a Snapshot wrote.
func (l *Ledger) Load(pages history.Store, file int64, names *ident.Names) error {
	return history.EachPage(pages, file, l.room.Pool, func(content []byte) error {
		clerk := Clerk{Ledger: l}
		var e entry
		for r := varint.NewReader(content); r.Len() > 0; {
			e.Window = event.Time(r.Int())
			e.Tenant = names.TenantNumber(ident.Borrow(r.Sized()))
			if e.Read(&r); r.Bad() {
				return fmt.Errorf("%w: a line is malformed", history.ErrBadState)
			}
			clerk.addEntry(&e)
		}
		clerk.Flush()
		return l.Err()
	})
}
