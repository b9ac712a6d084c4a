package tracker

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
)

// Release 0.5.0 told changes apart by their times and amounts, and filled in the dimensions of meters.
// This file recognises what it saved, and saves what it left in a history.

// formerIDs returns the ids under which 0.5.0 may have saved a change.
func (r *recentChanges) formerIDs(c *Change, history bool) (ids []event.FormerID) {
	step, hasMeters := string(c.Step), len(c.Meters) > 0
	for _, at := range c.firstTimes(history && hasMeters) {
		plain := trackerid.TimedID(c.Name, at, step)
		switch {
		case c.ID == "" && at == event.TimeOf(c.At): // the plain id is its own
		case c.ID != "" && hasMeters && (c.Step == Meter || c.Step == Resize):
			bare := *c
			bare.Dimensions = nil // its daemon may have added them since
			for _, amounts := range []string{c.amounts(), bare.amounts()} {
				ids = append(ids, event.FormerID{ID: trackerid.MarkedID(c.Name, at, fmt.Sprintf("%s id %d %s %s", step, len(c.ID), c.ID, amounts))})
			}
		case r.isFirstOfItsTime(plain, c.ID): // 0.5.0 ignored the ids of all other changes
			ids = append(ids, event.FormerID{ID: plain, Shared: true})
		case c.Step == Resize:
			ids = append(ids, event.FormerID{ID: trackerid.ExactID(c.Name, at, step, c.amounts())})
		}
	}
	return ids
}

// isFirstOfItsTime reports whether a plain id can stand for the change with a daemon's id. It stands for one change at most.
func (r *recentChanges) isFirstOfItsTime(plain, id string) bool {
	first, _ := r.note("owner of "+plain, id)
	return first && !r.has(plain)
}

// floatGrain is the step between two present-day times as floats of 64 bits, in any unit.
const floatGrain = 256 * time.Nanosecond

// firstTimes returns the times that a change may have had when it was recorded. A daemon that kept a time as a float
// may have moved it into the next microsecond, or the one before.
func (c *Change) firstTimes(mayBeFloat bool) []event.Time {
	times := []event.Time{event.TimeOf(c.At)}
	if mayBeFloat && time.Duration(c.At.Nanosecond())%time.Microsecond != 0 {
		times = append(times, event.TimeOf(c.At.Add(-floatGrain)), event.TimeOf(c.At.Add(floatGrain)))
		times = slices.Compact(times)
	}
	return times
}

// identifyByContent is for a history's meter or resize that has no id, and may share its time with others.
func (r *recentChanges) identifyByContent(c *Change, amounts string) identity {
	found := identity{id: c.contentID(amounts), hasReading: c.reading() != 0}
	_, found.repeat = r.note(found.id, "")
	if found.hasReading {
		found.followsEqual = r.noteEqual(c, amounts)
		found.former = []event.FormerID{{ID: found.id}} // an earlier history may have saved it, and it then needs no other id
	}
	found.former = c.appendUnnamedIDs(found.former, amounts)
	return found
}

// addUnnamedIDs is for a meter or resize that has meters and an id. Its daemon may have added that id, and its dimensions,
// since the change was saved with neither. An id without the daemon's stands for the first such change only.
func (r *recentChanges) addUnnamedIDs(found *identity, c *Change) {
	bare := *c
	bare.Dimensions = nil
	for _, form := range []*Change{c, &bare} {
		amounts := form.amounts()
		if id := form.contentID(amounts); r.isFirstOfItsTime(id, c.ID) {
			found.former = form.appendUnnamedIDs(append(found.former, event.FormerID{ID: id}), amounts)
		}
	}
	if found.hasReading = c.reading() != 0; found.hasReading {
		found.followsEqual = r.noteEqual(&bare, bare.amounts())
	}
}

// content stands for a change's step, time and amounts. No daemon's id begins as it does.
func (c *Change) content(amounts string) string {
	return fmt.Sprint("\xff", string(c.Step), int64(event.TimeOf(c.At)), amounts)
}

// contentID is the id under which a history's meter or resize is saved if it has none.
func (c *Change) contentID(amounts string) string {
	return trackerid.NamedID(c.Name, c.content(amounts)+" "+strconv.Itoa(c.reading()))
}

// noteEqual remembers a meter that has a reading, and reports whether it follows one that differs in nothing else.
func (r *recentChanges) noteEqual(c *Change, amounts string) (follows bool) {
	_, follows = r.note(fmt.Sprint(c.Name, c.content(amounts)), "")
	return follows
}

// appendUnnamedIDs adds the ids under which 0.5.0 may have saved a meter or resize that had no id.
func (c *Change) appendUnnamedIDs(ids []event.FormerID, amounts string) []event.FormerID {
	step := string(c.Step)
	for _, at := range c.firstTimes(len(c.Meters) > 0) {
		marked := event.FormerID{ID: trackerid.MarkedID(c.Name, at, fmt.Sprintf("%s reading %d %s", step, c.reading(), amounts))}
		exact := event.FormerID{ID: trackerid.ExactID(c.Name, at, step, amounts), Reading: uint16(c.reading()), Slack: c.slack(), At: at}
		ids = append(ids, marked, exact)
		if c.Step == Resize || c.Dimensions == nil {
			plain := exact
			plain.ID, plain.Shared = trackerid.TimedID(c.Name, at, step), true
			ids = append(ids, plain)
		}
	}
	return ids
}

// Equal meters with different readings took the plain id if they could, then the exact one, and then marked ones. A journal that
// has rebuilt its ids no longer knows which meter got the first two. So each stands for the first meter that it recognises, and for no other.

// claimFormer takes the former id by which the journal has recognised a change.
func (r *recentChanges) claimFormer(found *identity, id string) {
	if found.hasReading {
		r.note("meter of "+id, found.id)
	}
}

// dropClaimed leaves out the former ids that stand for other meters. The journal must have answered for those.
func (r *recentChanges) dropClaimed(found *identity) {
	found.former = slices.DeleteFunc(found.former, func(former event.FormerID) bool {
		if !r.has("meter of " + former.ID) {
			return false
		}
		own, _ := r.note("meter of "+former.ID, found.id)
		return !own
	})
}

// markOfEqualMeter follows a meter that has a reading. If the journal takes the meter for a retry without comparing that,
// nothing can show whether it is one, so the bill lists its sandbox.
func markOfEqualMeter(p *Pending) event.Event {
	return event.Event{Type: event.Usage, Tenant: p.event.Tenant, Sandbox: p.event.Sandbox, Hints: &event.Hints{MarksPrevious: true}}
}

// reading is what told equal meters of one microsecond apart: the nanoseconds of the time, or else a remainder of the uptime.
// It is zero if both may have been rounded.
func (c *Change) reading() int {
	switch nanoseconds, uptime := c.At.Nanosecond()%1000, c.Uptime.Elapsed; {
	case c.Step != Meter:
		return 0
	case nanoseconds%100 != 0:
		return nanoseconds
	case c.UptimeDeduced || uptime <= 0 || uptime%10 == 0:
		return 0
	default:
		return trackerid.FirstOfUptime + int(uptime%trackerid.UptimeResidues)
	}
}

// slack is the most that a history which keeps floats can have moved the reading.
func (c *Change) slack() uint16 {
	if c.reading() >= trackerid.FirstOfUptime {
		return 1 + uint16(c.Uptime.Elapsed>>51)
	}
	for _, unit := range []float64{1e9, 1e6, 1e3, 1} {
		_, exponent := math.Frexp(float64(c.At.Unix()) * 1e9 / unit)
		if math.Abs(math.Remainder(float64(c.At.Nanosecond()), math.Ldexp(unit, exponent-53))) < 1 {
			return uint16(floatGrain)
		}
	}
	return 0
}

// inherit gives a history's meters that have no dimensions those that the history gives their sandbox at that time.
// Where it gives none, the change can only be recognised.
func (c *Core) inherit(p *Pending, s *sandbox) {
	if s != nil && !p.step.Takes() && !c.clockWasWrong {
		for _, k := range inOrder(s.changes) {
			if l := c.listed[p.name()]; k.at <= p.event.Time || k.isListedRun() && l != nil && l.changed <= p.event.Time {
				p.event.Dimensions = k.terms.dimensions
			}
		}
	}
	p.mustRepeat = p.mustRepeat || p.event.Dimensions == nil && p.step != Start
}
