package tracker

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// The biller puts a meter on the line of its own event's dimensions, so the tracker gives it those of its sandbox.

// dimensionsOf returns the dimensions that a sandbox had last been given on this host at a time. Changes of that very time
// count only if they were given before the meter.
func (c *Core) dimensionsOf(name Name, at event.Time) []event.Label {
	for _, k := range slices.Backward(c.changesUntil(name, at)) {
		if given := k.terms.dimensions; len(given) > 0 {
			return given
		} else if given != nil {
			return nil
		}
	}
	if c.cfg.Register == nil {
		return nil
	}
	return c.cfg.Register.LastDimensions(name)
}

// changesUntil returns a sandbox's known changes up to the one that was in force at a time, or else the first.
// A time that the clock has just shown follows every change, even if the clock has stepped back.
func (c *Core) changesUntil(name Name, at event.Time) []*known {
	s := c.get(name)
	if s == nil || len(s.changes) == 0 {
		return nil
	}
	life := inOrder(s.changes)
	if c.isPrompt(Moment{Time: at}) && life[len(life)-1].at > c.now.Time {
		return life
	}
	for len(life) > 1 && life[len(life)-1].sortTime() > at {
		life = life[:len(life)-1]
	}
	return life
}

// replayOrder returns the indexes of a part of a history in the order given, as when the changes are recorded one by one.
// The exception is a meter that has overtaken an earlier change of its sandbox. It goes last, to get that change's dimensions.
func (c *Core) replayOrder(part []Change) []int {
	var inPlace, last []int
	earliest := map[Name]event.Time{} // of the changes that follow
	for i := len(part) - 1; i >= 0; i-- {
		at := event.TimeOf(part[i].At)
		next, found := earliest[part[i].Name]
		switch {
		case part[i].Step == Meter && found && next < at && !c.clockWasWrong:
			last = append(last, i)
			continue
		case part[i].Step != Meter && (!found || at < next):
			earliest[part[i].Name] = at
		}
		inPlace = append(inPlace, i)
	}
	order := slices.Concat(last, inPlace)
	slices.Reverse(order)
	return order
}
