package journal

import (
	"maps"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A step back that is within the skew is believed, so the clock shows some times twice. A wake could then be
// placed before the hibernate that it followed, and its whole run go unbilled. Such an event goes up to
// its sandbox's last take or stop, if it would follow from that. It also goes up to the last renew, whose size
// would otherwise outlast its own. That costs no more than the step.

// stepBack is the last small step back of the journal's time. The zero value is none.
type stepBack struct {
	by       time.Duration
	from, to event.Time                  // the times that can have been shown both before and after it
	holds    map[string]*hold            // taken before it, so they are in order as they are
	placed   map[running.Name]placedTurn // since it, as the list of sandboxes has only what is synced
}

// placedTurn is what an append since the step has made of a sandbox.
type placedTurn struct {
	running.Turn
	renewed event.Time // in the present run
	latest  event.Time // of any event
	after   event.Seq  // the append's first event follows it
	moved   bool
}

// noteStepBack takes the previous reading of this boot, and the present one.
func (j *Journal) noteStepBack(was vitals, at reading) {
	before, after := clock.OffsetOf(was.Time, was.Boot), clock.OffsetOf(at.time, at.boot)
	s, by := &j.stepBack, before.At(0).Sub(after.At(0))
	largest := 2 * j.opt.MaxSkew // between two clocks that are each within the skew
	if at.unchecked {
		largest = j.opt.MaxSkew / 2 // a larger one likely ends a wrong clock, which a shift will put in order exactly
	}
	if by > largest || by <= sameClock && at.time >= was.Time || at.boot < was.Boot {
		if s.by > 0 && at.time > s.to.Add(lateWithin) {
			*s = stepBack{}
		}
		return
	}
	if from := after.At(was.Boot); s.by > 0 && from <= s.to {
		s.by, s.from, s.to = s.by+by, min(s.from, from), max(s.to, before.At(at.boot))
	} else {
		*s = stepBack{by, from, before.At(at.boot), maps.Clone(j.holds.live), map[running.Name]placedTurn{}}
	}
}

// keepOrder places an event again if a step back has put it before the one that it follows.
// Its record does not say so, and a shift goes by its first time.
func (j *Journal) keepOrder(given, placed *event.Event, result *Saved, d dating, at reading) {
	s, t := &j.stepBack, trueTime(placed)
	if s.by == 0 || t < s.from || t > s.to || s.holds[given.Hold] != nil {
		delete(s.placed, running.Name{Tenant: given.Tenant, Sandbox: given.Sandbox})
		return
	}
	name := running.Name{Tenant: strings.Clone(given.Tenant), Sandbox: strings.Clone(given.Sandbox)}
	last, known := s.placed[name]
	if !known {
		last.Turn, last.renewed, last.latest = j.sandboxes.LastTurn(name), j.sandboxes.LastRenew(name), j.sandboxes.LastTime(name)
	}
	// An append is in order. Across appends, a caller's time that is not fresh may be a retry's, and really earlier.
	fresh := given.Time == event.Unset || at.time.Sub(t) <= freshWithin
	follows := known && last.after == j.assigned || fresh && (!known || last.moved)
	to, limit := last.At, min(s.to, t.Add(s.by))
	if last.Twice {
		to = event.Unset
	}
	if t <= at.time && last.renewed <= limit { // a time that is ahead was read before the step, and a renew may have overtaken it
		to = max(to, last.renewed)
	}
	if j.happensAfter(given, last) {
		if follows = true; last.latest <= limit {
			to = max(to, last.latest)
		}
	}
	moves := follows && t < to && to <= limit && last.Precedes(given.Type)
	if moves {
		*placed, d.Delta = *given, d.Delta+clock.Offset(to-t)
		j.placeBy(placed, d, at)
		j.amend(given, placed, result)
	}
	next := placedTurn{Turn: last.Then(given.Type, trueTime(placed)), latest: max(last.latest, trueTime(placed)), after: j.assigned, moved: moves}
	if given.Type == event.Renew && next.Live {
		next.renewed = max(last.renewed, trueTime(placed))
	}
	s.placed[name] = next
}

// happensAfter reports whether an event is known to be later than all that its sandbox has saved.
// A stamped one happens as it is appended, and a held one no earlier than its hold was taken.
func (j *Journal) happensAfter(given *event.Event, last placedTurn) bool {
	if given.Hold == "" {
		return given.Time == event.Unset
	}
	h := j.holds.live[given.Hold]
	return h != nil && last.after < h.after
}
