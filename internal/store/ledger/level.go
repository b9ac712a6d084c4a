package ledger

import (
	"fmt"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Level is the cell's level. It never falls.
func (l *Ledger) Level() int { return l.level }

// Raise takes the cell to a level, unless it is already that high, and writes the step into the entry that is being built.
func (l *Ledger) Raise(level int, e *wire.Entry) {
	if level <= l.level {
		return
	}
	if e.RaisedFrom == 0 {
		e.RaisedFrom = uint32(l.level)
	}
	l.setLevel(level)
	e.Version = wire.RaisingEntryVersion
}

// takeLevel is the first step of a committed entry.
func (l *Ledger) takeLevel(e *wire.Entry) error {
	if e.LevelBefore() != l.level || e.LevelAfter() < l.level {
		return fmt.Errorf("it takes the level from %d to %d, and the ledger is at level %d", e.LevelBefore(), e.LevelAfter(), l.level)
	}
	l.setLevel(e.LevelAfter())
	return nil
}

func (l *Ledger) setLevel(level int) {
	if l.level < cell.WitnessLevel && level >= cell.WitnessLevel {
		l.unprefixed = l.HasHadHosts()
	}
	l.level = level
}
