package ledger

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// maxDatabases limits the billing databases that a cell remembers. The one that has been silent longest makes room.
const maxDatabases = 64

// Databases returns what each billing database has said of itself. The caller must not change it.
// Unlike a position, none can be removed, since its id prefix must outlast it.
func (l *Ledger) Databases() []*wire.Database { return l.databases }

// BilledAtCutoff reports whether some database last said that it closes windows at the cutoff.
func (l *Ledger) BilledAtCutoff() bool {
	return slices.ContainsFunc(l.databases, atCutoff)
}

// AwaitsCut reports whether such a database has closed every window that has been cut, and its next close would free some of the log.
// It would not if another reader holds the same entries, or the unsealed windows do.
func (l *Ledger) AwaitsCut(retain, window time.Duration) bool {
	caughtUp := func(d *wire.Database) bool {
		return atCutoff(d) && event.Time(d.ClosedThrough) >= l.Cutoff().Window(window)
	}
	afterCut := func(r *wire.ReaderPosition) uint64 {
		if l.NeededAtCutoff(r) < r.Index {
			return cmp.Or(l.marks[len(l.marks)-1].OpenFrom, math.MaxUint64)
		}
		return l.before(l.watermark.Window(window))
	}
	return slices.ContainsFunc(l.databases, caughtUp) && len(l.marks) > 0 && l.Keep(retain) < l.keep(retain, afterCut)
}

// billsLateEvents reports whether an owner's database closes at the cutoff, or has closed so any window from unsealed on. unsealed may be Unset.
func (l *Ledger) billsLateEvents(owner string, unsealed event.Time) bool {
	at := slices.IndexFunc(l.databases, func(d *wire.Database) bool { return d.Owner == owner })
	if at < 0 {
		return false
	}
	changes := l.databases[at].CloseAt
	for i, change := range changes {
		if change.Cutoff && (i+1 == len(changes) || unsealed != event.Unset && unsealed < event.Time(changes[i+1].From)) {
			return true
		}
	}
	return false
}

func atCutoff(d *wire.Database) bool { return len(d.CloseAt) > 0 && d.CloseAt[len(d.CloseAt)-1].Cutoff }

// Unprefixed is as in cell.Testimony.
func (l *Ledger) Unprefixed() bool { return l.unprefixed }

func (l *Ledger) keepDatabase(d *wire.Database) error {
	if l.level < cell.WitnessLevel {
		return fmt.Errorf("a cell of level %d keeps no database", l.level)
	}
	others := slices.DeleteFunc(slices.Clone(l.databases), func(other *wire.Database) bool { return other.Owner == d.Owner })
	l.databases = append(others[max(len(others)-maxDatabases+1, 0):], d)
	return nil
}
