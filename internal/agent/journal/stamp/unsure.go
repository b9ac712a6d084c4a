package stamp

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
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

// SuspectsAClock reports whether any clock of the host is known to have been wrong, or is not on its record.
// If not, every bare time is true.
func (s *Clocks) SuspectsAClock() bool {
	wrong := func(w wall) bool { return !w.Offset.Within(s.maxSkew, w.Kept) }
	return s.unseenUntil() != event.Unset || len(s.Undated) > 0 || slices.ContainsFunc(s.Walls, wrong)
}

// isUnsure is the rule. Any time can have come from another machine's right clock, or from a clock of the host that showed it.
// A time that is not prompt can also have been worked out from a reading, or come from a clock that this journal did not watch.
func (s *Clocks) isUnsure(t bareTime) bool {
	skew, oldest := s.maxSkew, t.billed.Add(-s.maxLate)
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
		if s.mayBeOfUnseenClock(t) || s.mayBeOfUndatedClock(t.given, oldest) {
			return true
		}
		reach = LateWithin
	}
	all := s.Walls
	for i := range all {
		w, after := &all[i], reach
		if i+1 < len(all) && all[i+1].BootID != w.BootID { // the machine can have outlived the journal's process
			after = LateWithin
		}
		begun := w.Kept.At(w.From) <= t.saved.Add(skew)
		if !begun || t.given < w.Offset.At(w.From-reach) || t.given > w.Offset.At(w.To+after) {
			continue
		}
		if disagrees(w.Kept - w.Offset) {
			return true
		}
	}
	return slices.ContainsFunc(s.foreign.Clocks, func(c foreignClock) bool {
		return c.First.Add(-LateWithin) <= t.given && t.given <= c.Last.Add(LateWithin) && disagrees(c.Shift)
	})
}

// unseenUntil is when the journal last found that its record of the host's clocks has a gap, or Unset. Either another
// journal watched the clock, or the record was damaged.
func (s *Clocks) unseenUntil() event.Time { return max(s.foreign.OtherFound, s.LostUntil) }

// mayBeOfUnseenClock reports whether a time that is not prompt can have been read from a clock of which the journal has
// no record. That clock can have shown anything.
func (s *Clocks) mayBeOfUnseenClock(t bareTime) bool {
	if all := s.Walls; len(all) > 0 && all[0].From > 0 && t.billed < all[0].Kept.At(all[0].From+s.maxLate) {
		return true // later clocks have displaced the first of that boot
	}
	found := s.unseenUntil()
	if found == event.Unset || t.billed > found.Add(s.maxLate) {
		return false
	}
	return t.given <= found.Add(LateWithin) || t.given > t.billed.Add(s.maxSkew)
}

// mayBeOfUndatedClock reports whether a time can have been read, no earlier than oldest, in a boot that nothing dates.
// A clock that was right or slow showed only times from before the next boot was seen.
func (s *Clocks) mayBeOfUndatedClock(t, oldest event.Time) bool {
	if len(s.Undated) == 0 || len(s.Walls) == 0 {
		return false
	}
	ended := s.Walls[0].Kept.At(s.Walls[0].Seen)
	return ended >= oldest && slices.ContainsFunc(s.Undated, func(w wall) bool {
		until := ended
		if last := w.Offset.At(w.To); last > ended.Add(s.maxSkew) {
			until = last.Add(LateWithin)
		}
		return w.Offset.At(w.From-LateWithin) <= t && t <= until
	})
}

// NeedsMark applies the rule to an event that an append has placed. A time that rests on an estimate is marked too.
func (s *Clocks) NeedsMark(placed *event.Event, d *Dating, at *Reading) bool {
	switch {
	case d.Estimated, d.Bare && (s.isAheadOnlyOfWall(d.Given, at) || s.isOfAbsence(placed, d, at)):
		return true
	case !d.Bare || d.Delta == 0 && !s.SuspectsAClock():
		return false
	}
	t := bareTime{given: d.Given, billed: retime.Billed(placed), saved: at.Time, corrected: d.Delta != d.deferred, prompt: s.IsPrompt(d, at)}
	if at.Unchecked || d.Unchecked() { // Read applies the rest of the rule
		return t.isNudged(s.maxSkew)
	}
	t.saved = s.Latest(*at)
	return s.isUnsure(t)
}

// isAheadOnlyOfWall reports whether a time that is about right counts as a future one, because the wall clock is nearly
// a skew behind the checked time. The append moves such a time back.
func (s *Clocks) isAheadOnlyOfWall(t event.Time, at *Reading) bool {
	return !at.Unchecked && t > at.Time.Add(s.maxSkew) && t <= s.keeper.Basis.offset().At(at.Boot).Add(s.maxSkew/2)
}

// IsPrompt reports whether the wall clock shows about the given time at the append.
func (s *Clocks) IsPrompt(d *Dating, at *Reading) bool {
	return d.Given.Sub(at.Wall).Abs() <= s.maxSkew
}

// UnjudgedRun is the events that one record with such a flag gives to a batch.
type UnjudgedRun struct {
	wal.Origin
	First, Last int // indexes in the batch
	// Unshifted says that the events kept a wrong clock's times, because a copy had landed them. A recovered cell
	// has lost that copy's corrections.
	Unshifted bool
	// Suspect says that the record has bare times, and that some clock of the host has been wrong.
	Suspect bool
	// Paused is what PausedSince says of the record.
	Paused bool
}

// PausedSince reports whether the host's time has been found to have fallen behind since a record was saved, as in a pause
// that its clocks left out. Nothing says when that was, so any of the record's events may be early by its length.
func (s *Clocks) PausedSince(o wal.Origin) bool {
	for i := 1; i < len(s.Walls); i++ {
		was, next := &s.Walls[i-1], &s.Walls[i]
		leapt := was.BootID == next.BootID && !was.Unchecked && !next.Unchecked && next.Kept > was.Kept && !next.Kept.Within(s.maxSkew, was.Kept)
		if leapt && o.SavedAt <= was.Kept.At(was.To+s.maxSkew) {
			return true
		}
	}
	return false
}

// MayRepeatGone reports whether an event of a record may repeat one that has left the cell's log, as a retry or as
// a copy's event under another name.
func (s *Clocks) MayRepeatGone(o wal.Origin) bool {
	return s.foreign.GoneUntil != event.Unset && o.SavedAt <= s.foreign.OtherFound.Add(s.maxSkew)
}

// mayBillTwice is that for an event of such a record. Only a meter's repeat changes a bill.
func (s *Clocks) mayBillTwice(e *event.Event) bool {
	return retime.Billed(e) <= s.foreign.GoneUntil && slices.ContainsFunc(e.Values, trackerid.IsMeter)
}

// MayRepeatBilled reports whether an event of a record may be a retry of a billed one whose id a recovery has lost.
func (s *Clocks) MayRepeatBilled(o wal.Origin) bool {
	until := s.foreign.BilledGoneUntil
	return until != event.Unset && o.Flags&wal.FlagIDs != 0 && o.SavedAt <= until.Add(s.maxLate)
}

// hidesFirstTry reports whether such an event is billed at a time that need not be its first try's. With the same time,
// it would be moved out of a closed window, and the biller would list it for that.
func hidesFirstTry(e *event.Event, o wal.Origin) bool {
	return (e.ID != "" || o.LocalIDs()) && (o.Dating() != wal.FlagOwnTimes || retime.Billed(e) != e.FirstTime())
}

// MayBeOfImage reports whether a record was saved after a reboot, and before the journal found that another had run in its place.
// The machine may then have gone down later than the record's events say.
func (s *Clocks) MayBeOfImage(o wal.Origin) bool {
	return o.BlindFrom != event.Unset && o.SavedAt <= s.foreign.OtherFound.Add(s.maxSkew)
}

// MarkUnjudged returns a batch's block with the marks that the journal now knows its events to need.
func (s *Clocks) MarkUnjudged(stored []byte, runs []UnjudgedRun) ([]byte, error) {
	w := wal.GetBuffer()
	defer w.Release()
	if err := block.Decode(stored, &w.Decoded); err != nil {
		return nil, err
	}
	var moves []event.Move
	for i, e := range w.Decoded.All() {
		if len(runs) > 0 && i > runs[0].Last {
			runs = runs[1:]
		}
		if len(runs) > 0 && i >= runs[0].First && !e.Guessed {
			run := &runs[0]
			e.Guessed = run.Unshifted || run.Suspect && s.isUnsure(s.bareTimeOf(e, run.Origin)) ||
				run.Paused || s.MayRepeatGone(run.Origin) && s.mayBillTwice(e) ||
				s.MayRepeatBilled(run.Origin) && hidesFirstTry(e, run.Origin) ||
				e.Down != event.Unset && e.Down < s.foreign.OtherFound && s.MayBeOfImage(run.Origin)
		}
		moves = e.AppendMove(moves, i)
	}
	w.Decoded.Moves = moves
	return block.Append(nil, &w.Decoded), nil
}

func (s *Clocks) bareTimeOf(e *event.Event, o wal.Origin) bareTime {
	t := bareTime{given: e.FirstTime(), billed: retime.Billed(e), saved: o.SavedAt, prompt: o.Flags&wal.FlagRemoteTimes == 0}
	t.corrected = e.ClockFault || e.Moved() && e.ReportedTime != t.given // an event that was then lifted has three times
	if o.BlindFrom != event.Unset && o.Flags&wal.FlagOwnSavedAt == 0 {   // SavedAt may be a reading of the caller's clock, and so be too early
		t.saved = max(t.saved, s.Walls.lastChecked())
	}
	return t
}
