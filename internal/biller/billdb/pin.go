package billdb

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// Cell identifies a cell.
type Cell struct {
	ID   uint64 `json:"id,string"`
	Name string `json:"name"`
	core.Tenure
	// ResumedBy is the name that the cell knew the biller by, when release 0.5 undid its drop.
	ResumedBy string `json:"resumed_by,omitzero"`
}

// Pin is what a database bills. The first biller sets it, and its window and reader never change.
type Pin struct {
	Cells         []Cell `json:"cells"` // a cell's place here is its slot, for good
	WindowSeconds int64  `json:"window_seconds"`
	// Reader is the database's id. Without a certificate, its billers register under that name.
	Reader string `json:"reader"`
	// IDPrefix begins the id of each row in the stream.
	IDPrefix string `json:"id_prefix,omitzero"`
	// Branch is random text that changes each time that the database is found to have gone back. See Owner.
	Branch string `json:"branch,omitzero"`
	// Home is an Owner that the database has had. A copy or a database that has moved is in another place.
	Home     string          `json:"home,omitzero"`
	Setbacks []bills.Setback `json:"setbacks,omitzero"`
	// CloseAt has each change of `tally --close-at`.
	CloseAt fold.CloseAt `json:"close_at,omitempty"`
}

// Window is the length of the windows.
func (p *Pin) Window() time.Duration { return time.Duration(p.WindowSeconds) * time.Second }

// Slot returns that of the cell with an id, or -1.
func (p *Pin) Slot(id uint64) int {
	return slices.IndexFunc(p.Cells, func(c Cell) bool { return c.ID == id })
}

// Named returns the slot of the cell with a name, or -1.
func (p *Pin) Named(name string) int {
	return slices.IndexFunc(p.Cells, func(c Cell) bool { return c.Name == name })
}

// Matches reports whether two pins have the same cells and owner, and close windows alike.
func (p *Pin) Matches(other Pin) bool {
	return slices.Equal(p.Cells, other.Cells) && p.Branch == other.Branch && slices.Equal(p.CloseAt, other.CloseAt)
}

// HasDropped reports whether the cell with an id was dropped.
func (p *Pin) HasDropped(id uint64) bool {
	slot := p.Slot(id)
	return slot >= 0 && p.Cells[slot].Dropped()
}

// Pin records want if the database is new. It returns the pin in force.
func (db *DB) Pin(ctx context.Context, want Pin) (have Pin, err error) {
	err = db.transact(ctx, nil, func(tx *transaction) error {
		if _, err := tx.ExecContext(ctx, "UPDATE biller SET pin = $1 WHERE pin = ''", jsonText(want)); err != nil {
			return err
		}
		return tx.QueryRowContext(ctx, "SELECT pin FROM biller").Scan(asJSON{&have})
	})
	return have, err
}

// lockPin locks the head. A transaction that changes any count must, or EndFrozenCommit could not find it.
func lockPin(ctx context.Context, tx *transaction) (pin Pin, err error) {
	err = tx.QueryRowContext(ctx, "UPDATE biller SET pin = pin RETURNING pin").Scan(asJSON{&pin})
	return pin, err
}

// amendPin makes a change that leaves the cells alone, and so overtakes no Session.
func (db *DB) amendPin(ctx context.Context, change func(*Pin)) error {
	return db.transact(ctx, nil, func(tx *transaction) error {
		pin, err := lockPin(ctx, tx)
		if err != nil || len(pin.Cells) == 0 {
			return err
		}
		change(&pin)
		_, err = tx.ExecContext(ctx, "UPDATE biller SET pin = $1", jsonText(pin))
		return err
	})
}

// NoteSetback records that the database has gone back, unless the pin has changed since it was compared with a cell.
// The setback may be nil. It returns the pin in force.
func (db *DB) NoteSetback(ctx context.Context, was Pin, setback *bills.Setback, branch string) (now Pin, err error) {
	err = db.amendPin(ctx, func(pin *Pin) {
		if pin.Matches(was) && len(pin.Setbacks) == len(was.Setbacks) {
			pin.Branch = branch
			if setback != nil {
				pin.Setbacks = append(pin.Setbacks, *setback)
			}
		}
		now = *pin
	})
	return now, err
}

// Pin returns what the database billed when the Session began.
func (s *Session) Pin() Pin { return s.pin }

// Reach is how far a database has got.
type Reach struct {
	// Settled is the time before which nothing can be billed again: the end of the last window that is
	// closed for any tenant, or the base checkpoint if that is later.
	Settled event.Time
	// Proven is the end of the last window that is closed for all tenants, and all of whose events are billed.
	Proven event.Time
	// Base and Last are the times of the base checkpoint and of the latest. They are Unset if there is none.
	Base, Last event.Time
}

// Reach reads how far the database has got.
func (db *DB) Reach(ctx context.Context) (r Reach, err error) {
	err = db.transact(ctx, snapshot, func(tx *transaction) (err error) {
		r, _, err = readReach(ctx, tx)
		return err
	})
	return r, err
}

func readReach(ctx context.Context, q querier) (r Reach, kept []*core.Checkpoint, err error) {
	h, checkpoints, err := check(ctx, q)
	if err != nil {
		return r, nil, err
	}
	early, _, err := readProgress(ctx, q)
	if kept = core.Retain(checkpoints, h.closedThrough); len(kept) > 0 {
		r.Base, r.Last = kept[0].Through(), kept[len(kept)-1].Through()
	}
	if r.Settled = max(h.closedThrough, early.Through, r.Base); err == nil {
		r.Proven, err = readProven(ctx, q)
	}
	return r, kept, err
}

// errMoved rolls back a change that was worked out from what the database no longer holds.
var errMoved = errors.New("the database has moved on")

// repin changes the pin, if its cells are still those of was, and reports whether it did. It overtakes
// every Session, and so needs none: a biller that commits all the time cannot keep it out.
func (db *DB) repin(ctx context.Context, was Pin, change func(*transaction, *Pin, Reach, []*core.Checkpoint) error) (bool, error) {
	err := db.transact(ctx, nil, func(tx *transaction) error {
		if _, err := tx.ExecContext(ctx, rebase+", commit_number = commit_number + 1, writer = $1", newWriter()); err != nil {
			return err
		}
		var pin Pin
		if err := tx.QueryRowContext(ctx, "SELECT pin FROM biller").Scan(asJSON{&pin}); err != nil {
			return err
		}
		if !slices.Equal(pin.Cells, was.Cells) {
			return errMoved
		}
		reach, kept, err := readReach(ctx, tx)
		if err == nil {
			err = change(tx, &pin, reach, kept)
		}
		if err == nil {
			_, err = tx.ExecContext(ctx, "UPDATE biller SET pin = $1", jsonText(pin))
		}
		return err
	})
	if errors.Is(err, errMoved) {
		return false, nil
	}
	return err == nil, err
}

// AddCell gives the next slot to a cell whose log begins at start, and which will never have an event
// before empty. It reports false, and changes nothing, if the database has settled more than that or has other cells.
// A cell that is already lost needs no start.
func (db *DB) AddCell(ctx context.Context, was Pin, c Cell, start cell.Cursor, empty event.Time) (bool, error) {
	return db.repin(ctx, was, func(tx *transaction, pin *Pin, reach Reach, kept []*core.Checkpoint) error {
		if reach.Settled > empty {
			return errMoved
		}
		c.From = reach.Settled
		if c.Lost {
			c.Whole = reach.Proven
		}
		pin.Cells = append(pin.Cells, c)
		if err := tx.deleteFrom(ctx, "checkpoints", "true"); err != nil {
			return err
		}
		var widened []*core.Checkpoint
		for _, checkpoint := range kept {
			if checkpoint.Through() > empty { // it lacks the cell's first events, so billing resumes from the base
				break
			}
			widened = append(widened, checkpoint.WithCell(start))
			if err := db.keepCheckpoints(ctx, tx, widened); err != nil {
				return err
			}
		}
		return nil
	})
}

// DropCell ends the tenure of a cell that has nothing to bill from until on. It reports false, and changes
// nothing, if a restart could go back to before that or the database has other cells.
func (db *DB) DropCell(ctx context.Context, was Pin, slot int, until event.Time) (bool, error) {
	return db.repin(ctx, was, func(_ *transaction, pin *Pin, reach Reach, _ []*core.Checkpoint) error {
		if reach.Base < until {
			return errMoved
		}
		pin.Cells[slot].Until = until
		return nil
	})
}

// LoseCell ends the tenure of a cell that was destroyed before now. It reports false, and changes
// nothing, if the database has other cells.
func (db *DB) LoseCell(ctx context.Context, was Pin, slot int, now event.Time) (bool, error) {
	return db.repin(ctx, was, func(_ *transaction, pin *Pin, reach Reach, _ []*core.Checkpoint) error {
		c := &pin.Cells[slot]
		c.Lost, c.Whole, c.Until = true, reach.Proven, max(now, reach.Last+1, reach.Settled+1)
		return nil
	})
}
