package journal

import (
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// On a full disk, a new epoch takes its events before they are shifted. One of the largest size could not be shifted
// afterwards, as it has no room for a third time. So it is shifted as it is carried, and the state keeps by how much.

// settledAfter is the events after seq, but for those that the disk has had no room to shift. Their times are wrong, and a shift
// puts none before what a recovered cell had sealed, so a plan must not take them for events of those windows.
func (j *Journal) settledAfter(seq event.Seq) (runs.Ranges, error) {
	var unshifted runs.Ranges
	if g := j.spells.progress; g != nil && g.epoch == j.state.Epoch {
		for _, s := range j.log.From(g.through) {
			records, err := j.log.Records(s, g.through)
			if err != nil {
				return nil, err
			}
			for i := range records {
				if p, _ := j.spells.clockOf(records[i].BlindFrom); p != nil && p.Shift != nil && *p.Shift != 0 {
					unshifted.Add(max(records[i].First-1, g.through), records[i].Last())
				}
			}
		}
	}
	return runs.Between(seq, runs.End).Without(unshifted), nil
}

// shiftedName stands in for the spell in the record of such an event. No spell has it, so nothing shifts the event again.
const shiftedName event.Time = 1

// carriedShifts is the spells of those events.
type carriedShifts struct {
	Spells  []spell       `json:"spells"`
	Aliases []alias       `json:"aliases,omitzero"`
	MaxSkew time.Duration `json:"max_skew"`
	Guessed []event.Time  `json:"guessed,omitzero"` // the names of the spells whose events are marked
}

// note takes a record that is about to be carried.
func (c *carriedShifts) note(present *Journal, r *wal.Record, events *event.Columns) error {
	all := &present.spells
	p, by := all.clockOf(r.BlindFrom)
	if known, _ := c.spells().clockOf(r.BlindFrom); p == nil || known != nil {
		return nil
	}
	for _, e := range events.All() {
		if retime.HasRoomForFirstTime(e) {
			continue
		}
		if p.Shift == nil {
			return errors.New("an event of the largest size cannot be carried until its clock has been checked")
		}
		if c.MaxSkew = all.maxSkew; c.spells().named(p.From) == nil {
			c.Spells = append(c.Spells, *p)
			if present.marksGuesses(p) && present.state.Level.Used >= level.Tracked {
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

func (c *carriedShifts) spells() *spells {
	return &spells{List: c.Spells, Aliases: c.Aliases, maxSkew: c.MaxSkew}
}

// apply shifts an event of a record if it is such a one, and returns what its new record says of it.
func (c *carriedShifts) apply(r *wal.Record, e *event.Event) wal.Origin {
	o := r.Origin
	if len(c.Spells) == 0 || retime.HasRoomForFirstTime(e) {
		return o
	}
	if p, by := c.spells().shifting(r); p != nil {
		o.SavedAt, o.BlindFrom = p.shift(r, e, by, event.Unset, c.MaxSkew), shiftedName
		if slices.Contains(c.Guessed, p.From) {
			p.markGuessed(e)
		}
	}
	return o
}
