package stamp

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/boots"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Package boots knows a host's stretches of running by the boot-time clock. This file converts between that
// clock and events' times, by what the spells know of the wall clock.

// Break is a reboot, a suspension or a step forward of the clock. No sandbox is known to have run between Down and Up.
type Break struct {
	Down event.Time `json:"down"`
	Up   event.Time `json:"up"`
	// Shown and At are what the wall clock and the uptime showed at Down. An event that has Shown as its time and At in its
	// hints gets the boot that ended there.
	Shown    event.Time   `json:"shown"`
	At       event.Uptime `json:"at"`
	Rebooted bool         `json:"rebooted,omitzero"`
	// Resumed and ResumedAt are what the wall clock and the uptime showed at Up. An event that has those gets the boot that began there.
	Resumed   event.Time   `json:"resumed"`
	ResumedAt event.Uptime `json:"resumed_at"`
}

// NoteBoot shows the boots a reading of the clocks. A new stretch is synced before any event that carries its name.
func (s *Clocks) NoteBoot(now clock.Now) {
	look := boots.Look{KernelID: s.bootID, Uptime: now.Boot, Suspended: now.Suspended, Wall: now.WallOffset(), Behind: s.keeper.behind(now)}
	if s.Boots.Observe(look, s.maxSkew) {
		s.newBoots, s.newUnlisted = true, true
	}
}

// resumeBoots adds what the mark and the last record say of the previous process. If no stretches were saved,
// as by release 0.3.0, the walls show the reboots and the steps.
func (s *Clocks) resumeBoots(v Vitals, lastAlive moment) {
	if len(s.Boots) == 0 {
		for _, w := range s.Walls {
			s.Boots.Observe(boots.Look{KernelID: w.BootID, Uptime: w.Seen, Wall: w.Offset}, s.maxSkew)
			s.Boots.Extend(boots.Place{}, event.Uptime{BootID: w.BootID, Elapsed: w.To})
		}
		s.Boots.Recover(v.Stretch, v.BootID)
	}
	s.Boots.Extend(v.Stretch, event.Uptime{BootID: v.BootID, Elapsed: v.Boot})
	n := len(s.Walls)
	if n == 0 || s.Walls[n-1].BootID != v.BootID || lastAlive.Time == v.Time {
		return
	}
	// The last record is newer than the mark. It is in the last stretch, as a stretch is saved before its first event.
	offset := s.Walls[n-1].Kept
	if p := s.Named(lastAlive.Spell); p != nil {
		offset = p.Offset
	}
	if recorded := lastAlive.Time.Sub(offset.At(0)); recorded > v.Boot+time.Millisecond {
		s.Boots.Extend(boots.Place{}, event.Uptime{BootID: v.BootID, Elapsed: recorded})
	}
}

// at returns the stretch of the wall clock that has a reading of the boot-time clock, or nil if the boot is not known.
// Around a step, the time that the wall clock showed decides, if that is given.
func (ws walls) at(read event.Uptime, shown event.Time) *wall {
	var seen *wall // the last that was seen by then, or else the first of the boot
	for i := range ws {
		w := &ws[i]
		if w.BootID != read.BootID {
			continue
		}
		if w.From <= read.Elapsed && read.Elapsed <= w.To && w.Offset.Within(SameClock, clock.OffsetOf(shown, read.Elapsed)) {
			return w
		}
		if seen == nil || w.Seen <= read.Elapsed {
			seen = w
		}
	}
	return seen
}

// Saw reports whether the journal has been open in a kernel's boot.
func (ws walls) Saw(bootID string) bool {
	return ws.at(event.Uptime{BootID: bootID}, event.Unset) != nil
}

// UptimeOf returns the reading that came with an event's own time, or the zero value. A reading from the future counts as none.
func (s *Clocks) UptimeOf(e *event.Event, at *Reading) event.Uptime {
	if e.Hints == nil || e.Time == event.Unset || e.Hold != "" {
		return event.Uptime{}
	}
	if read := s.OwnUptime(e.Time, e.Hints.Uptime); read.Elapsed >= 0 && (read.BootID != s.bootID || read.Elapsed <= at.Boot) {
		return read
	}
	return event.Uptime{}
}

// OwnUptime puts a caller's reading on the journal's boot-time clock, if that is a time namespace's. The clients give the kernel's
// uptime, and another caller in the namespace may give the namespace's. The time that was read with it tells which.
func (s *Clocks) OwnUptime(t event.Time, read event.Uptime) event.Uptime {
	if s.uptimeLead == 0 || !s.Walls.Saw(read.BootID) {
		return read
	}
	misfit := func(by event.Uptime) clock.Offset {
		return apart(s.Walls.at(by, t).Offset, clock.OffsetOf(t, by.Elapsed))
	}
	if moved := (event.Uptime{BootID: read.BootID, Elapsed: read.Elapsed + s.uptimeLead}); misfit(moved) < misfit(read) {
		return moved
	}
	return read
}

// dateByUptime takes a time that was read together with the boot-time clock. The journal knows the true time of any such
// reading in a boot that it has seen, even if another copy watched the wall clock at that moment.
func (s *Clocks) dateByUptime(t event.Time, read *event.Uptime, at Reading) Dating {
	seen := s.Walls.at(*read, t)
	if seen == nil {
		d := s.dateByForeignClocks(Dating{Present: at.Unchecked, Given: t, CallerClock: CallerClock{Doubt: ReadElsewhere}}, at)
		d.Uptime = read
		return d
	}
	w := *seen
	w.Offset, w.To = clock.OffsetOf(t, read.Elapsed), max(w.To, min(read.Elapsed, w.To+LateWithin))
	if !w.Unchecked && w.Offset.Within(s.maxSkew, w.Kept) && seen.right() { // a clock that was believed keeps its readings
		w.Kept = w.Offset
	}
	d := s.dateByWall(t, &w, at)
	d.Uptime = read
	return d
}

// BootOf returns the boot in which the journal saw a dated time, or the empty boot.
func (s *Clocks) BootOf(d Dating, at Reading) event.Boot {
	if i := s.stretchOf(d, at); i >= 0 {
		return s.Boots[i].Boot()
	}
	return ""
}

// stretchOf returns the index of the stretch that has a dated time, or -1.
func (s *Clocks) stretchOf(d Dating, at Reading) int {
	if d.stamped {
		return s.Boots.Seen(at.Called)
	}
	if d.Uptime != nil {
		if i := s.Boots.Find(*d.Uptime, d.Given, s.maxSkew); i >= 0 {
			return i
		}
		return s.Boots.FindLast(*d.Uptime, d.Given, s.maxSkew)
	}
	t := d.Given + event.Time(d.Delta)
	if d.Unchecked() && d.Doubt == ReadThere {
		read := event.Uptime{BootID: s.bootID, Elapsed: at.BootAt(t)}
		if p := s.Named(d.Via); p != nil && !d.Present {
			read = event.Uptime{BootID: p.BootID, Elapsed: t.Sub(p.Offset.At(0))}
		}
		// A time well before the last sign of life is by a slow clock, or an earlier wall would have shown it.
		if i := s.Boots.Find(read, d.Given, s.maxSkew); i >= 0 && (!s.predates(i, read, t) || t < s.downOf(i-1).Add(-s.maxSkew)) {
			return i
		}
	}
	for i, w := range slices.Backward(s.Walls) {
		read := event.Uptime{BootID: w.BootID, Elapsed: t.Sub(w.Kept.At(0))}
		lastOfBoot := i == len(s.Walls)-1 || s.Walls[i+1].BootID != w.BootID
		if w.Unchecked || read.Elapsed < w.From-SameClock || read.Elapsed > w.To && !lastOfBoot {
			continue
		}
		if i := s.Boots.Find(read, w.Offset.At(read.Elapsed), s.maxSkew); i >= 0 && !s.predates(i, read, t) {
			return i
		}
	}
	return -1
}

// predates reports whether a time is from before the journal came to the machine of a stretch. A kernel can have been up
// for longer than the journal has been on it, as in a container or after a disk has been moved. Its boot then seems to
// begin before the last sign of life, and says nothing of the host until the first look.
func (s *Clocks) predates(stretch int, read event.Uptime, t event.Time) bool {
	in := &s.Boots[stretch]
	return stretch > 0 && in.From == 0 && read.Elapsed < in.Seen-time.Millisecond && t.Add(-read.Elapsed) <= s.downOf(stretch-1)
}

// downOf is the time of the last look at a stretch, or Unset if the walls no longer reach that far back.
func (s *Clocks) downOf(stretch int) event.Time {
	last := s.Boots[stretch].Last()
	if w := s.Walls.at(last, s.Boots[stretch].Wall.At(last.Elapsed)); w != nil {
		return max(w.Kept.At(last.Elapsed), 1)
	}
	return event.Unset
}

// LastSuspension is when the machine was last suspended for over the skew in this boot, or Unset.
// The second result is the same for the suspensions whose place is not known.
func (s *Clocks) LastSuspension() (last, unplaced event.Time) {
	for i := len(s.Boots) - 1; i > 0 && s.Boots[i-1].KernelID == s.bootID; i-- {
		before, after := &s.Boots[i-1], &s.Boots[i]
		if slept := after.Suspended - before.Suspended; slept > s.maxSkew {
			if last == event.Unset {
				last = s.downOf(i - 1)
			}
			if after.Seen-before.To-slept > mostUnseen {
				return last, s.downOf(i - 1)
			}
		}
	}
	return last, event.Unset
}

// Suspension is a time for which the machine slept. Its length is exact, and it is taken to begin at the last look before it.
type Suspension struct{ Down, Up event.Time }

// mostUnseen is the most waking time between the looks around a suspension whose place is known. An open journal looks twice a second.
const mostUnseen = 1500 * time.Millisecond

// Suspensions lists those of this boot that the journal can date, oldest first.
func (s *Clocks) Suspensions() (all []Suspension) {
	for i := len(s.Boots) - 1; i > 0 && s.Boots[i-1].KernelID == s.bootID && s.Boots[i].KernelID == s.bootID; i-- {
		before, after := &s.Boots[i-1], &s.Boots[i]
		unseen, down := after.Seen-before.To, s.downOf(i-1)
		slept := after.Suspended - before.Suspended
		// A stretch that was worked out anew lacks the earlier suspensions, which then seem not to fit between the two looks.
		fits := slept <= unseen+boots.LeastSuspension && unseen-slept <= mostUnseen
		if slept > boots.LeastSuspension && fits && down != event.Unset {
			all = append(all, Suspension{down, down.Add(min(slept, unseen))})
		}
	}
	slices.Reverse(all)
	return all
}

// Breaks lists those between the latest stretches, as far back as the walls can date them.
func (s *Clocks) Breaks() []Break {
	var all []Break
	for i := len(s.Boots) - 1; i > 0; i-- {
		before, after := &s.Boots[i-1], &s.Boots[i]
		down, upBy := s.downOf(i-1), s.Walls.at(event.Uptime{BootID: after.KernelID, Elapsed: after.Seen}, event.Unset)
		if down == event.Unset || upBy == nil {
			break
		}
		up := event.Uptime{BootID: after.KernelID, Elapsed: after.From}
		if after.From == 0 && upBy.Kept.At(0) <= down { // see predates
			up.Elapsed = after.Seen
		}
		all = append(all, Break{
			Down: down, Shown: max(before.Wall.At(before.To), 1), At: before.Last(), Rebooted: before.KernelID != after.KernelID,
			Up: max(upBy.Kept.At(up.Elapsed), 1), Resumed: max(cmp.Or(after.Stepped, upBy.Offset).At(up.Elapsed), 1), ResumedAt: up,
		})
	}
	slices.Reverse(all)
	return all
}

// CountBreaks returns how many of the last breaks followed a dated time. A time that the journal did not watch is taken
// for true, and any break that an unchecked clock has dated may have followed it.
func (s *Clocks) CountBreaks(all []Break, d Dating, at Reading) int {
	if i := s.stretchOf(d, at); i >= 0 {
		return min(len(s.Boots)-1-i, len(all))
	}
	t := d.Given + event.Time(d.Delta)
	first := slices.IndexFunc(all, func(b Break) bool { return b.Down >= t || s.Walls.at(b.At, event.Unset).Unchecked })
	if first < 0 {
		return 0
	}
	return len(all) - first
}

// noteGuesses renames each lost boot in which some of the given spells are about to be shifted by an estimate.
// The spells had no shift before.
func (s *Clocks) noteGuesses(chosen []event.Time) {
	for _, name := range chosen {
		p := s.Named(name)
		if p.BootID == s.bootID || p.Stray() || *p.Shift == 0 {
			continue
		}
		began := time.Duration(math.MaxInt64)
		for _, other := range s.List {
			if other.sharesBoot(p) && !other.Done {
				began = min(began, event.Time(other.Start).Sub(other.Offset.At(0)))
			}
		}
		s.Boots.Guess(event.Uptime{BootID: p.BootID, Elapsed: began}, p.Offset+*p.Shift)
	}
}

// unshifted names the spells that have no shift yet.
func (s *Clocks) unshifted() (names []event.Time) {
	for _, p := range s.List {
		if p.Shift == nil {
			names = append(names, p.From)
		}
	}
	return names
}

// RenameBoot follows the shift of an event, which had been billed at the given time. The spell is nil if it has no shift.
func (s *Clocks) RenameBoot(e *event.Event, was event.Time, p *Spell, by CallerClock) {
	switch {
	case e.Boot == "":
	case p != nil && p.Stray():
		e.Boot = boots.Guessed(e.Boot, *p.Shift)
	case p != nil && by.Doubt != ReadThere && retime.Billed(e) != was: // it had its boot as a true time, and has proved not to be one
		e.Boot = ""
	default:
		e.Boot = s.Boots.Rename(e.Boot)
	}
}
