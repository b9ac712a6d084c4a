package lines

import (
	"encoding/binary"
	"fmt"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A saved Ledger is a file of pages, numbered from 0. Each has whole entries, and those of one line add up.
// Line.append gives the form of a line.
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

// Save writes the Ledger as a file, and returns how many bytes that took.
func (l *Ledger) Save(pages history.Store, file int64, names *ident.Names) (written int64, err error) {
	const pageBytes = 1 << 20
	if err := l.Err(); err != nil {
		return 0, err
	}
	var content []byte
	var number int64
	put := func(last int64) error {
		page := history.NewPage(file, number, last, content)
		content, number, written = content[:0], number+1, written+int64(len(page.Data))
		return pages.Put([]history.Page{page})
	}
	for i := range l.stripes {
		err := l.stripes[i].visit(func(e *entry) error {
			content = binary.AppendVarint(content, int64(e.Window))
			content = e.append(varint.AppendSized(content, names.Tenants.Value(e.Tenant)))
			if len(content) < pageBytes {
				return nil
			}
			return put(number)
		})
		if err != nil {
			return 0, err
		}
	}
	err = put(history.End)
	return written, err
}

// Load adds to the Ledger what Save wrote.
func (l *Ledger) Load(pages history.Store, file int64, names *ident.Names) error {
	scanner, clerk := history.Scanner{Store: pages, File: file, Ahead: 8}, Clerk{Ledger: l}
	var e entry
	for {
		content, ok, err := scanner.Next()
		if err != nil {
			return err
		}
		if !ok {
			return l.Err()
		}
		for r := varint.NewReader(content); r.Len() > 0; {
			e.Window = event.Time(r.Int())
			e.Tenant = names.TenantNumber(ident.Borrow(r.Sized()))
			if e.read(&r); r.Bad() {
				return fmt.Errorf("%w: a line is malformed", history.ErrBadState)
			}
			clerk.addEntry(&e)
		}
		clerk.Flush()
	}
}
