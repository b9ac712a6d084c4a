package tracker

import "slices"

// IsOutdated takes a change that is Done and was not refused. It reports whether the change is an old take, resize or stop
// that was given again, and says nothing of its sandbox's present state. In a history, such a change would pass for the latest.
func (c *Core) IsOutdated(p *Pending) bool {
	if p.step == Meter || p.sandbox != nil {
		return false
	}
	s := c.get(p.name())
	if s == nil {
		return true
	}
	from, _ := s.around(tagOf(p.id))
	if run := c.trimmedRuns[s]; len(from) == 0 && slices.Contains(run, tagOf(p.id)) {
		from = inOrder(s.changes)
		if len(from) == 0 || !slices.Contains(run, from[0].tag) { // the run ended with the trimmed changes
			return true
		}
	}
	return len(from) == 0 || len(takesAndStops(from[1:])) > 0
}

// trimmedRuns has the tags of the changes that each sandbox no longer keeps, from the last take among them up to the resize that stands
// for that take. A client may send any of them again, and needs them all for its next history. The client keeps each whole, so the tags
// need no limit of their own. The map is nil if the tracker has no client.
type trimmedRuns map[*sandbox][]tag

// note takes each change that is trimmed, in order, and then the one that stands for its run's take.
func (t trimmedRuns) note(s *sandbox, k *known) {
	switch {
	case t == nil || k.kind.IsTake() && slices.Contains(t[s], k.tag):
	case k.kind.IsStop():
		delete(t, s)
	case k.kind.IsTake():
		t[s] = []tag{k.tag}
	case t[s] != nil:
		t[s] = append(t[s], k.tag)
	}
}
