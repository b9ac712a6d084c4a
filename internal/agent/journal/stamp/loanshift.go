package stamp

import (
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

// On a full disk, a new epoch takes its events before they are shifted. One of the largest size could not be shifted
// afterwards, as it has no room for a third time. So it is shifted as it is carried, and the state keeps by how much.

// shiftedName stands in for the spell in the record of such an event. No spell has it, so nothing shifts the event again.
const shiftedName event.Time = 1

// CarriedShifts is the spells of those events.
type CarriedShifts struct {
	Spells  []Spell       `json:"spells"`
	Aliases []alias       `json:"aliases,omitzero"`
	MaxSkew time.Duration `json:"max_skew"`
	Guessed []event.Time  `json:"guessed,omitzero"` // the names of the spells whose events are marked
}

// Note takes a record that is about to be carried. marks says that the journal can mark events as guessed.
func (c *CarriedShifts) Note(all *Clocks, marks bool, r *wal.Record, events *event.Columns) error {
	p, by := all.ClockOf(r.BlindFrom)
	if known, _ := c.spells().ClockOf(r.BlindFrom); p == nil || known != nil {
		return nil
	}
	for _, e := range events.All() {
		if retime.HasRoomForFirstTime(e) {
			continue
		}
		if p.Shift == nil {
			return errors.New("an event of the largest size cannot be carried until its clock has been checked")
		}
		if c.MaxSkew = all.maxSkew; c.spells().Named(p.From) == nil {
			c.Spells = append(c.Spells, *p)
			if marks && all.IsEstimate(p) {
				c.Guessed = append(c.Guessed, p.From)
			}
		}
		if by.Via != r.BlindFrom {
			c.Aliases = append(slices.Clip(c.Aliases), alias{r.BlindFrom, by})
		}
		break
	}
	return nil
}

func (c *CarriedShifts) spells() *Clocks {
	return &Clocks{List: c.Spells, Aliases: c.Aliases, maxSkew: c.MaxSkew}
}

// Apply shifts an event of a record if it is such a one, and returns what its new record says of it.
func (c *CarriedShifts) Apply(r *wal.Record, e *event.Event) wal.Origin {
	o := r.Origin
	if len(c.Spells) == 0 || retime.HasRoomForFirstTime(e) {
		return o
	}
	if p, by := c.spells().Shifting(r); p != nil {
		o.SavedAt, o.BlindFrom = p.Apply(r, e, by, event.Unset, c.MaxSkew), shiftedName
		if slices.Contains(c.Guessed, p.From) {
			p.MarkGuessed(e)
		}
	}
	return o
}
