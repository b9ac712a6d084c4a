package journal

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// ShiftLimits are what the store has made final.
type ShiftLimits struct {
	Least event.Time // no event goes to before it
	// If the journal has this position, a copy has landed the events up to it, perhaps at other times.
	// They keep their stamps, so that Unsure can find them after a recovery.
	Landed Position
}

// shiftSpells gives the events of every pending spell their true times. A shift changes no checksum,
// and starts from the time that an event first had, so it can be repeated after a crash.
func (j *Journal) shiftSpells(limits ShiftLimits, now clock.Now) error {
	if j.uncorrected != nil || j.state.Epoch == 0 {
		return j.uncorrected
	}
	j.Flush()
	after := j.landedThrough(limits.Landed)
	seen, err := j.blindRecords(min(after, j.verified.Seq))
	if err != nil {
		return err
	}
	if j.spells.adoptStrays(seen, j.Horizon(now)); !j.spells.pending() {
		return nil
	}
	least := max(limits.Least, j.floor)
	if j.chooseShifts(seen, least, now) {
		if j.failed != nil {
			return j.failed // the next start may find records that this one cannot see, and needs their spell
		}
		if err := j.withRoom(j.spells.save); err != nil {
			return err
		}
		if err := j.shiftSegments(after, limits.Least); err != nil {
			return err
		}
		if err := j.redateSandboxes(after); err != nil {
			return err
		}
	}
	return j.finishSpells(now)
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
func (l *eventLog) blindRecords(seq event.Seq) (map[event.Time]extent, error) {
	seen := map[event.Time]extent{}
	for _, s := range l.from(seq) {
		records, err := l.records(s, seq)
		if err != nil {
			return nil, err
		}
		for i := range records {
			if r := &records[i]; r.blind() {
				e := seen[r.blindFrom]
				seen[r.blindFrom] = extent{cmp.Or(e.first, r.savedAt), max(e.savedAt, r.savedAt)}
			}
		}
	}
	return seen, nil
}

// chooseShifts works from the newest spell back, and reports whether any has to be shifted.
func (j *Journal) chooseShifts(seen map[event.Time]extent, least event.Time, now clock.Now) (needed bool) {
	present := j.Time(now)
	// The present is a spell with no error.
	later := spell{BootID: j.opt.BootID, Offset: clock.OffsetOf(present, now.Boot), Start: int64(present), Shift: new(clock.Offset)}
	newest := later // of the boot that later belongs to
	for i := range j.spells.List {
		if s := &j.spells.List[i]; s.Shift == nil {
			s.End = max(s.Start, int64(seen[s.From].savedAt), int64(j.sandboxes.LastEnd(s.From)))
		}
	}
	for i := len(j.spells.List) - 1; i >= 0 && !j.spells.List[i].Done; i-- {
		s := &j.spells.List[i]
		if s.Shift == nil {
			if s.BootID == j.opt.BootID && i == len(j.spells.List)-1 {
				s.End = max(s.End, int64(s.Offset.At(now.Boot))) // for its holds
			}
			s.Shift = new(j.shiftOf(s, &later, &newest, j.spells.List[:i], least, now))
		}
		if !s.sharesBoot(&later) {
			newest = *s
		}
		needed, later = needed || *s.Shift != 0, *s
	}
	return needed
}

// shiftOf is exact for a spell of the same boot as the one after it. Of an earlier boot, it is known
// only that it lies between its floor and the later spell. A clock that was nearly right is left
// alone. That is judged by the newest time of its boot, or else each small error would add to the next.
func (j *Journal) shiftOf(s, later, newest *spell, earlier []spell, least event.Time, now clock.Now) clock.Offset {
	skew := clock.Offset(j.opt.MaxSkew.Microseconds())
	known := clock.Offset(j.anchor.offset().At(now.Boot)) // the wall clock may be a skew ahead of it
	toLater := min(clock.Offset(later.Start)+*later.Shift, known) - clock.Offset(s.End)
	fits := func(shift clock.Offset) bool {
		return j.clearsFloor(s, shift) && shift <= toLater+skew
	}
	toSound, anySound := j.shiftToEarlierClock(s, earlier, fits)
	var shift clock.Offset
	switch {
	case s.sharesBoot(later):
		shift = later.Offset + *later.Shift - s.Offset
	case fits(0):
	case anySound:
		shift = toSound
	case fits(*later.Shift): // a hardware clock is often as wrong at one boot as at the next
		shift = *later.Shift
	case toLater < 0:
		shift = toLater
	default:
		shift = min(j.leastShift(s, earlier, later.Start+int64(*later.Shift+skew)), toLater)
	}
	wrongBy := shift
	if s.sharesBoot(later) {
		wrongBy = newest.Offset + *newest.Shift - s.Offset
	}
	// The present clock may itself be off by the skew. A spell that is nearer the anchor is the better one.
	errorOf := func(o clock.Offset) clock.Offset { return max(o-j.anchor.offset(), j.anchor.offset()-o) }
	better := s.BootID == j.opt.BootID && errorOf(s.Offset) < errorOf(s.Offset+wrongBy)
	if better {
		return 0
	}
	farFromCell := s.BootID == j.opt.BootID && errorOf(s.Offset) > skew
	if j.agree(wrongBy, 0) && !farFromCell {
		return 0
	}
	// Just after a crash the floor is ahead of the time. Starting there keeps the durations.
	below := clock.Offset(int64(least)-s.Start) - shift
	return shift + min(max(below, 0), skew)
}

// leastShift puts a spell as early as it can have been, and leaves room for the pending spells before it.
// One of another boot stays where it is if its clock could have been right, which takes an end by limit.
func (j *Journal) leastShift(s *spell, earlier []spell, limit int64) clock.Offset {
	start, floor, room := s.Start, int64(s.From), int64(0)
	for _, e := range slices.Backward(earlier) {
		switch {
		case e.Done:
		case e.sharesBoot(s):
			start = e.Start + int64(s.Offset-e.Offset)
		case j.clearsFloor(&e, 0) && e.End <= limit:
			return clock.Offset(max(floor, e.End) + room - start)
		default:
			room += e.End - e.Start
		}
	}
	return clock.Offset(floor + room - start)
}

// clearsFloor reports whether a spell, so shifted, begins no further below its floor than a sound clock can.
func (j *Journal) clearsFloor(s *spell, shift clock.Offset) bool {
	return event.Time(s.Start+int64(shift)) >= s.From.Add(-j.opt.MaxSkew-ceilingLead)
}

// shiftToEarlierClock looks for the newest clock of the spell's boot that could have been right, and
// returns the shift that puts the spell on that clock.
func (j *Journal) shiftToEarlierClock(s *spell, earlier []spell, fits func(clock.Offset) bool) (clock.Offset, bool) {
	for _, e := range slices.Backward(earlier) {
		if e.Done || !e.sharesBoot(s) {
			break
		}
		if shift := e.Offset - s.Offset; fits(shift) && j.clearsFloor(&e, 0) {
			return shift, true
		}
	}
	return 0, false
}

// stray reports whether adoptStrays made the spell.
func (s *spell) stray() bool { return s.Offset == 0 }

func (s *spell) sharesBoot(other *spell) bool { return s.BootID == other.BootID && s.BootID != "" }

func (j *Journal) shiftSegments(after event.Seq, least event.Time) error {
	for _, s := range slices.Clone(j.from(after)) {
		records, err := j.records(s, 0)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(records, func(r record) bool { return r.blind() && j.spells.shifting(&r) != nil }) {
			continue
		}
		if s == j.active() {
			if err := j.rotate(); err != nil {
				return err
			}
		}
		if err := j.shiftSegment(s, records, after, least); err != nil {
			return err
		}
	}
	return nil
}

func (j *Journal) shiftSegment(s *segment, records []record, after event.Seq, least event.Time) error {
	p := j.newPacker(s.epoch, s.start)
	defer p.release()
	moved := uint64(0)
	err := j.walk(s, records, 0, func(r *record, c *event.Columns) error {
		if c == nil {
			p.skip(r)
			return nil
		}
		spell := j.spells.shifting(r)
		for i, e := range c.All() {
			seq, was, o := r.first+event.Seq(i), e.Moved(), r.origin
			if seq == after+1 {
				p.flush() // what keeps a wrong stamp keeps its time of saving, by which it can be found
			}
			if spell != nil && seq > after {
				spell.shiftEvent(e, max(least, min(j.floor, e.Time)), j.opt.MaxSkew) // no bound has passed the event
				o.savedAt = spell.shiftSaving(r.savedAt, j.opt.MaxSkew)
			}
			if e.Moved() && !was {
				moved++
			}
			p.addEvent(o, e)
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

// shiftEvent places an event of the spell by the time that it first had.
func (s *spell) shiftEvent(e *event.Event, least event.Time, skew time.Duration) {
	unlift(e)
	first, shift := e.FirstTime(), event.Time(*s.Shift)
	switch {
	case s.gave(first, skew):
		first = min(first, event.Time(s.End)) // a caller's time may have been too far ahead
		move(e, first+shift, true)
		e.ClockFault = e.Moved() // even if the floor had already put it there
	case s.stray() && e.ClockFault: // an earlier shift, to a time that proved wrong, put it in the future
		if s.gave(e.Time, skew) {
			move(e, min(e.Time, event.Time(s.End))+shift, true)
		}
	case s.gave(first-shift, skew): // its caller had the right time from elsewhere
		e.ClockFault = false
		move(e, max(first, least), false)
	default:
		move(e, min(e.Time, max(event.Time(s.End)+shift, least)), true)
	}
	lift(e, least)
}

// shiftSaving shifts a record's time of saving, unless an earlier try has.
func (s *spell) shiftSaving(savedAt event.Time, skew time.Duration) event.Time {
	if s.gave(savedAt, skew) {
		return max(savedAt+event.Time(*s.Shift), 1)
	}
	return savedAt
}

// finishSpells lets the events ship. It keeps the spells that live holds may have come from.
func (j *Journal) finishSpells(now clock.Now) error {
	j.redateDeaths()
	before, present := j.spells.List, j.read(now)
	listed := j.sandboxes.filed != place{} // or else the next start has to shift the ends in the file
	j.spells.List = slices.DeleteFunc(slices.Clone(before), func(s spell) bool {
		return *s.Shift == 0 || listed && present.time.Sub(event.Time(s.End)+event.Time(*s.Shift)) > MaxHoldTTL
	})
	shifts := false
	for i := range j.spells.List {
		shifts, j.spells.List[i].Done = shifts || !j.spells.List[i].Done, true
	}
	// With no shift made, a full disk must not keep the events from landing, which is what frees it.
	if err := j.withRoom(j.spells.save); err != nil && (shifts || !disk.IsFull(err)) {
		j.spells.List = before
		return err
	}
	j.holds.lower(j.floor, func(read event.Time) (event.Time, bool) { return j.spells.trueTime(read, present) })
	return nil
}
