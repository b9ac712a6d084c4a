package running

import (
	"cmp"

	"github.com/larchpoint/plimsoll/event"
)

// End is when a reboot ended a sandbox. The zero value is that none has.
type End struct {
	Moment
	Raised
}

// Raised is set if a late event by an unchecked clock has raised a true end. The two compare only once that clock's error is known.
type Raised struct {
	Sound event.Time `json:"sound_end,omitzero"` // the true time that the end is no earlier than
	By    event.Time `json:"raised_by,omitzero"` // as Source.Name
}

// Including returns the end of a sandbox that was still running at another time of the same boot.
// An unchecked end does not compare with a time by another clock.
func (e End) Including(alive event.Time, from Source) End {
	switch {
	case e.Spell != event.Unset && e.Spell != from.Spell:
		return e
	case e.Spell == event.Unset && from.Spell != event.Unset && alive > e.Time:
		e.Raised = Raised{cmp.Or(e.Sound, e.Time), from.Name}
	case e.Sound != event.Unset && from.Spell == event.Unset:
		e.Sound = max(e.Sound, alive)
	}
	e.Time = max(e.Time, alive)
	return e
}

func (e *entry) end() End { return End{Moment{e.Ended, e.EndedIn}, e.raised} }

func (e *entry) setEnd(to End) {
	if to.Time != e.Ended {
		e.told = 0
	}
	e.Ended, e.EndedIn, e.raised = to.Time, to.Spell, to.Raised
}

// End is Ended, with what has raised it.
func (t *Table) End(name Name) End {
	if e := t.find(name); e != nil {
		return e.end()
	}
	return End{Moment: t.Ended(name)}
}

// EndAt says that a reboot ended a sandbox at that true time, unless it has stopped or has a later event.
func (t *Table) EndAt(name Name, ended event.Time) {
	if e := t.find(name); e != nil && e.live && e.Time <= ended {
		t.count(e, -1)
		e.setEnd(End{Moment: Moment{Time: ended}})
		t.count(e, 1)
	}
}

// Resumption is the earliest event that has said when the sandbox's machine went down. The zero value is none.
type Resumption struct {
	Down event.Time `json:"down"`
	At   event.Time `json:"at"`
	// Spell names the unchecked clock that gave At, if any. At compares only with that clock's times.
	Spell event.Time `json:"spell,omitzero"`
}

// Resumed returns a sandbox's last Resumption.
func (t *Table) Resumed(name Name) Resumption {
	if e := t.find(name); e != nil {
		return e.resumed
	}
	return Resumption{}
}
