package journal

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A hold or an uptime names the clock that gave a caller's time. A bare time does not, so place.go picks the likeliest
// clock. This file has the one rule that keeps a wrong pick from passing in silence:
//
//	If any clock that can have given the time would put the event elsewhere, the event is marked as guessed.
//
// The rule does not depend on how the pick was made, and moves nothing. An append applies the rule. But the journal may
// learn only later that a clock was wrong, or that another journal ran in its place. So a record says whether such
// news could matter to its events, and Read applies the rule to those events again. No checksum covers the mark, so that
// needs no write, and works on a full disk.

// bareTime is a caller's time that names no clock, and what the journal made of it.
type bareTime struct {
	given, billed event.Time
	saved         event.Time // the true time of the append, or a later time
	prompt        bool       // the wall clock showed about the given time at the append
	corrected     bool       // the journal has moved the time for a fault of a clock
}

// isNudged reports whether a correction has moved the time by no more than the skew. Right clocks differ by that much,
// so nothing can show that the time was wrong. That holds whether or not the journal knows the time.
func (t *bareTime) isNudged(skew time.Duration) bool {
	return t.corrected && t.billed != t.given && t.billed.Sub(t.given).Abs() <= skew
}

// suspectsAClock reports whether any clock of the host is known to have been wrong, or is not on its record.
// If not, every bare time is true.
func (j *Journal) suspectsAClock() bool {
	wrong := func(w wall) bool { return !w.Offset.Within(j.opt.MaxSkew, w.Kept) }
	return j.unseenUntil() != event.Unset || len(j.spells.Undated) > 0 || slices.ContainsFunc(j.spells.Walls, wrong)
}

// isUnsure is the rule. Any time can have come from another machine's right clock, or from a clock of the host that showed it.
// A time that is not prompt can also have been worked out from a reading, or come from a clock that this journal did not watch.
func (j *Journal) isUnsure(t bareTime) bool {
	skew, oldest := j.opt.MaxSkew, t.billed.Add(-j.opt.maxLate())
	disagrees := func(correction clock.Offset) bool {
		happened := t.given + event.Time(correction)
		// No event happens after its append. But an event can be billed up to a skew after its append, and that counts.
		billedEarly, billedLate := min(happened, t.saved).Sub(t.billed), t.billed.Sub(happened)
		return happened >= oldest && max(billedEarly, billedLate) > skew
	}
	mayBeTrue := t.given <= t.saved.Add(skew)
	if t.isNudged(skew) || mayBeTrue && disagrees(0) {
		return true
	}
	reach := skew
	if !t.prompt {
		if j.mayBeOfUnseenClock(t) || j.spells.mayBeOfUndatedClock(t.given, oldest) {
			return true
		}
		reach = lateWithin
	}
	all := j.spells.Walls
	for i := range all {
		w, after := &all[i], reach
		if i+1 < len(all) && all[i+1].BootID != w.BootID { // the machine can have outlived the journal's process
			after = lateWithin
		}
		begun := w.Kept.At(w.From) <= t.saved.Add(skew)
		if !begun || t.given < w.Offset.At(w.From-reach) || t.given > w.Offset.At(w.To+after) {
			continue
		}
		if disagrees(w.Kept - w.Offset) {
			return true
		}
	}
	return slices.ContainsFunc(j.recalled.Clocks, func(c foreignClock) bool {
		return c.First.Add(-lateWithin) <= t.given && t.given <= c.Last.Add(lateWithin) && disagrees(c.Shift)
	})
}

// unseenUntil is when the journal last found that its record of the host's clocks has a gap, or Unset. Either another
// journal watched the clock, or the record was damaged.
func (j *Journal) unseenUntil() event.Time { return max(j.recalled.OtherFound, j.spells.LostUntil) }

// mayBeOfUnseenClock reports whether a time that is not prompt can have been read from a clock of which the journal has
// no record. That clock can have shown anything.
func (j *Journal) mayBeOfUnseenClock(t bareTime) bool {
	if all := j.spells.Walls; len(all) > 0 && all[0].From > 0 && t.billed < all[0].Kept.At(all[0].From+j.opt.maxLate()) {
		return true // later clocks have displaced the first of that boot
	}
	found := j.unseenUntil()
	if found == event.Unset || t.billed > found.Add(j.opt.maxLate()) {
		return false
	}
	return t.given <= found.Add(lateWithin) || t.given > t.billed.Add(j.opt.MaxSkew)
}

// mayBeOfUndatedClock reports whether a time can have been read, no earlier than oldest, in a boot that nothing dates.
// A clock that was right or slow showed only times from before the next boot was seen.
func (s *spells) mayBeOfUndatedClock(t, oldest event.Time) bool {
	if len(s.Undated) == 0 || len(s.Walls) == 0 {
		return false
	}
	ended := s.Walls[0].Kept.At(s.Walls[0].Seen)
	return ended >= oldest && slices.ContainsFunc(s.Undated, func(w wall) bool {
		until := ended
		if last := w.Offset.At(w.To); last > ended.Add(s.maxSkew) {
			until = last.Add(lateWithin)
		}
		return w.Offset.At(w.From-lateWithin) <= t && t <= until
	})
}

// needsMark applies the rule to an event that an append has placed. A time that rests on an estimate is marked too.
func (j *Journal) needsMark(placed *event.Event, d *dating, at *reading) bool {
	switch {
	case j.Level() < level.Tracked:
		return false
	case d.estimated, d.bare && j.isAheadOnlyOfWall(d.given, at):
		return true
	case !d.bare || d.Delta == 0 && !j.suspectsAClock():
		return false
	}
	t := bareTime{given: d.given, billed: retime.Billed(placed), saved: at.time, corrected: d.Delta != d.deferred, prompt: j.isPrompt(d, at)}
	if at.unchecked || d.unchecked() { // Read applies the rest of the rule
		return t.isNudged(j.opt.MaxSkew)
	}
	return j.isUnsure(t)
}

// isAheadOnlyOfWall reports whether a time that is about right counts as a future one, because the wall clock is nearly
// a skew behind the checked time. The append moves such a time back.
func (j *Journal) isAheadOnlyOfWall(t event.Time, at *reading) bool {
	return !at.unchecked && t > at.time.Add(j.opt.MaxSkew) && t <= j.basis.offset().At(at.boot).Add(j.opt.MaxSkew/2)
}

func (j *Journal) isPrompt(d *dating, at *reading) bool {
	return d.given.Sub(at.wall).Abs() <= j.opt.MaxSkew
}

// markIfUnsure marks an event that is about to be saved. It returns the flag that the event's record needs if Read may have
// to judge the event again.
func (j *Journal) markIfUnsure(placed *event.Event, d *dating, at *reading) wal.Flags {
	if !d.bare && !d.estimated {
		return 0
	}
	switch needed := j.needsMark(placed, d, at); {
	case needed && j.state.Level.Used >= level.Tracked:
		placed.Guessed = true
	case !j.isPrompt(d, at):
		return wal.FlagRemoteTimes
	case needed || at.unchecked || d.unchecked():
		return wal.FlagPromptTimes
	}
	return 0
}

// unjudgedRun is the events that one record with such a flag gives to a batch.
type unjudgedRun struct {
	wal.Origin
	first, last int // indexes in the batch
	// unshifted says that the events kept a wrong clock's times, because a copy had landed them. A recovered cell
	// has lost that copy's corrections.
	unshifted bool
}

// markUnjudged returns a batch's block with the marks that the journal now knows its events to need.
func (j *Journal) markUnjudged(stored []byte, runs []unjudgedRun) ([]byte, error) {
	if len(runs) == 0 || j.Level() < level.Tracked {
		return stored, nil
	}
	w := wal.GetBuffer()
	defer w.Release()
	if err := block.Decode(stored, &w.Decoded); err != nil {
		return nil, err
	}
	var moves []event.Move
	for i, e := range w.Decoded.All() {
		if len(runs) > 0 && i > runs[0].last {
			runs = runs[1:]
		}
		if len(runs) > 0 && i >= runs[0].first && !e.Guessed {
			e.Guessed = runs[0].unshifted || j.isUnsure(j.bareTimeOf(e, runs[0].Origin))
		}
		moves = e.AppendMove(moves, i)
	}
	w.Decoded.Moves = moves
	return block.Append(nil, &w.Decoded), nil
}

func (j *Journal) bareTimeOf(e *event.Event, o wal.Origin) bareTime {
	t := bareTime{given: e.FirstTime(), billed: retime.Billed(e), saved: o.SavedAt, prompt: o.Flags&wal.FlagRemoteTimes == 0}
	t.corrected = e.ClockFault || e.Moved() && e.ReportedTime != t.given // an event that was then lifted has three times
	if o.BlindFrom != event.Unset {                                      // SavedAt may be a reading of the caller's clock, and so be too early
		t.saved = max(t.saved, j.spells.Walls.lastChecked())
	}
	return t
}
