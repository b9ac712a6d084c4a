// Package level decides which events a journal may save, by the level of its cell. A journal must not save an
// event that a replica or reader of its cell would misread, because every saved event has to land.
package level

import "github.com/larchpoint/plimsoll/cell"

// The levels of a cell.
const (
	First   = cell.FirstLevel // takes, renews and stops with values and labels
	Tracked = 2               // also usage, notes, tracked events, sizes and dimensions
)

// Gate is what a journal stores of levels. The zero value is at the first level. Neither field ever falls.
type Gate struct {
	Granted int `json:"granted,omitzero"` // the highest level that a welcome has stated
	Used    int `json:"used,omitzero"`    // the highest level that an append has needed
}

// Level is the highest level whose events the journal may save.
func (g Gate) Level() int { return max(g.Granted, First) }

// Raise returns the gate after a welcome that stated a level. A recovered cell can state a lower level than
// the journal holds, until the journal's hello has told the cell.
func (g Gate) Raise(stated int) Gate {
	if stated > g.Level() {
		g.Granted = stated
	}
	return g
}

// Use returns the gate after an append that needed a level.
func (g Gate) Use(needed int) Gate {
	if needed > max(g.Used, First) {
		g.Used = needed
	}
	return g
}

// Check refuses an event that needs a higher level. The position counts the append's events from 1.
func (g Gate) Check(needed, position int) error {
	if needed <= g.Level() {
		return nil
	}
	return cell.Errorf(cell.Level, "event %d: usage, notes, trackers, sizes and dimensions need level %d, and this host knows its cell at level %d; "+
		"nothing was saved. Run `plimsoll cell upgrade`, and let the host reach the cell once", position, needed, g.Level())
}
