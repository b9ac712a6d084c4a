package stamp

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// ShiftLimits are what the store has made final.
type ShiftLimits struct {
	Least event.Time // no event goes to before it
	// If the journal has this position, a copy has landed the events up to it, perhaps at other times.
	// They keep their stamps, so that Unsure can find them after a recovery.
	Landed wal.Position
	// Guesses are those that the cell has heard. With MustBeHeard, Settle returns any others as Unheard.
	Guesses     []Guess
	MustBeHeard bool
}

// Uses says where the readings of the spells' clocks have been saved.
type Uses struct {
	Records map[event.Time]extent             // as BlindRecords gives them
	LastEnd func(spell event.Time) event.Time // the latest end of a sandbox that a spell has dated
	Unread  bool                              // some records cannot be read
}

// ChooseShifts gives every pending spell its shift, once the time is known, and corrects the walls and the holds.
// It reports whether any saved time has to change.
func (s *Clocks) ChooseShifts(used Uses, limits ShiftLimits, floor event.Time, now clock.Now) (needed bool, err error) {
	seen := used.Records
	callers := map[string][]clock.Offset{}
	for _, a := range s.Aliases {
		seen[a.Via] = extent{savedAt: max(seen[a.Via].savedAt, seen[a.Name].savedAt)}
		if p := s.Named(a.Via); p != nil && a.Doubt == ReadThere && !a.Undated && seen[a.Name].savedAt != event.Unset {
			callers[p.BootID] = append(callers[p.BootID], p.Offset-a.Delta)
		}
	}
	chooser := shiftChooser{
		bootID: s.bootID, maxSkew: s.maxSkew, boot: now.Boot,
		present: s.keeper.Time(now), basis: s.keeper.Basis.offset(), least: max(limits.Least, floor),
		walls: s.Walls, callers: callers,
	}
	lastUse := func(from event.Time) event.Time { return max(seen[from].savedAt, used.LastEnd(from)) }
	s.followGuesses(limits.Guesses)
	if unheard := chooser.unheard(s.List, lastUse); limits.MustBeHeard && len(unheard) > 0 {
		return false, unheard
	}
	unshifted := s.unshifted()
	chooser.choose(s.List, lastUse)
	s.noteGuesses(unshifted)
	needed = slices.ContainsFunc(s.List, func(p Spell) bool { return !p.Done && *p.Shift != 0 && (used.Unread || lastUse(p.From) != event.Unset) })
	s.checkWalls(clock.OffsetOf(chooser.present, now.Boot))
	s.shiftHolds(chooser.present, floor)
	return needed, nil
}

// extent is when the first and the latest of a spell's records were saved, by its clock. Their events' times
// may be a caller's, or the floor.
type extent struct{ first, savedAt event.Time }

// BlindRecords describes the records after seq, by their spells.
func BlindRecords(l *wal.Log, seq event.Seq) (map[event.Time]extent, error) {
	seen := map[event.Time]extent{}
	for _, s := range l.From(seq) {
		records, err := l.Records(s, seq)
		if err != nil {
			return nil, err
		}
		for i := range records {
			if r := &records[i]; r.Blind() && r.BlindFrom < undatedName {
				e := seen[r.BlindFrom]
				seen[r.BlindFrom] = extent{cmp.Or(e.first, r.SavedAt), max(e.savedAt, r.SavedAt)}
			}
		}
	}
	return seen, nil
}

// Stray reports whether AdoptStrays made the spell.
func (s *Spell) Stray() bool { return s.Offset == 0 }

func (s *Spell) sharesBoot(other *Spell) bool { return s.BootID == other.BootID && s.BootID != "" }

// Apply gives an event of one of the spell's records its true time, and returns that of its saving.
func (s *Spell) Apply(r *wal.Record, e *event.Event, by CallerClock, least event.Time, skew time.Duration) event.Time {
	if s.Exact || by.Via != r.BlindFrom {
		return s.shiftEvent(e, by, least, skew)
	}
	s.shiftByGuess(e, least, skew)
	return s.shiftSaving(r.SavedAt, skew)
}

// shiftEvent places an event by the time that it first had, and the clock that gave that. It returns
// the true time of the spell that is nearest to it.
func (s *Spell) shiftEvent(e *event.Event, by CallerClock, least event.Time, skew time.Duration) event.Time {
	retime.Unlift(e)
	first, start, end := e.FirstTime(), event.Time(s.Start)+event.Time(*s.Shift), event.Time(s.End)+event.Time(*s.Shift)
	to := first + event.Time(by.Delta+*s.Shift)
	// A time that was ahead even of a fast clock is no true time, however long the spell went on.
	ahead := by.Doubt != ReadThere && *s.Shift < 0 && e.Time < first
	// Another clock than the spell's keeps its readings if it was nearly right, as in checkWalls.
	nearlyRight := by.Doubt == ReadThere && !by.Delta.Within(skew, 0) && to.Sub(first).Abs() <= skew && first >= by.Least && first <= end.Add(skew)
	switch {
	case clock.Offset(to).Within(SameClock, clock.Offset(first)), nearlyRight,
		by.Doubt == ReadElsewhere && !ahead && first <= end.Add(skew),
		by.Doubt == ReadNear && !ahead && first <= end.Add(skew) && first >= start.Add(-LateWithin):
		to, e.ClockFault = first, false
		retime.Move(e, max(first, least), false)
	default:
		if by.Doubt == ReadElsewhere || to > end { // a caller's time was too far ahead
			if to = end; *s.Shift < 0 && e.Time >= start { // where its append put it is already too late
				to = min(end, e.Time)
			}
		}
		if ahead && e.ClockFault { // as after an earlier try
			to = min(to, e.Time)
		} else if ahead { // its append put it at the clock's reading
			to = min(to, e.Time+event.Time(*s.Shift))
		}
		to = max(to, by.Least, 1)
		retime.Move(e, to, true)
		e.ClockFault = e.Moved() // even if the floor had already put it there
		retime.TryLift(e, least)
	}
	return max(min(to, end), start, 1)
}

// shiftByGuess is shiftEvent for a record that does not say which clock gave its times: one of an
// earlier release, or whose spell is lost.
func (s *Spell) shiftByGuess(e *event.Event, least event.Time, skew time.Duration) {
	retime.Unlift(e)
	first, shift := e.FirstTime(), event.Time(*s.Shift)
	switch {
	case s.gave(first, skew):
		first = min(first, event.Time(s.End)) // a caller's time may have been too far ahead
		retime.Move(e, first+shift, true)
		e.ClockFault = e.Moved() // even if the floor had already put it there
	case s.Stray() && e.ClockFault: // an earlier shift, to a time that proved wrong, put it in the future
		if s.gave(e.Time, skew) {
			retime.Move(e, min(e.Time, event.Time(s.End))+shift, true)
		}
	case s.gave(first-shift, skew): // its caller had the right time from elsewhere
		e.ClockFault = false
		retime.Move(e, max(first, least), false)
	default:
		retime.Move(e, min(e.Time, max(event.Time(s.End)+shift, least)), true)
	}
	retime.TryLift(e, least)
}

// shiftSaving shifts a record's time of saving, unless an earlier try has.
func (s *Spell) shiftSaving(savedAt event.Time, skew time.Duration) event.Time {
	if s.gave(savedAt, skew) {
		return max(savedAt+event.Time(*s.Shift), 1)
	}
	return savedAt
}

// KeepShifts has the next look save the chosen shifts with the walls. It is for a journal that has stopped writing.
func (s *Clocks) KeepShifts() { s.newWalls = true }

// Finish marks every spell as done, once its events have been shifted. It forgets those that had no shift and, with
// forgetOld, those that no hold can name any more. The caller must then Save or undo, unless the journal has stopped.
func (s *Clocks) Finish(present event.Time, forgetOld, stopped bool) (undo func()) {
	list, aliases := s.List, s.Aliases
	s.List = slices.DeleteFunc(slices.Clone(list), func(p Spell) bool {
		return *p.Shift == 0 || forgetOld && !p.endedWithin(s.maxLate, present)
	})
	s.Aliases = nil
	for i := range s.List {
		s.List[i].Done = true
	}
	if stopped {
		// The next start may find records that this one cannot see, and needs their spell. So only the walls are saved.
		s.unsaved, s.newWalls = false, true
	}
	return func() { s.List, s.Aliases = list, aliases }
}
