package placing

import (
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// stepBack is what has happened since the step. A start works it out again.
type stepBack struct {
	resumed bool
	holds   map[string]*holds.Hold      // taken before it, so they are in order as they are
	placed  map[running.Name]placedTurn // since it, as the list of sandboxes has only what is synced
	read    map[running.Name]lastRead
	unread  readAt // stands for every sandbox, if a start could not read all the events since it
}

// placedTurn is what an append since the step has made of a sandbox.
type placedTurn struct {
	running.Turn
	last    event.Type
	renewed event.Time // in the present run
	latest  event.Time // of any event
	after   event.Seq  // the append's first event follows it
}

// readAt is when an event's time was read, on the boot-time clock.
type readAt struct {
	said   time.Duration // if the clock that followed the step gave it
	latest time.Duration // the same, but no later than its append
	least  time.Duration // likewise, or by the clock before the step if that may have given it
}

// readBy returns the readAt of an event that this process has placed at an uptime.
func readBy(read, appended time.Duration) readAt {
	return readAt{read, min(read, appended), min(read, appended)}
}

func (r readAt) max(o readAt) readAt {
	return readAt{max(r.said, o.said), max(r.latest, o.latest), max(r.least, o.least)}
}

// lastRead is the latest of a sandbox's events since the step, and of its takes and stops.
type lastRead struct{ event, turn readAt }

func (b *stepBack) noteRead(name running.Name, kind event.Type, at readAt) {
	last := b.read[name]
	if last.event = last.event.max(at); kind != event.Renew {
		last.turn = last.turn.max(at)
	}
	b.read[name] = last
}

// rival is the latest reading that an event must follow. A renew that overtook a take or stop does not hold that back.
func (b *stepBack) rival(name running.Name, kind event.Type) readAt {
	if kind == event.Renew {
		return b.read[name].event.max(b.unread)
	}
	return b.read[name].turn.max(b.unread)
}

// noteStepBack takes a reading, before the vitals do. They have the previous one of this boot.
func (pl *Placer) noteStepBack(at stamp.Reading, journal Progress) {
	was, b := &pl.list.Vitals, &pl.stepBack
	before, after := clock.OffsetOf(was.Time, was.Boot), clock.OffsetOf(at.Time, at.Boot)
	s, by := &was.Step, before.At(0).Sub(after.At(0))
	largest := 2 * pl.maxSkew // between two clocks that are each within the skew
	if at.Unchecked {
		largest = pl.maxSkew / 2 // a larger one likely ends a wrong clock, which a shift will put in order exactly
	}
	unseen := false
	switch from := after.At(was.Boot); {
	case by > largest || by <= stamp.SameClock && at.Time >= was.Time || at.Boot < was.Boot:
		if s.By > 0 && at.Time > s.To.Add(stamp.LateWithin) {
			*s, *b = stamp.Step{}, stepBack{}
		}
	case s.By > 0 && (from <= s.To || s.By+by <= largest && pl.heldSince(s)):
		pl.noteJoin(s, before, journal)
		s.By, s.From, s.To = s.By+by, min(s.From, from), max(s.To, before.At(at.Boot))
	case b.resumed:
		*s = stamp.Step{By: by, From: from, To: before.At(at.Boot), Before: before, After: journal.Assigned}
		pl.beginStepBack()
	default: // the last process may have seen it too, after its last mark
		*s = stamp.Step{By: by, From: from, To: before.At(at.Boot), Before: before, After: journal.Marked}
		unseen = true
	}
	if !b.resumed && s.By > 0 {
		pl.resumeStepBack(s, at, journal, unseen)
	}
}

// noteJoin takes the clock that a further step has ended. A start needs it to tell when its events were read.
func (pl *Placer) noteJoin(s *stamp.Step, ended clock.Offset, journal Progress) {
	u := &pl.clocks.Unlisted
	u.Joined = slices.DeleteFunc(u.Joined, func(c stamp.Joined) bool { return c.BootID != pl.bootID || !s.After.Before(c.Through) })
	// The last process may have seen the step too, after its last mark.
	known := !pl.stepBack.resumed && slices.ContainsFunc(u.Joined, func(c stamp.Joined) bool { return c.Offset.Within(stamp.SameClock, ended) })
	if n, through := len(u.Joined), journal.Assigned; !known && (n == 0 || u.Joined[n-1].Through.Before(through)) {
		u.Joined = append(u.Joined, stamp.Joined{BootID: pl.bootID, Offset: ended, Through: through})
		pl.clocks.UnlistedChanged()
		if !journal.Stopped && journal.Assigned.Epoch != 0 { // before a mark joins the steps
			_ = pl.clocks.Save() // the next commit tries again
		}
	}
}

// clockAt returns a reading of the clock by which an event since the step was appended.
func (pl *Placer) clockAt(p place, present stamp.Reading) stamp.Reading {
	for _, c := range pl.clocks.Unlisted.Joined {
		if c.BootID == pl.bootID && !c.Through.Before(p) {
			return stamp.Reading{Time: c.Offset.At(present.Boot), Boot: present.Boot}
		}
	}
	return present
}

// heldSince reports whether a hold that is still open was taken after a step, at a time that had been shown before it.
// The step must then outlast the next, so the two count as one.
func (pl *Placer) heldSince(s *stamp.Step) bool {
	for token, h := range pl.holds.All() {
		if taken, _ := holds.TimeOf(token); s.Spans(taken) && s.Gave(h.Offset) { // the journal made it
			return true
		}
	}
	return false
}

func (pl *Placer) beginStepBack() {
	pl.stepBack = stepBack{holds: maps.Collect(pl.holds.All()), placed: map[running.Name]placedTurn{}, read: map[running.Name]lastRead{}}
}

// resumeStepBack goes through the holds and the events that earlier processes have saved since a step.
// If no mark has seen the step, those events may be from before it, and so may have been read by the earlier clock.
func (pl *Placer) resumeStepBack(s *stamp.Step, at stamp.Reading, journal Progress, unseen bool) {
	pl.beginStepBack()
	b := &pl.stepBack
	maps.DeleteFunc(b.holds, func(_ string, h *holds.Hold) bool { return s.Gave(h.Offset) })
	if journal.Assigned.Epoch == 0 {
		return
	}
	for i, c := range pl.clocks.Unlisted.Joined {
		if end := pl.history.End(); end.Before(c.Through) { // a crash took events that were waiting for their sync
			pl.clocks.Unlisted.Joined[i].Through = end
			pl.clocks.UnlistedChanged()
		}
	}
	err := pl.history.Replay(s.After, pl.history.End(), func(wal.Record) bool { return true }, func(first place, r *wal.Record, c *event.Columns) error {
		began := pl.clockAt(first, at)
		if r.SavedAt > began.Time { // it is from before the step, as the clock has yet to show that time again
			return nil
		}
		appended := min(began.BootAt(r.SavedAt)+stamp.SameClock, at.Boot) // a commit takes appends for a moment
		for i, e := range c.All() {
			by := pl.clockAt(place{Epoch: first.Epoch, Seq: first.Seq + event.Seq(i)}, at)
			if said := by.BootAt(e.FirstTime()); s.Spans(e.FirstTime()) && e.Type.IsLifecycle() {
				read := readAt{said: said, latest: min(said, appended)}
				if read.least = read.latest; unseen && r.SavedAt >= s.From.Add(s.By) { // that clock had passed the last mark
					read.least = min(read.least, e.FirstTime().Sub(s.Before.At(0)))
				}
				b.noteRead(running.OwnName(e), e.Type, read)
			}
		}
		return nil
	})
	if err != nil || s.After.Before(pl.history.Deleted(journal.Past)) {
		b.unread = readBy(at.Boot, at.Boot)
	}
}

// keepOrder places an event again if a step back has put it before the one that it follows.
// Its record does not say so, and a shift goes by its first time.
func (pl *Placer) keepOrder(given, placed *event.Event, result *placement, a *Append) {
	d, at := &result.Dating, &a.At
	s, b, t := &pl.list.Vitals.Step, &pl.stepBack, retime.Billed(placed)
	lifecycle, kind := given.Type.IsLifecycle(), orderedAs(given.Type)
	if given.Note == event.Sign || !lifecycle && (!s.Spans(t) || !b.resumed) { // a sign's time is the journal's own, of an earlier moment
		return
	}
	if !s.Spans(t) || !b.resumed {
		delete(b.placed, running.Name{Tenant: given.Tenant, Sandbox: given.Sandbox})
		if s.By > 0 && b.resumed && t > s.To && pl.holds.Len() > 0 { // a further step may bring it within reach of a hold that it overtook
			read, _ := pl.whenRead(given, t, *at)
			b.noteRead(running.OwnName(given), given.Type, readBy(read, at.Boot))
		}
		return
	}
	name := running.OwnName(given)
	last, known := b.placed[name]
	if !known {
		list := pl.list
		last = placedTurn{Turn: list.LastTurn(name), last: list.LastType(name), renewed: list.LastRenew(name), latest: list.LastTime(name)}
	}
	// A heard follows a stop too, and every renew that overtook the stop.
	heard := given.Note == event.Heard
	if heard {
		last.latest = max(last.latest, pl.list.Latest(name))
	}
	if b.holds[given.Hold] == nil {
		read, exact := pl.whenRead(given, t, *at)
		rival, inAppend := b.rival(name, kind), known && last.after == a.After
		// An append is in order, and a caller's time that the clock has only just shown is as good as a stamp.
		// But a wake after a reap can only be a late one.
		justRead := t <= at.Time && at.Time.Sub(t) <= stamp.SameClock && read >= rival.latest
		sure := exact && read >= rival.least || !exact && (inAppend || justRead) && (given.Type != event.Wake || last.last != event.Reap)
		// A caller's time that is not fresh may be a retry's, and really earlier.
		fresh := given.Time == event.Unset || at.Time.Sub(t) <= stamp.FreshWithin
		if to := last.upTo(t, min(s.To, t.Add(s.By)), at.Time, sure); to > t && (heard || last.Precedes(kind)) && (sure || inAppend || fresh && read >= rival.said) {
			*placed, d.Delta = *given, d.Delta+clock.Offset(to-t)
			pl.clocks.Place(placed, d, at, a.Floor, result.least)
			if placed.Time < to { // it is too far ahead, and has been moved down to the present again
				retime.Move(placed, to, true)
			}
			result.Amended = true
		}
		if lifecycle {
			b.noteRead(name, kind, readBy(read, at.Boot))
		}
	}
	if lifecycle {
		b.placed[name] = last.then(kind, retime.Billed(placed), a.After)
	}
}

// whenRead returns when an event's time was read, on the boot-time clock, and whether the journal read it.
func (pl *Placer) whenRead(given *event.Event, t event.Time, at stamp.Reading) (read time.Duration, exact bool) {
	if h := pl.holds.Get(given.Hold); h != nil {
		taken, _ := holds.TimeOf(given.Hold) // the journal made it
		return taken.Sub(h.Offset.At(0)), true
	}
	if given.Hold == "" && given.Time == event.Unset {
		return at.Boot, true
	}
	if read := pl.clocks.UptimeOf(given, &at); read.BootID == pl.bootID {
		return read.Elapsed, true
	}
	return at.BootAt(t), false
}

// upTo returns the time, no later than limit, that an event at t goes up to if it follows the last turn.
// One that is sure to follow it goes up to the last event of any kind.
func (p placedTurn) upTo(t, limit, present event.Time, sure bool) (to event.Time) {
	if !p.Twice { // or else it may belong between the two
		to = p.At
	}
	if t <= present && p.renewed <= limit { // a time that is ahead was read before the step, and a renew may have overtaken it
		to = max(to, p.renewed)
	}
	if sure && p.latest <= limit {
		to = max(to, p.latest)
	}
	if to > limit {
		return event.Unset
	}
	return to
}

func (p placedTurn) then(kind event.Type, at event.Time, after event.Seq) placedTurn {
	next := placedTurn{Turn: p.Then(kind, at, false), last: kind, latest: max(p.latest, at), after: after}
	if kind == event.Renew && next.Live {
		next.renewed = max(p.renewed, at)
	} else if kind == event.Renew {
		next.last = p.last
	}
	return next
}
