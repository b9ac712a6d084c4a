// Package level decides which events a journal may save, by the level of its cell. A journal must not save an
// event that a replica or reader of its cell would misread, because every saved event has to land.
package level

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// The levels of a cell.
const (
	First   = cell.FirstLevel  // takes, renews and stops with values and labels
	Tracked = cell.SecondLevel // also usage, notes, tracked events, sizes and dimensions
	Named   = cell.ThirdLevel  // also trackers' names, and the time at which a machine went down
)

// Gate is what a journal stores of levels. The zero value is at the first level.
type Gate struct {
	Granted int `json:"granted,omitzero"` // the highest level that a welcome has stated; it never falls
	// Upgraded says that this release has reached the cell at level 3. No copy that is made from then on lacks an id of release 0.5.0.
	Upgraded bool `json:"upgraded,omitzero"`
}

// Level is the highest level whose events the journal may save.
func (g Gate) Level() int { return max(g.Granted, First) }

// Check refuses an event that needs a higher level. The position counts the append's events from 1.
func (g Gate) Check(e *event.Event, position int) error {
	switch {
	case g.Granted < Tracked && e.NeedsLevel2():
		return g.refuse(position, "usage, notes, trackers, sizes and dimensions need", Tracked)
	case g.Granted < Named && e.NeedsLevel3():
		return g.refuse(position, "a tracker with a name needs", Named)
	}
	return nil
}

func (g Gate) refuse(position int, what string, needed int) error {
	return cell.Errorf(cell.Level, "event %d: %s level %d, and this host knows its cell at level %d; "+
		"nothing was saved. Run `plimsoll cell upgrade`, and let the host reach the cell once", position, what, needed, g.Level())
}
