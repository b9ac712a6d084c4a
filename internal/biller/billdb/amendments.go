package billdb

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/format/amendment"
)

// Table amendments gains each amendment in the commit of the row that includes it. A database that began later than
// an amendment's window gains it with its first window.

// Amendments returns all that the database has, in the order in which they were due.
func (db *DB) Amendments(ctx context.Context) ([]*bills.Amendment, error) {
	if db.precedes(witnessedVersion) {
		return nil, nil
	}
	return readAll(ctx, db, "SELECT content FROM amendments ORDER BY due, id", nil, func(rows *sql.Rows) (*bills.Amendment, error) {
		content, err := scanOne[[]byte](rows)
		if err != nil {
			return nil, err
		}
		a, err := amendment.Decode(content)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", billing.ErrBadState, err)
		}
		return a, nil
	})
}

// Amending returns the cell that takes the amendments. That is the one which has some, or else of those that have been
// billed longest the first by name. Slots would not do, as a new database may number the same cells otherwise.
func (p *Pin) Amending() (c Cell, found bool) {
	if slot := p.Slot(p.Amended); slot >= 0 && !p.Cells[slot].Dropped() {
		return p.Cells[slot], true
	}
	billed := slices.DeleteFunc(slices.Clone(p.Cells), func(c Cell) bool { return c.Dropped() })
	if len(billed) == 0 {
		return Cell{}, false
	}
	return slices.MinFunc(billed, func(a, b Cell) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Name, b.Name)) }), true
}

// NoteAmending records that the cell with an id has amendments, unless another that is still billed has some.
func (db *DB) NoteAmending(ctx context.Context, id uint64) error {
	recorded := func(pin *Pin) bool { return pin.Slot(pin.Amended) >= 0 && !pin.HasDropped(pin.Amended) }
	if pin, err := db.Pinned(ctx); err != nil || recorded(&pin) {
		return err
	}
	return db.amendPin(ctx, func(pin *Pin) {
		if !recorded(pin) {
			pin.Amended = id
		}
	})
}

// newAmendments returns the rows that some windows add to table amendments. It also gives those windows their
// unresolved entries about amendments, since only the database knows what earlier windows have billed.
func (s *Session) newAmendments(ctx context.Context, windows []*core.Window) (*table, error) {
	rows, added, first := &table{name: "amendments"}, map[string]bool{}, s.firstWindow
	for i, w := range windows {
		if first == event.Unset && !w.LeftOut {
			first = w.Start
		}
		due := slices.DeleteFunc(slices.Clone(w.Amendments), func(a *bills.Amendment) bool { return a.Due >= w.End })
		fresh, err := s.unrecorded(ctx, slices.DeleteFunc(slices.Clone(due), func(a *bills.Amendment) bool {
			return added[a.ID] || w.Closed != nil && (a.Due < w.Start || w.Closed.Of(a.Tenant) < w.End)
		}))
		if err != nil {
			return nil, err
		}
		for _, a := range fresh {
			added[a.ID] = true
			rows.add(a.ID, int64(a.Due), billtext.Escape(a.Tenant), string(amendment.Encode(a)), s.nextCommit())
			if first <= a.Due && a.Due < w.Start {
				addUnresolved(w, billing.Unresolved{For: a.Due.Window(s.pin.Window()), Reason: billing.Missed, Tenant: a.Tenant, Detail: a.ID})
			}
		}
		if err := s.checkVoids(ctx, windows[:i+1], due, fresh); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// addUnresolved adds an entry once, however often a write is tried.
func addUnresolved(w *core.Window, u billing.Unresolved) {
	if !slices.Contains(w.Unresolved, u) {
		w.Unresolved = append(w.Unresolved, u)
	}
}

// unrecorded returns those of some amendments that the table lacked at the Session's last commit. It may reuse the slice.
func (s *Session) unrecorded(ctx context.Context, some []*bills.Amendment) ([]*bills.Amendment, error) {
	isRecorded, earliest := func(a *bills.Amendment) bool { return s.amended[a.ID] }, event.MaxTime
	if some = slices.DeleteFunc(some, isRecorded); len(some) == 0 {
		return nil, nil
	}
	for _, a := range some {
		earliest = min(earliest, a.Due)
	}
	const query = "SELECT id FROM amendments WHERE due >= $1 AND commit_number <= $2"
	ids, err := all(ctx, s.db.sql, query, []any{int64(earliest), s.commitNumber}, scanOne[string])
	if s.amended == nil {
		s.amended = map[string]bool{}
	}
	for _, id := range ids {
		s.amended[id] = true
	}
	return slices.DeleteFunc(some, isRecorded), err
}
