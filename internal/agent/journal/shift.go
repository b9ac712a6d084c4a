package journal

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// shiftStep is how many full segments one call of Settle gains on the appends, which wait meanwhile, as does a watchdog.
const shiftStep = 4

// ErrShifting means that Settle has shifted a part of the events.
var ErrShifting = errors.New("events are being shifted to their true times")

// shifting is the progress of a shift. A restart begins it again.
type shifting struct {
	epoch          event.Epoch
	after, through event.Seq // the events between these have their true times
	saved          event.Seq // at the last step
	sandboxes      running.Table
	ends           lateEnds
}

// ShiftLimits are what the store has made final.
type ShiftLimits struct {
	Least event.Time // no event goes to before it
	// If the journal has this position, a copy has landed the events up to it, perhaps at other times.
	// They keep their stamps, so that Unsure can find them after a recovery.
	Landed Position
	// Guesses are those that the cell has heard. With MustBeHeard, Settle returns any others as Unheard.
	Guesses     []Guess
	MustBeHeard bool
}

// shiftSpells gives the events of every pending spell their true times. A shift changes no checksum,
// and starts from the time that an event first had, so it can be repeated after a crash.
func (j *Journal) shiftSpells(limits ShiftLimits, now clock.Now) error {
	if j.uncorrected != nil || j.state.Epoch == 0 {
		return j.uncorrected
	}
	j.Flush()
	after := j.landedThrough(limits.Landed)
	seen, err := blindRecords(&j.log, min(after, j.verified.Seq))
	if err != nil {
		return err
	}
	if j.spells.adoptStrays(seen, j.Horizon(now)) {
		j.spells.progress = nil
	}
	if !j.spells.pending() {
		return nil
	}
	callers := map[string][]clock.Offset{}
	for _, a := range j.spells.Aliases {
		seen[a.Via] = extent{savedAt: max(seen[a.Via].savedAt, seen[a.Name].savedAt)}
		if p := j.spells.named(a.Via); p != nil && a.Doubt == readThere && !a.Undated && seen[a.Name].savedAt != event.Unset {
			callers[p.BootID] = append(callers[p.BootID], p.Offset-a.Delta)
		}
	}
	chooser := shiftChooser{
		bootID: j.opt.BootID, maxSkew: j.opt.MaxSkew, boot: now.Boot,
		present: j.Time(now), basis: j.basis.offset(), least: max(limits.Least, j.floor),
		walls: j.spells.Walls, callers: callers,
	}
	lastUse := func(from event.Time) event.Time { return max(seen[from].savedAt, j.sandboxes.LastEnd(from)) }
	j.spells.followGuesses(limits.Guesses)
	if unheard := chooser.unheard(j.spells.List, lastUse); limits.MustBeHeard && len(unheard) > 0 {
		return unheard
	}
	unshifted := j.spells.unshifted()
	chooser.choose(j.spells.List, lastUse)
	j.spells.noteGuesses(unshifted)
	unread := slices.ContainsFunc(j.log.From(after), func(s *wal.Segment) bool { return s.Refusal() != nil }) // it may hide any spell's events
	needed := slices.ContainsFunc(j.spells.List, func(s spell) bool { return !s.Done && *s.Shift != 0 && (unread || lastUse(s.From) != event.Unset) })
	j.spells.checkWalls(clock.OffsetOf(chooser.present, now.Boot))
	j.shiftHolds(chooser.present)
	if needed {
		if j.failed != nil {
			j.spells.newWalls = true // with the shifts
			return j.failed          // the next start may find records that this one cannot see, and needs their spell
		}
		if err := j.noteUnshifted(runs.Between(min(j.verified.Seq, after), after)); err != nil {
			return err
		}
		if err := j.useLevelForMarks(); err != nil {
			return err
		}
		// With no room, a restart chooses the shifts again for what has not landed.
		if err := j.withRoom(j.spells.save); err != nil && !disk.IsFull(err) {
			return err
		}
		if err := j.shiftSegments(after, limits.Least, now); err != nil {
			return err
		}
		if err := j.writeUnwritten(); err != nil {
			return err
		}
		j.sandboxes.noteShifted(&j.spells.progress.sandboxes, j.Horizon(now))
		j.sandboxes.endOutlived(&j.spells.progress.ends)
	}
	return j.finishSpells(needed, now)
}

func (j *Journal) noteUnshifted(landed runs.Ranges) error {
	state := j.state
	if len(landed.Without(state.Enrolment.Unshifted)) == 0 {
		return nil
	}
	state.Enrolment.Unshifted = state.Enrolment.Unshifted.With(landed)
	if j.Level() >= level.Tracked { // a new epoch marks those events as it carries them
		state.Level = state.Level.Use(level.Tracked)
	}
	return j.setState(state)
}

// isUnshifted reports whether a shift has passed over a record that an unchecked clock dated.
func (j *Journal) isUnshifted(r *wal.Record) bool {
	return r.Blind() && j.state.Enrolment.Unshifted.Has(r.First)
}

// Shifted is the last event that has its true time, after Settle has found the disk too full for the rest.
// Landing those makes room.
func (j *Journal) Shifted(now clock.Now) event.Seq {
	if g := j.spells.progress; g != nil && g.epoch == j.state.Epoch && j.uncorrected == nil && !j.read(now).unchecked {
		return g.through
	}
	return 0
}

// landedThrough is the last event that will not be sent. A recovered cell has fewer than were verified.
func (j *Journal) landedThrough(landed Position) event.Seq {
	if landed.Seq > j.verified.Seq && landed.Seq <= j.Saved().Seq {
		if probe, err := j.Probe(landed.Seq); err == nil && probe.Known && probe.Sum == landed.Sum {
			return landed.Seq
		}
	}
	return min(j.verified.Seq, landed.Seq)
}

// extent is when the first and the latest of a spell's records were saved, by its clock. Their events' times
// may be a caller's, or the floor.
type extent struct{ first, savedAt event.Time }

// blindRecords describes the records after seq, by their spells.
func blindRecords(l *wal.Log, seq event.Seq) (map[event.Time]extent, error) {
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

// stray reports whether adoptStrays made the spell.
func (s *spell) stray() bool { return s.Offset == 0 }

func (s *spell) sharesBoot(other *spell) bool { return s.BootID == other.BootID && s.BootID != "" }

// shiftSegments takes one step through the events after seq, oldest first.
func (j *Journal) shiftSegments(after event.Seq, least event.Time, now clock.Now) error {
	g := j.spells.progress
	if g == nil || g.epoch != j.state.Epoch || after < g.after {
		ends, err := j.newLateEnds(after)
		if err != nil {
			return err
		}
		g = &shifting{epoch: j.state.Epoch, after: after, through: after, saved: j.Saved().Seq, ends: ends}
		j.spells.progress = g
	}
	left := int64(shiftStep+len(j.log.From(g.saved))) * wal.SegmentBytes
	g.saved = j.Saved().Seq
	note := func(_ place, _ *wal.Record, c *event.Columns) error {
		g.sandboxes.Note(c, running.Source{})
		for _, e := range c.All() {
			g.ends.note(e)
		}
		return nil
	}
	for _, s := range slices.Clone(j.log.From(max(after, g.through))) {
		if left <= 0 {
			return ErrShifting
		}
		left -= max(s.Bytes(), int64(s.Events())*wal.SegmentBytes/wal.SegmentEvents)
		if err := j.shiftSegment(s, after, least, now); err != nil {
			return err
		}
		if err := j.history.replay(j.history.at(max(after, g.through)), j.history.at(s.End().Seq), func(wal.Record) bool { return true }, note); err != nil {
			return err
		}
		g.through = s.End().Seq
		g.ends.keep()
	}
	return nil
}

func (j *Journal) shiftSegment(s *wal.Segment, after event.Seq, least event.Time, now clock.Now) error {
	records, err := j.log.RecordsToRewrite(s, now.Boot)
	g := j.spells.progress
	clear(g.ends.fresh)
	changes := func(r wal.Record) bool {
		p, by := j.spells.shifting(&r)
		own, _ := j.spells.clockOf(r.BlindFrom)
		renamed := own != nil && j.state.Level.Used >= level.Tracked && j.spells.Boots.IsGuessed(own.BootID)
		return p != nil || by.Undated || renamed
	}
	if err != nil || !slices.ContainsFunc(records, changes) {
		return err
	}
	if s == j.log.Active() {
		if err := j.rotate(); err != nil {
			return err
		}
	}
	p := j.log.NewPacker(s.Epoch(), s.Start())
	defer p.Release()
	moved := uint64(0)
	err = j.log.Walk(s, records, 0, func(r *wal.Record, c *event.Columns) error {
		if c == nil {
			p.Skip(r)
			return nil
		}
		spell, by := j.spells.shifting(r)
		for i, e := range c.All() {
			seq, was, o := r.First+event.Seq(i), e.Moved(), r.Origin
			if seq == after+1 {
				p.Flush() // what keeps a wrong stamp keeps its time of saving, by which it can be found
			}
			if seq > after {
				billed := retime.Billed(e)
				least := max(least, min(j.floor, e.Time)) // no bound has passed the event
				if spell != nil {
					o.SavedAt = spell.shift(r, e, by, least, j.opt.MaxSkew)
				}
				if spell != nil && j.marksGuesses(spell) {
					spell.markGuessed(e)
				}
				if by.Undated {
					g.ends.redate(e, least)
				}
				j.spells.renameBoot(e, billed, spell, by)
				g.ends.note(e)
			}
			if e.Moved() && !was {
				moved++
			}
			p.AddEvent(o, e)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := j.replaceSegment(s, p); err != nil {
		return err
	}
	j.counts.Moved += moved
	return nil
}

// shift gives an event of one of the spell's records its true time, and returns that of its saving.
func (s *spell) shift(r *wal.Record, e *event.Event, by callerClock, least event.Time, skew time.Duration) event.Time {
	if s.Exact || by.Via != r.BlindFrom {
		return s.shiftEvent(e, by, least, skew)
	}
	s.shiftByGuess(e, least, skew)
	return s.shiftSaving(r.SavedAt, skew)
}

// shiftEvent places an event by the time that it first had, and the clock that gave that. It returns
// the true time of the spell that is nearest to it.
func (s *spell) shiftEvent(e *event.Event, by callerClock, least event.Time, skew time.Duration) event.Time {
	retime.Unlift(e)
	first, start, end := e.FirstTime(), event.Time(s.Start)+event.Time(*s.Shift), event.Time(s.End)+event.Time(*s.Shift)
	to := first + event.Time(by.Delta+*s.Shift)
	// A time that was ahead even of a fast clock is no true time, however long the spell went on.
	ahead := by.Doubt != readThere && *s.Shift < 0 && e.Time < first
	// Another clock than the spell's keeps its readings if it was nearly right, as in checkWalls.
	nearlyRight := by.Doubt == readThere && !by.Delta.Within(skew, 0) && to.Sub(first).Abs() <= skew && first >= by.Least && first <= end.Add(skew)
	switch {
	case clock.Offset(to).Within(sameClock, clock.Offset(first)), nearlyRight,
		by.Doubt == readElsewhere && !ahead && first <= end.Add(skew),
		by.Doubt == readNear && !ahead && first <= end.Add(skew) && first >= start.Add(-lateWithin):
		to, e.ClockFault = first, false
		retime.Move(e, max(first, least), false)
	default:
		if by.Doubt == readElsewhere || to > end { // a caller's time was too far ahead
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
func (s *spell) shiftByGuess(e *event.Event, least event.Time, skew time.Duration) {
	retime.Unlift(e)
	first, shift := e.FirstTime(), event.Time(*s.Shift)
	switch {
	case s.gave(first, skew):
		first = min(first, event.Time(s.End)) // a caller's time may have been too far ahead
		retime.Move(e, first+shift, true)
		e.ClockFault = e.Moved() // even if the floor had already put it there
	case s.stray() && e.ClockFault: // an earlier shift, to a time that proved wrong, put it in the future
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
func (s *spell) shiftSaving(savedAt event.Time, skew time.Duration) event.Time {
	if s.gave(savedAt, skew) {
		return max(savedAt+event.Time(*s.Shift), 1)
	}
	return savedAt
}

// finishSpells lets the events ship. It keeps the spells that a hold's token may yet name.
func (j *Journal) finishSpells(shifts bool, now clock.Now) error {
	j.sandboxes.redateDeaths()
	for _, s := range j.spells.List {
		if s.BootID == j.opt.BootID {
			j.sandboxes.noteOffset(s.Offset + *s.Shift)
		}
	}
	if j.sandboxes.Down() != (moment{}) { // without the spells, a start could not tell all that is from before the reboot
		_ = j.sandboxes.save(j.history.end()) // Trim tries again
	}
	before, aliases, present := j.spells.List, j.spells.Aliases, j.read(now)
	listed := j.sandboxes.filed != place{} // or else the next start has to shift the ends in the file
	j.spells.List = slices.DeleteFunc(slices.Clone(before), func(s spell) bool {
		return *s.Shift == 0 || listed && !s.endedWithin(j.opt.maxLate(), present.time)
	})
	j.spells.Aliases = nil
	for i := range j.spells.List {
		j.spells.List[i].Done = true
	}
	// With no shift made, a full disk must not keep the events from landing, which is what frees it.
	if j.failed != nil {
		// The next start may find records that this one cannot see, and needs their spell. So only the walls are saved.
		j.spells.unsaved, j.spells.newWalls = false, true
	} else if err := j.withRoom(j.spells.save); err != nil && (shifts || !disk.IsFull(err)) {
		j.spells.List, j.spells.Aliases = before, aliases
		return err
	}
	j.spells.progress = nil
	return nil
}
