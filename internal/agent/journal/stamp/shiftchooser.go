package stamp

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// leastShift changes no event's own time. Unlike a shift of zero, it has the spell's events placed again.
const leastShift clock.Offset = 1

// shiftChooser works out how wrong each pending spell's clock was, once the time is known. It touches no file.
type shiftChooser struct {
	bootID  string
	maxSkew time.Duration
	boot    time.Duration // the boot-time clock, now
	present event.Time    // the journal's time
	basis   clock.Offset
	least   event.Time // the floor, or what the store has made final if that is higher

	walls walls
	// The offsets of the wall clocks that have given saved events their callers' times, by boot.
	callers map[string][]clock.Offset
}

// choose works from the newest spell back.
// lastUse is the latest reading of a spell's clock that has been saved.
func (c *shiftChooser) choose(spells []Spell, lastUse func(from event.Time) event.Time) {
	// The present is a spell with no error.
	later := Spell{BootID: c.bootID, Offset: clock.OffsetOf(c.present, c.boot), Start: int64(c.present), Shift: new(clock.Offset)}
	newest := later                  // of the boot that later belongs to
	used, next := later, later       // of the later ones: the first that dated anything, and the first of any kind
	dated := clock.Offset(c.present) // when the first of them began that dated anything, in any boot
	for i := range spells {
		if s := &spells[i]; s.Shift == nil {
			s.End = max(s.Start, int64(lastUse(s.From)))
		}
	}
	for i := len(spells) - 1; i >= 0 && !spells[i].Done; i-- {
		s := &spells[i]
		if s.Stray() { // its shift is a guess, and no evidence against a spell that is known
			if s.Shift == nil {
				s.Shift = new(c.shiftOf(s, &next, &next, spells[:i]))
			}
			next = *s
			continue
		}
		if s.Shift == nil {
			if s.BootID == c.bootID && i == len(spells)-1 {
				s.End = max(s.End, int64(s.Offset.At(c.boot))) // for its holds
			}
			if s.Shift = c.follow(s, &later, spells[:i], dated); s.Shift == nil {
				s.Shift = new(c.shiftOf(s, cmp.Or(s.sameClockIn(spells[i+1:]), &later), &newest, spells[:i]))
			}
		}
		if lastUse(s.From) != event.Unset {
			dated = clock.Offset(s.Start) + *s.Shift
		}
		if !s.sharesBoot(&later) {
			newest = *s
		}
		if later = *s; s.BootID == c.bootID || lastUse(s.From) != event.Unset {
			used = later
		} else if i == 0 || !s.sharesBoot(&spells[i-1]) {
			later = used // a lost boot's clocks that dated nothing are no evidence against another's that did
		}
		next = later
	}
	c.doubtWholeBoots(spells)
}

// sameClockIn returns the first of the later spells in which the spell's clock came back, or nil. A spell goes by that
// later spell rather than by its neighbour, since a nearly right clock between the two keeps an error of its own.
func (s *Spell) sameClockIn(later []Spell) *Spell {
	for i := range later {
		if other := &later[i]; other.sharesBoot(s) && other.Offset.Within(SameClock, s.Offset) {
			return other
		}
	}
	return nil
}

// doubtWholeBoots looks for a lost boot whose clock has been believed, though that clock began below the floor. The boot's
// other spells that keep their readings are as doubtful, so they get the least shift too, which has their events marked.
func (c *shiftChooser) doubtWholeBoots(spells []Spell) {
	for i := range spells {
		s := &spells[i]
		doubtful := func(other Spell) bool {
			return !other.Done && other.sharesBoot(s) && *other.Shift != 0 && other.Shift.Within(SameClock, 0)
		}
		if !s.Done && s.BootID != c.bootID && *s.Shift == 0 && slices.ContainsFunc(spells, doubtful) {
			s.Shift = new(leastShift)
		}
	}
}

// follow returns the shift by which a copy has landed some of a lost boot, or nil if there is none, or it would
// put the spell's end after limit. The boot's other spells go by that one.
func (c *shiftChooser) follow(s, later *Spell, earlier []Spell, limit clock.Offset) *clock.Offset {
	shift, end := s.followed, min(event.Time(limit), c.basis.At(c.boot)).Add(c.maxSkew)
	if shift == nil && c.clearsFloor(s, 0) && event.Time(s.End) <= end {
		return nil // a clock that may have been right is better evidence than a copy's guess about another
	}
	for i := len(earlier) - 1; shift == nil && i >= 0 && earlier[i].sharesBoot(s) && !s.sharesBoot(later); i-- {
		if e := &earlier[i]; e.followed != nil {
			shift = new(e.Offset + *e.followed - s.Offset)
		}
	}
	if shift == nil || event.Time(s.End)+event.Time(*shift) > end {
		return nil
	}
	return shift
}

// shiftOf is exact for a spell of the same boot as the one after it. Of an earlier boot, it is known
// only that it lies between its floor and the later spell. A clock that was nearly right is left
// alone. That is judged by the newest time of its boot, or else each small error would add to the next.
func (c *shiftChooser) shiftOf(s, later, newest *Spell, earlier []Spell) clock.Offset {
	skew := clock.Offset(c.maxSkew.Microseconds())
	known := clock.Offset(c.basis.At(c.boot)) // the wall clock may be a skew ahead of it
	toLater := min(clock.Offset(later.Start)+*later.Shift, known) - clock.Offset(s.End)
	fits := func(shift clock.Offset) bool {
		return c.clearsFloor(s, shift) && shift <= toLater+skew
	}
	toSound, anySound := c.shiftToEarlierClock(s, earlier, fits)
	toWall, anyWall := c.shiftToWall(s, event.Time(clock.Offset(s.End)+toLater+skew), !fits(0) && !anySound)
	toCaller, anyCaller := c.shiftToCallersClock(s, fits)
	var shift clock.Offset
	switch {
	case s.sharesBoot(later):
		shift = later.Offset + *later.Shift - s.Offset
	case anyWall:
		return toWall
	case fits(0):
	case anySound:
		shift = toSound
	case anyCaller:
		shift = toCaller
	case fits(*later.Shift): // a hardware clock is often as wrong at one boot as at the next
		shift = *later.Shift
	default: // as late as fits: the floor stands still while a host is cut off, so the boot before may have gone well past it
		shift = toLater
	}
	wrongBy := shift
	if s.sharesBoot(later) {
		wrongBy = newest.Offset + *newest.Shift - s.Offset
	}
	// The present clock may itself be off by the skew. A spell that is nearer the basis is the better one.
	errorOf := func(o clock.Offset) clock.Offset { return max(o-c.basis, c.basis-o) }
	better := s.BootID == c.bootID && errorOf(s.Offset) < errorOf(s.Offset+wrongBy)
	if better {
		return 0
	}
	farFromCell := s.BootID == c.bootID && errorOf(s.Offset) > skew || clock.Offset(s.End) > known+skew
	if wrongBy.Within(c.maxSkew, 0) && !farFromCell {
		if s.BootID != c.bootID && !c.clearsFloor(s, 0) { // its first events were put at the floor as wrong, and only a shift undoes that
			return cmp.Or(shift, leastShift)
		}
		return 0
	}
	if s.BootID == c.bootID || s.sharesBoot(later) { // it is exact, or as good as the later one, and what lies below the floor is lifted
		return shift
	}
	// A guess may as well start at the floor.
	below := clock.Offset(int64(c.least)-s.Start) - shift
	return shift + min(max(below, 0), skew)
}

// clearsFloor reports whether a spell, so shifted, begins no further below its floor than a sound clock can.
// The last sign of life before its boot counts as a floor, if a checked clock gave that. Only the walls can
// say so: a boot that ends before its first spell is saved leaves a sign of life by an unchecked clock, with no spell.
func (c *shiftChooser) clearsFloor(s *Spell, shift clock.Offset) bool {
	floor := s.From
	if s.Down.Spell == event.Unset && s.BootID != c.bootID {
		floor = max(floor, min(s.Down.Time, c.walls.before(s.BootID).lastChecked()))
	}
	return event.Time(s.Start+int64(shift)) >= floor.Add(-c.maxSkew-CeilingLead)
}

// shiftToWall looks for the newest wall clock of a lost boot that stamped nothing and could have been right, which
// takes an end by limit. It returns the shift that puts the spell on that clock. One that followed the spell and gave
// a caller's time counts as if it had stamped. Any other is better only than a guess.
func (c *shiftChooser) shiftToWall(s *Spell, limit event.Time, orGuess bool) (clock.Offset, bool) {
	followed := true
	for _, w := range slices.Backward(c.walls) {
		if w.BootID != s.BootID || !w.Unchecked || w.Offset != w.Kept {
			continue
		}
		if w.Offset.Within(c.maxSkew, s.Offset) {
			followed = false
			continue
		}
		shift := w.Offset - s.Offset
		gave := followed && slices.ContainsFunc(c.callers[w.BootID], func(o clock.Offset) bool { return o.Within(2*SameClock, w.Offset) })
		if (gave || orGuess) && c.clearsFloor(s, shift) && max(w.Offset.At(w.To), event.Time(s.End)+event.Time(shift)) <= limit {
			return shift, true
		}
	}
	return 0, false
}

// shiftToCallersClock looks for a wall clock of a lost boot that could have been right, and that only a caller read, together
// with the uptime. It returns the shift that puts the spell on that clock.
func (c *shiftChooser) shiftToCallersClock(s *Spell, fits func(clock.Offset) bool) (clock.Offset, bool) {
	for _, read := range slices.Backward(c.callers[s.BootID]) {
		seen := slices.ContainsFunc(c.walls, func(w wall) bool { return w.BootID == s.BootID && w.Offset.Within(c.maxSkew, read) })
		if !seen && fits(read-s.Offset) {
			return read - s.Offset, true
		}
	}
	return 0, false
}

// shiftToEarlierClock looks for the newest clock of the spell's boot that could have been right, and
// returns the shift that puts the spell on that clock.
func (c *shiftChooser) shiftToEarlierClock(s *Spell, earlier []Spell, fits func(clock.Offset) bool) (clock.Offset, bool) {
	for _, e := range slices.Backward(earlier) {
		if e.Done || !e.sharesBoot(s) {
			break
		}
		if shift := e.Offset - s.Offset; fits(shift) && c.clearsFloor(&e, 0) {
			return shift, true
		}
	}
	return 0, false
}
