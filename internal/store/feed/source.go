// Package feed serves a replica's log to readers: pages of JSON, window manifests, and the read
// service, which streams entries as they are stored. Every answer comes from the log, or from the
// ledger that it leads to.
package feed

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Source is one replica's applied log. Its methods are called from many goroutines.
type Source interface {
	// Identity fails, with cell.Unavailable, whenever the replica may not serve reads.
	Identity() (Identity, error)
	// Barrier returns an applied index that covers everything committed before the call.
	Barrier(ctx context.Context) (uint64, error)
	FirstIndex() uint64
	Applied() uint64
	WaitApplied(ctx context.Context, index uint64) error
	// Read returns applied entries from lo up to, and not including, hi: at least one, and no
	// more once they reach maxBytes. Their bytes never change. Batches that are not
	// wanted may give way to landings that have only a count, and to tallies in left_out.
	Read(lo, hi uint64, maxBytes int, wanted entry.Wanted) ([]Record, error)
	// OpenWindow returns what has landed so far in a window, which is nil if nothing has, and
	// the declared losses that may overlap it. open is false if an applied entry has sealed it.
	OpenWindow(start event.Time) (w *wire.Window, losses []*wire.Loss, open bool)
	// Unsealed returns up to limit of the unsealed windows that start in [from, to) and have events.
	Unsealed(from, to event.Time, limit int) (Unsealed, error)
	History() History
	// Registered reports whether a reader has a position under this name, which may be a cell.OwnedName.
	Registered(name string) bool
	// Early is ledger.Ledger.Early on the applied entries, which may be more than Applied has said.
	Early(start event.Time) *wire.Early
}

// Unsealed is what the ledger has after the entry at Index, which may be more than Applied has said.
type Unsealed struct {
	Index     uint64
	Watermark event.Time
	Windows   []*wire.Window
	Losses    []*wire.Loss
}

// Record is one Raft entry.
type Record struct {
	Index, Term uint64
	Data        []byte // a wire.Entry, or empty for Raft's own entries
}

// Identity is what a replica knows of its cell.
type Identity struct {
	Cell, Life uint64
	Window     time.Duration
	Replicas   []string
	// EarlierLives gives, for each earlier life, the last index that this life shares with it.
	EarlierLives map[uint64]uint64
	// LogCurrent says, even beside an error, that the log is current, if not its watermark.
	LogCurrent bool
	// Confirmed says, even beside an error, that the log is current and of a life that will not be given up.
	Confirmed bool
	// BusyLeader says that the replica leads a large cell.
	BusyLeader bool
}

// followed is a Source as a reader sees it who takes no answer for the cell's present state: one that
// waits for more, or reads up to a cursor, or asks for a window that is sealed. A recovered cell whose
// watermark is not yet back gives it just what it would give later. Retention waits for such readers, so
// the watermark may not get back without them.
type followed struct{ Source }

func (s followed) Identity() (Identity, error) {
	id, err := s.Source.Identity()
	if id.Confirmed {
		return id, nil
	}
	return id, err
}

// compared is a Source as a host sees it when it compares its journal with the log.
type compared struct{ Source }

func (s compared) Identity() (Identity, error) {
	id, err := s.Source.Identity()
	if id.LogCurrent {
		return id, nil
	}
	return id, err
}

// Cursor returns the cursor just before the entry at index.
func (id Identity) Cursor(index uint64) cell.Cursor {
	return cell.Cursor{Cell: id.Cell, Life: id.Life, Index: index}
}

// Accept returns c as a cursor of the present life, or says why it is no position in this log.
func (id Identity) Accept(c cell.Cursor) (cell.Cursor, error) {
	switch {
	case c.IsZero():
		return c, nil
	case c.Cell != id.Cell:
		return c, cell.Errorf(cell.BadCursor, "the cursor belongs to another cell")
	case c.Life != id.Life:
		if shared, ok := id.EarlierLives[c.Life]; !ok || c.Compare(id.Cursor(shared+1)) > 0 {
			return c, cell.Errorf(cell.CursorDiverged,
				"the cell was recovered from a replica whose log ended before this cursor; read again from the from_cursor of the oldest window that is not closed")
		}
		c.Life = id.Life
	}
	return c, nil
}
