package tracker

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// A sandbox can start, end and start again at one time, if its clock is coarse. With no ids, the third change
// looks just like the first one given again. Either guess could bill wrongly, so the third is refused.
// It needs no refusal if the second is given again after it, since both guesses then agree.

// tie is a sandbox at one time.
type tie struct {
	Name
	at event.Time
}

func (c *Change) tie() tie { return tie{c.Name, event.TimeOf(c.At)} }

var stepsOfKinds = map[event.Type]Step{event.Claim: Start, event.Adopt: Adopt, event.Wake: Wake, event.Renew: Resize, event.Hibernate: Hibernate, event.Reap: End}

// isUndone reports whether a change has no id, and repeats a known change that another of the same time has undone.
func (c *Core) isUndone(change *Change) bool {
	if change.ID != "" || len(change.Meters) > 0 {
		return false
	}
	s, id, at := c.get(change.Name), change.timedID(), event.TimeOf(change.At)
	if queued := c.byID[id]; queued != nil { // it may be a repeat itself, and so no known change
		undoes := func(p *Pending) bool {
			return p.name() == change.Name && p.event.Time == at && p.step.undoes(change.Step)
		}
		return slices.ContainsFunc(c.pending.items[slices.Index(c.pending.items, queued)+1:], undoes)
	}
	if s == nil {
		return false
	}
	i := s.find(tagOf(id))
	return i >= 0 && slices.ContainsFunc(s.changes[i+1:], func(k known) bool { return k.at == at && stepsOfKinds[k.kind].undoes(change.Step) })
}

// undoneLater reports of each change whether a later one in the list undoes it.
func undoneLater(changes []Change) []bool {
	undone, later := make([]bool, len(changes)), map[tie][]Step{}
	for i := len(changes) - 1; i >= 0; i-- {
		step, steps := changes[i].Step, later[changes[i].tie()]
		undone[i] = slices.ContainsFunc(steps, func(next Step) bool { return next.undoes(step) })
		if !slices.Contains(steps, step) {
			later[changes[i].tie()] = append(steps, step)
		}
	}
	return undone
}

// noteTie takes each change of the history in turn, and keeps those that Start must refuse.
func (c *Core) noteTie(change *Change) {
	if step, found := c.ties[change.tie()]; found && change.Step.undoes(step) {
		delete(c.ties, change.tie())
	} else if !c.started && !c.cfg.Resumed && c.isUndone(change) {
		c.ties[change.tie()] = change.Step
	}
}
