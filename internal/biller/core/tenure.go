package core

import (
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Tenure is the time outside which a cell has no events. Since the bills are a function of the events,
// a cell that joins or leaves there changes none of them. The zero value has no limit.
type Tenure struct {
	// From is set for a cell that was added to a database in use.
	From event.Time `json:"from,omitzero"`
	// Until is set for one that was dropped. No checkpoint is earlier, so the cell is never read again.
	Until event.Time `json:"until,omitzero"`
}

// Dropped reports whether the cell has left.
func (t Tenure) Dropped() bool { return t.Until != event.Unset }

func (c *Config) tenure(slot int) Tenure {
	if c.Tenures == nil {
		return Tenure{}
	}
	return c.Tenures[slot]
}

// WithCell returns the checkpoint with one more cell, which has no event before AsOf and is read from start.
func (c Checkpoint) WithCell(start cell.Cursor) *Checkpoint {
	c.Cursors = append(slices.Clone(c.Cursors), start)
	c.Lives = append(slices.Clone(c.Lives), start.Life)
	c.Tallies = append(slices.Clone(c.Tallies), event.Tally{})
	return &c
}

// end makes the feed that of a dropped cell, which stays where a checkpoint has it and holds nothing back.
func (f *feed) end(from *Checkpoint, slot int) {
	f.cursor = from.Cursors[slot]
	f.marks = []mark{{event.MaxTime, f.cursor}}
	f.cursor.Life = from.Lives[slot]
	f.opening, f.ended = &Opening{Cursor: f.cursor}, true
	f.watermark, f.compared = event.MaxTime, event.MaxTime
	f.final.Through, f.floor = event.MaxTime, event.MaxTime
}
