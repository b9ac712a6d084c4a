package journal

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/inventory"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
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
	ends           inventory.LateEnds
}

// shiftSpells gives the events of every pending spell their true times. A shift changes no checksum,
// and starts from the time that an event first had, so it can be repeated after a crash.
func (j *Journal) shiftSpells(limits stamp.ShiftLimits, now clock.Now) error {
	if j.uncorrected != nil || j.state.Epoch == 0 {
		return j.uncorrected
	}
	j.Flush()
	after := j.landedThrough(limits.Landed)
	seen, err := stamp.BlindRecords(&j.log, min(after, j.verified.Seq))
	if err != nil {
		return err
	}
	if j.clocks.AdoptStrays(seen, j.Horizon(now)) {
		j.shifting = nil
	}
	if !j.clocks.Pending() {
		return nil
	}
	unread := slices.ContainsFunc(j.log.From(after), func(s *wal.Segment) bool { return s.Refusal() != nil }) // it may hide any spell's events
	needed, err := j.clocks.ChooseShifts(stamp.Uses{Records: seen, LastEnd: j.sandboxes.LastEnd, Unread: unread}, limits, j.floor, now)
	if err != nil {
		return err
	}
	if needed {
		if j.failed != nil {
			j.clocks.KeepShifts()
			return j.failed // the next start may find records that this one cannot see, and needs their spell
		}
		if err := j.noteUnshifted(runs.Between(min(j.verified.Seq, after), after)); err != nil {
			return err
		}
		// With no room, a restart chooses the shifts again for what has not landed.
		if err := j.withRoom(j.clocks.Save); err != nil && !disk.IsFull(err) {
			return err
		}
		if err := j.shiftSegments(after, limits.Least, now); err != nil {
			return err
		}
		if err := j.writeUnwritten(); err != nil {
			return err
		}
		j.sandboxes.NoteShifted(&j.shifting.sandboxes, j.Horizon(now))
		j.sandboxes.EndOutlived(&j.shifting.ends)
	}
	return j.finishSpells(needed, now)
}

func (j *Journal) noteUnshifted(landed runs.Ranges) error {
	state := j.state
	if len(landed.Without(state.Enrolment.Unshifted)) == 0 {
		return nil
	}
	state.Enrolment.Unshifted = state.Enrolment.Unshifted.With(landed)
	return j.setState(state)
}

// isUnshifted reports whether a shift has passed over a record that an unchecked clock dated.
func (j *Journal) isUnshifted(r *wal.Record) bool {
	return r.Blind() && j.state.Enrolment.Unshifted.Has(r.First)
}

// Shifted is the last event that has its true time, after Settle has found the disk too full for the rest.
// Landing those makes room.
func (j *Journal) Shifted(now clock.Now) event.Seq {
	if g := j.shifting; g != nil && g.epoch == j.state.Epoch && j.uncorrected == nil && !j.ReadClocks(now).Unchecked {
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

// shiftSegments takes one step through the events after seq, oldest first.
func (j *Journal) shiftSegments(after event.Seq, least event.Time, now clock.Now) error {
	g := j.shifting
	if g == nil || g.epoch != j.state.Epoch || after < g.after {
		ends, err := j.sandboxes.NewLateEnds(after)
		if err != nil {
			return err
		}
		g = &shifting{epoch: j.state.Epoch, after: after, through: after, saved: j.Saved().Seq, ends: ends}
		j.shifting = g
	}
	left := int64(shiftStep+len(j.log.From(g.saved))) * wal.SegmentBytes
	g.saved = j.Saved().Seq
	note := func(_ place, _ *wal.Record, c *event.Columns) error {
		g.sandboxes.Note(c, running.Source{})
		for _, e := range c.All() {
			g.ends.Note(e)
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
		if err := j.history.Replay(j.history.At(max(after, g.through)), j.history.At(s.End().Seq), func(wal.Record) bool { return true }, note); err != nil {
			return err
		}
		g.through = s.End().Seq
		g.ends.Keep()
	}
	return nil
}

func (j *Journal) shiftSegment(s *wal.Segment, after event.Seq, least event.Time, now clock.Now) error {
	records, err := j.log.RecordsToRewrite(s, j.awaited(), now.Boot)
	g := j.shifting
	g.ends.Begin()
	changes := func(r wal.Record) bool {
		p, by := j.clocks.Shifting(&r)
		own, _ := j.clocks.ClockOf(r.BlindFrom)
		renamed := own != nil && j.Level() >= level.Tracked && j.clocks.Boots.IsGuessed(own.BootID)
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
		spell, by := j.clocks.Shifting(r)
		for i, e := range c.All() {
			seq, was, o := r.First+event.Seq(i), e.Moved(), r.Origin
			if seq == after+1 {
				p.Flush() // what keeps a wrong stamp keeps its time of saving, by which it can be found
			}
			if seq > after {
				billed := retime.Billed(e)
				least := max(least, min(j.floor, e.Time)) // no bound has passed the event
				if spell != nil {
					o.SavedAt = spell.Apply(r, e, by, least, j.opt.MaxSkew)
				}
				if spell != nil && j.marksGuesses(spell) {
					spell.MarkGuessed(e)
				}
				if by.Undated {
					g.ends.Redate(e, least)
				}
				j.clocks.RenameBoot(e, billed, spell, by)
				g.ends.Note(e)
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

// finishSpells lets the events ship. It keeps the spells that a hold's token may yet name.
func (j *Journal) finishSpells(shifts bool, now clock.Now) error {
	listed := j.sandboxes.FinishShift() // or else the next start has to shift the ends in the file
	undo := j.clocks.Finish(j.Time(now), listed, j.failed != nil)
	if j.failed == nil {
		// With no shift made, a full disk must not keep the events from landing, which is what frees it.
		if err := j.withRoom(j.clocks.Save); err != nil && (shifts || !disk.IsFull(err)) {
			undo()
			return err
		}
	}
	j.shifting = nil
	return nil
}

// Two copies do not always share one guess, as when the cell has dropped it. So at level 2 each untracked event
// that a guess has moved says so, and billing lists its sandbox.

// marksGuesses reports whether the events that a spell moves are marked.
func (j *Journal) marksGuesses(s *stamp.Spell) bool {
	return j.Level() >= level.Tracked && j.clocks.IsEstimate(s)
}

// settledAfter is the events after seq, but for those that the disk has had no room to shift. Their times are wrong, and a shift
// puts none before what a recovered cell had sealed, so a plan must not take them for events of those windows.
func (j *Journal) settledAfter(seq event.Seq) (runs.Ranges, error) {
	var unshifted runs.Ranges
	if g := j.shifting; g != nil && g.epoch == j.state.Epoch {
		for _, s := range j.log.From(g.through) {
			records, err := j.log.Records(s, g.through)
			if err != nil {
				return nil, err
			}
			for i := range records {
				if p, _ := j.clocks.ClockOf(records[i].BlindFrom); p != nil && p.Shift != nil && *p.Shift != 0 {
					unshifted.Add(max(records[i].First-1, g.through), records[i].Last())
				}
			}
		}
	}
	return runs.Between(seq, runs.End).Without(unshifted), nil
}

// SeekPrecedents returns the reading that should come before Settle, or nil.
func (j *Journal) SeekPrecedents(landed []stamp.Stretch) (*stamp.Precedents, error) {
	return j.clocks.SeekPrecedents(&j.log, j.verified.Seq, landed)
}
