package dst

import (
	"io"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
)

// The checks by true time of holds, of callers' own times, and of durations.

// RunWithLateCallers is Run with faults of the hosts' clocks, and with daemons that append some time after they read one.
func RunWithLateCallers(seed uint64, story io.Writer) Result {
	w := newWorld(seed, story)
	w.lateCallers = true
	w.plan.addFault(pick(w, "host clock step", "host reboots with a wrong clock", "host freeze"))
	return w.play()
}

// dating is how an event got its time before its append: from a hold, or from its caller.
type dating struct {
	stamp                  // when the host's clock was read
	happened event.Time    // by the true clock
	ahead    time.Duration // what the caller added to its reading, which the journal may take off
	fromWall bool          // or else from a hold, or from a right clock elsewhere
	shown    *showing      // if fromWall
}

// readWall dates an event by the host's wall clock.
func (h *host) readWall(f *fact, plus time.Duration) {
	f.event.Time = h.clock().Wall.Add(plus)
	read := h.stampNow()
	f.dated = &dating{read, h.trueTime().Add(min(plus, 0)), max(plus, 0), true, h.showing}
}

func (h *host) appendLate() {
	if h.journal.State().Epoch == 0 { // a daemon starts nothing before that
		return
	}
	f := h.newFact()
	h.readWall(f, 0)
	h.readUptime(f)
	h.after(h.while()+pick(h.world, 0, 0, h.upTo(3*maxSkew)), func() {
		if p := h.process; p != nil && !h.adopt {
			p.after(0, func() { h.append(f) })
		}
	})
}

// unnoticed is how long a journal can take to see a step of the wall clock, and to record it.
const unnoticed = 2 * time.Second

// showing is the readings of a wall clock between two steps, as far as a journal can tell when those were.
type showing struct {
	stamp       // at the first that the journal saw
	first, last event.Time
	seenBoot    time.Duration
	openBoot    time.Duration // the last in this boot at which the journal was open, since a failed start may record no clock
	markedBoot  time.Duration // the last in this boot at which it was open and had not stopped writing
	looked      bool          // the journal has read this clock, as it does at each append and twice a second
}

func (s *showing) wallError() time.Duration { return s.wall.Sub(s.at) }

// noteWall follows each of the host's steps.
func (h *host) noteWall() {
	h.noteWallIn(h.circumstances)
	if h.journal.Failed() == nil {
		h.showing.markedBoot = h.showing.openBoot
	}
}

// noteStart precedes a start, which cannot know that the clock stayed as it was after the last journal stopped writing.
func (h *host) noteStart() {
	if h.showing != nil {
		h.showing.openBoot = h.showing.markedBoot
	}
}

func (h *host) noteWallIn(circumstances func() stamp) {
	now, was := h.clock(), h.showing
	wallError := now.Wall.Sub(h.trueTime())
	if was == nil || was.bootID != h.bootID || was.wallError() != wallError || was.doubt != h.doubt {
		h.showing = &showing{stamp: circumstances(), first: now.Wall.Add(-now.Boot)}
		h.showing.looked = was == nil || was.bootID != h.bootID || was.wallError() == wallError
		h.id.showings = append(h.id.showings, h.showing)
		if was != nil && was.bootID == h.bootID {
			h.showing.first, was.last = now.Wall.Add(max(was.openBoot-unnoticed, 0)-now.Boot), was.last.Add(now.Boot-was.seenBoot+unnoticed)
			h.showing.openBoot, h.showing.markedBoot = was.openBoot, was.markedBoot
		}
	}
	h.showing.last, h.showing.seenBoot, h.showing.openBoot = now.Wall, now.Boot, now.Boot
}

// noteLook follows a call in which the journal reads the wall clock.
func (h *host) noteLook() {
	h.noteWall()
	h.showing.looked = true
}

// noteFailedStart is noteWall for a journal that may have recorded the wall clock, and then did not open.
func (h *host) noteFailedStart() {
	if h.doubt == nil && (h.showing == nil || h.showing.bootID != h.bootID) { // no boot begins with the time
		h.doubt = new(doubt)
	}
	var recorded time.Duration
	if h.showing != nil && h.showing.bootID == h.bootID {
		recorded = h.showing.openBoot
	}
	h.noteWallIn(func() stamp {
		at, wall := h.trueTime(), h.clock().Wall
		return stamp{by: h, doubt: h.doubt, at: at, wall: wall, wrongBy: wall.Sub(at), bootID: h.bootID, lostTime: h.lostTime}
	})
	h.showing.openBoot = recorded // it may as well not have, so the next start cannot place a step after it
}

// rivals returns the other readings of the wall clock that a caller's time could be. A daemon that
// took one of those would have sent the very same event.
func (h *host) rivals(f *fact) (rivals []stamp) {
	t, d := f.event.Time, f.dated
	if t == event.Unset {
		return nil
	}
	h.noteWall()
	for _, s := range h.id.showings {
		rival := s.stamp
		rival.at = t.Add(-s.wallError())
		// Of two readings the later must be taken. A time that is well ahead is no reading of the present clock.
		earlier := d.fromWall && d.ahead <= time.Second && s.bootID == d.bootID && rival.at < d.happened.Add(-maxSkew)
		last := s.last
		if s.bootID != h.bootID && s.wallError().Abs() > maxSkew/2 { // nothing says when that boot ended
			last = last.Add(journal.MaxHoldTTL)
		}
		if s.first.Add(-maxSkew) <= t && t <= last.Add(maxSkew) && !earlier {
			rivals = append(rivals, rival)
		}
	}
	// So would one with a right clock, if the time is the present or is none that the wall clock has shown.
	if fresh := t.Sub(h.journal.Time(h.clock())).Abs() <= time.Second; fresh || d.ahead > maxSkew {
		rival := h.circumstances()
		rival.at = min(t, h.trueTime())
		rivals = append(rivals, rival)
	}
	return rivals
}

// mayBeShifted reports whether a clock that the event's time can have come from may yet be found wrong.
func (f *fact) mayBeShifted() bool {
	may := f.stamp.mayBeShifted() || f.dated != nil && f.dated.mayBeShifted()
	for _, rival := range f.rivals {
		may = may || rival.mayBeShifted()
	}
	return may
}

// fits reports whether an event with a hold or a caller's time is billed at when a clock gave that.
func (h *history) fits(f *fact, at place, happened event.Time, s stamp) bool {
	d, w := f.dated, h.check.world
	allowed := leeway{w.allowedError(), w.allowedError() + d.ahead}
	excuses := s.excuses()
	// A time that seems to be in the future goes by the clock of its append.
	if happened.Add(d.ahead) > f.stamp.at.Add(f.stamp.wrongBy) {
		excuses = append(excuses, f.stamp.excuses()...)
	}
	for _, e := range excuses {
		allowed = leeway{allowed.early + e.early, allowed.late + e.late}
	}
	off := at.billed().Sub(happened)
	return -allowed.early <= off && off <= allowed.late
}

// corrected reports whether the event's time came from a clock that was in doubt, and it is billed at when that clock showed it.
func (h *history) corrected(f *fact, at place) bool {
	if h.mayGetOwnTimeBack(f) && f.backAtOwnTime(at) {
		return true
	}
	return f.dated != nil && (f.dated.mayBeShifted() && h.fits(f, at, f.dated.happened, f.dated.stamp) ||
		slices.ContainsFunc(f.rivals, func(r stamp) bool { return r.mayBeShifted() && h.fits(f, at, r.at, r) }))
}

// mayGetOwnTimeBack reports whether an event was moved under an unchecked clock, though its caller's time was right.
func (h *history) mayGetOwnTimeBack(f *fact) bool {
	return f.dated != nil && f.saved.Moved && f.stamp.doubt != nil && f.event.Time.Sub(f.dated.happened).Abs() <= h.check.allowedError()
}

// backAtOwnTime reports whether an event that its append moved lands at its caller's time. If the floor had passed that
// time, the event must be billed at exactly that time, and land before where it was saved, no later than a floor can have been.
func (f *fact) backAtOwnTime(at place) bool {
	atFloor := at.billed() == f.event.Time && at.time < f.saved.Time && at.time <= f.stamp.at.Add(2*time.Second)
	return at.time == f.event.Time || atFloor
}

// keptInOrder reports whether an event is listed as guessed, and is billed with an earlier append of its sandbox, because
// the wall clock stepped back and showed both times twice. A daemon that had read that clock would have sent the same events.
func (c *checker) keptInOrder(f *fact, at place) bool {
	follows := func(other *fact) bool {
		return other.host == f.host && other.event.Sandbox == f.event.Sandbox && other.order < f.order && other.event.Time == at.billed()
	}
	if !at.guessed || at.billed() < f.event.Time || !slices.ContainsFunc(c.facts, follows) {
		return false
	}
	last := map[string]*showing{}
	for _, s := range f.host.showings {
		if was := last[s.bootID]; was != nil {
			step := was.wallError() - s.wallError()
			if at.billed().Sub(f.event.Time) <= step && s.first <= f.event.Time && at.billed() <= was.last {
				return true
			}
		}
		last[s.bootID] = s
	}
	return false
}

// checkSmallMove fails a bare time that was true, and that a correction within the skew has moved with no mark.
// The other checks allow such an error, since they cannot tell it from the difference between two right clocks.
func (h *history) checkSmallMove(f *fact, at place) {
	given := f.event.Time
	bare := given != event.Unset && f.event.Hold == "" && f.event.Hints == nil
	moved := at.billed().Sub(given).Abs()
	wasTrue := f.dated.ahead == 0 && given.Sub(f.dated.happened).Abs() <= time.Second
	// A clock that is slow beyond detection takes a true time for a future one, and moves it back. fits has the same excuse.
	mayBeSlow := slices.ContainsFunc(f.stamp.excuses(), func(e excuse) bool { return e.early > 0 })
	seemedAhead := mayBeSlow && given > f.stamp.at.Add(f.stamp.wrongBy+maxSkew)
	clamped := seemedAhead && at.billed() < given
	if bare && wasTrue && !clamped && f.stamp.canMark && !at.guessed && moved != 0 && moved <= maxSkew {
		fail("P9", "%v lands as %+v. It was rightly dated %s, and is billed at %s with no mark", f, at, show(given), show(at.billed()))
	}
}

// lostItsCorrection reports whether an event is listed as guessed and is billed at a wrong clock's reading, because a recovery
// has lost the copy of the event that another copy of the journal had corrected.
func (h *history) lostItsCorrection(f *fact, at place, s stamp) bool {
	return at.guessed && s.doubt != nil && s.wrong() && at.billed() == at.first && f.host.copied && h.earlier != nil && h.earlier.has(f)
}

// checkDated holds an event with a hold or a caller's time to when it really happened, unless the bill lists the event.
func (h *history) checkDated(f *fact, at place) {
	d, w := f.dated, h.check.world
	if d == nil {
		return
	}
	w.reached["hold or caller's time checked by true time"]++
	h.checkSmallMove(f, at)
	if h.fits(f, at, d.happened, d.stamp) {
		return
	}
	if h.lostItsCorrection(f, at, d.stamp) {
		w.reached["uncorrected time that is listed"]++
		return
	}
	byRival := slices.ContainsFunc(f.rivals, func(rival stamp) bool { return h.fits(f, at, rival.at, rival) })
	if byRival && at.guessed {
		w.reached["misplaced caller's time that is listed"]++
		return
	}
	if byRival && !f.stamp.canMark {
		w.reached["excuse needed: two clocks showed a time, at level 1"]++
		return
	}
	if d.fromWall && !d.shown.looked && d.shown != d.by.showing && d.shown.wallError().Abs() > maxSkew/2 {
		w.reached["excuse needed: a wrong clock came and went between two looks"]++
		return
	}
	if forgot := f.host.flipped || d.by.wasFull; forgot && (d.wrong() || d.wall.Sub(d.at).Abs() > maxSkew/2) {
		w.reached["excuse needed: the disk has no record of a wrong clock"]++
		return
	}
	fail("P9", "%v lands as %+v, is billed at %s, and happened at %s. It was dated %s (hold %q) at %s, when the wall clock was off by %v and the journal by %v, and appended at %s; its excuses are %v",
		f, at, show(at.billed()), show(d.happened), show(f.event.Time), f.event.Hold, show(d.at), d.wall.Sub(d.at), d.wrongBy, show(f.stamp.at), d.excuses())
}

// checkDuration holds two stamps of one clock to the time between them.
func (h *history) checkDuration(f *fact, at place) {
	s := f.stamp
	if !s.own {
		return
	}
	before := h.lastStamped[s.by]
	if h.lastStamped[s.by] = f; before == nil || f.host.flipped {
		return
	}
	q, was := before.stamp, h.landed[before]
	if q.bootID != s.bootID || q.lostTime != s.lostTime || (q.wrongBy-s.wrongBy).Abs() > 50*ms || q.doubt != s.doubt {
		return
	}
	// Nothing says which of them came before a freeze, or which a cell that was misled had dated.
	if s.unheard > 0 || s.doubt != nil && (s.by.lostTime > s.lostTime || h.check.misled != leeway{}) {
		return
	}
	// Each copy of a journal dates a lost boot by its own next one, and the cell does not say how another has.
	// At level 2, that excuses only an event that the bill lists.
	excused := h.check.tracking == nil || at.guessed || was.guessed
	if s.doubt != nil && (f.host.copied || f.host.adoptedCopy) && s.mayBeShifted() && excused {
		return
	}
	h.check.reached["duration checked"]++
	// The first can be early by a freeze that a welcome showed only between the two, as nothing says that it came after it.
	if off := at.billed().Sub(was.billed()) - s.at.Sub(q.at); off.Abs() > 500*ms && (off-q.unheard).Abs() > 500*ms {
		fail("P9", "%v lands as %+v, and %v as %+v, so the time between them is billed with an error of %v", before, was, f, at, off)
	}
}

func (p *plan) addFault(name string) {
	if !p.has(name) {
		p.faults = append(p.faults, faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })])
	}
}
