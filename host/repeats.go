package host

import (
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// maxRemembered is the fewest recent changes that a tracker knows again by itself. The journal knows the rest.
const maxRemembered = 1 << 15

// repeats tells a change that is given again from another with the same sandbox, step and time.
type repeats struct {
	recent, older map[string]string // by id: what the first change with it said
}

func (c *Change) amounts() string {
	e := c.event(c.Size, 0)
	return journal.Amounts(&e, c.Step.sizes())
}

// identify gives a task its id. The first change with a sandbox, step and time has the id of those three,
// and a later meter or resize with other amounts has one that covers them too. A sandbox cannot start or
// stop twice at one time, so that is a repeat, with an error if it has amounts that will not be billed.
func (r *repeats) identify(t *task) error {
	amounts := t.amounts()
	t.id = eventID(t.Name, t.at, string(t.Step))
	first, known := r.note(t.id, amounts)
	switch {
	case !known:
	case first == amounts || t.Step.stops() && len(t.Meters) == 0:
		t.repeat = true
	case t.Step.takes() || t.Step.stops():
		t.repeat = true
		return errOtherAmounts(&t.Change)
	default:
		t.id, t.exact = eventID(t.Name, t.at, string(t.Step)+" "+amounts), true
		_, t.repeat = r.note(t.id, amounts)
	}
	return nil
}

func errOtherAmounts(c *Change) error {
	return cell.Errorf(cell.IDConflict, "sandbox %q already has a %s at that time, with other amounts: give this one a time of its own", c.Sandbox, c.Step)
}

func (r *repeats) note(id, amounts string) (first string, known bool) {
	if first, known = r.recent[id]; known {
		return first, true
	}
	if first, known = r.older[id]; !known {
		first = amounts
	}
	if r.recent == nil || len(r.recent) == maxRemembered {
		r.recent, r.older = map[string]string{}, r.recent
	}
	r.recent[id] = first
	return first, known
}

// forget takes back a change that was refused.
func (r *repeats) forget(id string) {
	delete(r.recent, id)
	delete(r.older, id)
}

// refuse forgets a change that was queued. Those of its step and time that wait behind it had their ids by it, and get them again.
func (r *repeats) refuse(t *task, waiting []*task) {
	if r.forget(t.id); t.replay != nil {
		return
	}
	alike := slices.DeleteFunc(slices.Clone(waiting), func(other *task) bool { return other.Step != t.Step || other.at != t.at })
	for _, other := range alike {
		if !other.repeat {
			r.forget(other.id)
		}
	}
	for _, other := range alike {
		other.repeat, other.exact = false, false
		_ = r.identify(other) // one that conflicts was not queued
	}
}

// identifyHistory gives a sandbox's changes the ids that they had when they were recorded, and leaves out those that it has twice.
// A meter or resize that came before a take, and in no run, was refused then, and left its id to another.
func (r *repeats) identifyHistory(history []*task) []*task {
	var refused []string
	runs := false
	return slices.DeleteFunc(history, func(t *task) bool {
		if r.identify(t) != nil || t.repeat {
			return true
		}
		if t.needsRun() {
			if !runs {
				refused = append(refused, t.id)
			}
			return false
		}
		if runs = t.Step.takes(); runs {
			for _, id := range refused {
				r.forget(id)
			}
		}
		refused = nil
		return false
	})
}
