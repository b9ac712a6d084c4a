package inventory

import (
	"iter"
	"maps"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// turn is a take or a stop that is waiting for its sync.
type turn struct {
	seq     event.Seq // at or after the event's
	takes   bool
	tracker running.Owner
}

// MayRefuse is false if Admit would pass any events. They are so many, with those that wait for a sync, and named says
// that one has a tracker's name. It is true well before the table is full, so that Admit has seen the takes that wait by then.
func (s *List) MayRefuse(count int, named bool) bool {
	return count > s.Room()-running.MaxSandboxes/10 || named || s.AnyNamedTracker() || len(s.turning) > 0
}

// Admit refuses a tracker's event for another tracker's running sandbox, and a take for which the table has no room. It is given
// the new events of one append, by index. If it passes them, they must be saved or abandoned, and none after the seq last.
func (s *List) Admit(events iter.Seq2[int, *event.Event], last event.Seq, now event.Time) error {
	turns, added := map[running.Name]turn{}, 0
	for name, t := range s.turning {
		added += growth(name, s.Holds(name), t.takes)
	}
	for i, e := range events {
		name := running.NameOf(e)
		before := s.lastTurn(name, turns, now)
		if owner := before.tracker; e.Tracked && owner.Tracked && owner.Name != e.Tracker {
			return cell.Errorf(cell.Taken, "event %d: sandbox %.200q of tenant %.200q is running under the tracker named %q, and this tracker is named %q: "+
				"give the two sandboxes different names, or stop the first", i+1, e.Sandbox, e.Tenant, owner.Name, e.Tracker)
		}
		if !e.Type.IsTake() && (!e.Type.IsStop() || !before.takes) { // it changes neither the count nor the owner
			continue
		}
		more := growth(name, before.takes, e.Type.IsTake())
		if added += more; more > 0 && !s.hasRoomFor(added, now) {
			return cell.Errorf(cell.TooLarge, "event %d: this host is running its limit of %d sandboxes, so it cannot take %.200q of tenant %.200q: "+
				"start that sandbox elsewhere, or stop another first", i+1, running.MaxSandboxes, e.Sandbox, e.Tenant)
		}
		owner := running.Owner{Tracked: e.Tracked && e.Type.IsTake(), Name: strings.Clone(e.Tracker)}
		turns[running.OwnName(e)] = turn{last, e.Type.IsTake(), owner}
	}
	maps.Copy(s.turning, turns)
	return nil
}

// lastTurn is how a sandbox stands after the given turns, and those that wait for a sync.
func (s *List) lastTurn(name running.Name, turns map[running.Name]turn, now event.Time) turn {
	if t, found := turns[name]; found {
		return t
	}
	if t, found := s.turning[name]; found {
		return t
	}
	return turn{takes: s.Holds(name), tracker: s.OwnerOf(name, now)}
}

func (s *List) hasRoomFor(count int, now event.Time) bool {
	s.MakeRoom(count, now)
	return count <= s.Room()
}

// growth is what a take or a stop does to the table's count.
func growth(name running.Name, held, takes bool) int {
	switch {
	case takes == held:
		return 0
	case takes:
		return name.Weight()
	}
	return -name.Weight()
}
