package tracker

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// The biller puts a meter on the line of its own event's dimensions, so the tracker gives it those of its sandbox.

// dimensionsOf returns the dimensions that a sandbox had last been given on this host at a time. It takes the known changes
// that were given before the meter. If nothing is known from before that time, the first of those counts.
func (c *Core) dimensionsOf(name Name, changes []known, read Moment) []event.Label {
	life, at := inOrder(changes), read.Time
	until := c.changesUntil(life, at)
	givesOwn := func(k *known) bool { return !k.has(keepsDimensions) }
	if len(until) > 0 && until[0].isListedRun() && at < until[0].at && !slices.ContainsFunc(until[1:], givesOwn) {
		until = nil // the list has only the latest dimensions
	}
	for _, k := range slices.Backward(until) {
		if k.terms.dimensions != nil {
			return noneIfEmpty(k.terms.dimensions)
		}
	}
	var saved []event.Label
	if c.clockWasWrong && !c.comparesWithJournal(read) {
		at = event.MaxTime
	}
	if c.cfg.Register != nil {
		saved = c.cfg.Register.LastDimensions(name, at)
	}
	if saved == nil && len(until) == 0 && len(life) > 0 {
		return noneIfEmpty(life[0].terms.dimensions)
	}
	return noneIfEmpty(saved)
}

func noneIfEmpty(dimensions []event.Label) []event.Label {
	if len(dimensions) == 0 {
		return nil
	}
	return dimensions
}

// changesUntil returns a life up to the change that was in force at a time.
// A time that the clock has just shown follows every change, even if the clock has stepped back.
func (c *Core) changesUntil(life []*known, at event.Time) []*known {
	if len(life) > 0 && c.isPrompt(Moment{Time: at}) && life[len(life)-1].at > c.now.Time {
		return life
	}
	for len(life) > 0 && life[len(life)-1].sortTime() > at {
		life = life[:len(life)-1]
	}
	return life
}

// inheritAgain gives a sandbox's queued meters their dimensions anew, once one of its changes has been taken back.
func (c *Core) inheritAgain(s *sandbox) {
	earlier := s.changes
	for _, p := range slices.Backward(c.pending.items) {
		if p.name() != s.name() {
			continue
		}
		if i := s.find(tagOf(p.id)); p.sandbox == s && i >= 0 {
			earlier = s.changes[:i]
		}
		if p.inherits {
			p.event.Dimensions = c.dimensionsOf(p.name(), earlier, p.moment())
		}
	}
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
