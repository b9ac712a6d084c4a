package dst

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// The checks by true time. Every watermark and every stamp is checked. An error that nothing could have
// detected widens the check by its own size, in its own direction, for the events that it can have reached.

// allowedError is the most that clocks which agree can be wrong by. A host may be up to maxSkew from
// the cell clock, and that as far from the time that the replicas have kept.
func (w *world) allowedError() time.Duration {
	if w.cellClockWrong {
		return 2*maxSkew + 2*time.Second
	}
	return maxSkew + 2*time.Second
}

// leeway is how much further a time may be from the truth, either way.
type leeway struct{ early, late time.Duration }

func (l leeway) covering(wrongBy time.Duration) leeway {
	return leeway{max(l.early, -wrongBy), max(l.late, wrongBy)}
}

// weighClocks notes whether the cell can be misled now. That takes every replica's wall clock wrong
// alike, and none that has carried the right time on its boot-time clock.
func (w *world) weighClocks() {
	members := w.plan.replicas
	if w.plan.has("replica add or remove") {
		members = 3
	}
	for _, r := range w.replicas {
		alike := 0
		for _, other := range w.replicas {
			if other.wallIsWrong() && !other.carriesTime() && (other.skew-r.skew).Abs() <= 2*maxSkew {
				alike++
			}
		}
		// A survivor is the whole cell.
		if alike >= members || r == w.survivor && r.wallIsWrong() && !r.carriesTime() {
			w.misleading = w.misleading.covering(r.skew)
		}
	}
}

// carriesTime reports whether the replica has kept the right time, or has had no excuse to lose it.
func (r *replica) carriesTime() bool { return r.keptIn == r.bootID && r.keptOn == r.disk }

// noteKeptTime looks at a replica's part in the cell clock.
func (r *replica) noteKeptTime() {
	kept := r.core.KeptTime()
	if kept == nil {
		return
	}
	r.proven = kept.Proven
	if wrongBy := kept.Offset.At(r.clock().Boot).Sub(r.trueTime()); wrongBy.Abs() > maxSkew {
		r.weighClocks()
		r.keptIn = ""
		if excused := min(max(wrongBy, -r.misleading.early), r.misleading.late); excused != 0 {
			r.misled = r.misled.covering(excused)
			r.reached["excuse: every replica's clock was wrong alike"] = 1
		}
	} else if r.process.jobs == 0 { // so its file has been written
		r.keptIn, r.keptOn = r.bootID, r.disk
	}
}

// cellLeeway is how wrong the cell clock can have been, while it seemed right.
func (w *world) cellLeeway() leeway {
	l := w.misled
	var lost []time.Duration
	for _, r := range w.replicas {
		lost = append(lost, r.lostTime+r.frozenFor())
	}
	// One replica that was not frozen shows up the rest, unless they are left as the whole cell or the members change.
	slices.Sort(lost)
	if w.survivor != nil || w.check.current.earlier != nil || w.plan.has("replica add or remove") || lost[0] > 0 {
		l.early += lost[len(lost)-1]
	}
	return l
}

func (h *history) checkNotEarly(final event.Time) {
	w := h.check.world
	ahead := final.Sub(w.trueTime()) - w.allowedError()
	if ahead <= 0 {
		return
	}
	if ahead > w.cellLeeway().late {
		fail("P5", "the watermark, the frontier or the cutoff is %s, so windows have closed early", show(final))
	}
	w.reached["excuse needed: an early watermark"] = 1
}

// doubt is a stretch in which a journal did not know the time. It can span several boots.
type doubt struct {
	settledIn string        // the boot in which it ended
	lostTime  time.Duration // the machine's, by then
}

// stamp is the circumstances in which a journal gave an event its time.
type stamp struct {
	by        *host
	own       bool // the journal gave the time, and not the caller or a hold
	at, wall  event.Time
	wrongBy   time.Duration // the journal's clock
	floor     event.Time    // the highest bound that had been sent
	bootID    string
	suspended time.Duration // the machine, in that boot
	lostTime  time.Duration // the machine's, so far
	unheard   time.Duration // of that, what no welcome had shown yet
	doubt     *doubt        // nil if the journal knew the time
	canMark   bool          // the journal knew its cell at a level that has the field guessed
}

// stampNow notes that the journal is about to read its clock, for an event or a hold.
func (h *host) stampNow() stamp {
	h.noteDoubt()
	s := h.circumstances()
	if s.doubt != nil && s.wrong() {
		h.id.wrongStamps = append(h.id.wrongStamps, s)
	}
	return s
}

func (h *host) circumstances() stamp {
	return stamp{
		doubt: h.doubt, by: h, at: h.trueTime(), wall: h.clock().Wall, floor: h.promised,
		wrongBy: h.journal.Time(h.clock()).Sub(h.trueTime()), bootID: h.bootID, lostTime: h.lostTime, unheard: h.lostTime - h.lostTimeShown,
		suspended: h.suspendedFor(), canMark: h.journal.Level() >= cell.HighestLevel,
	}
}

// noteDoubt follows each of the host's steps.
func (h *host) noteDoubt() {
	switch unsettled := h.journal.Unsettled(h.clock()); {
	case unsettled && h.doubt == nil:
		h.doubt = new(doubt)
	case !unsettled && h.doubt != nil:
		h.doubt.settledIn, h.doubt.lostTime, h.doubt = h.bootID, h.lostTime, nil
	}
	h.noteWall()
}

func (s stamp) wrong() bool { return s.wrongBy.Abs() > maxSkew/2 }

// orphaned reports whether a stamp of the doubt may be settled without the boot-time clock that would date it:
// in another boot, on another machine, or with its spell destroyed.
func (d *doubt) orphaned(s stamp) bool {
	return d.settledIn != s.bootID || s.by.id.copied || s.by.id.adoptedCopy || s.by.id.flipped
}

// excuse is an error that nothing can detect.
type excuse struct {
	name string
	leeway
}

// excuses lists what can have misplaced the stamp.
func (s stamp) excuses() (all []excuse) {
	add := func(name string, l leeway) {
		if l != (leeway{}) {
			all = append(all, excuse{name, l})
		}
	}
	add("stamped after a freeze, before any welcome", leeway{early: s.unheard})
	// A host that knew the time, and had it right, has no use for the cell's.
	if s.doubt != nil || s.wrong() {
		add("the cell clock was wrong", s.by.cellLeeway())
	}
	d := s.doubt
	if d == nil {
		return all
	}
	if d.settledIn == "" {
		d.lostTime = s.by.lostTime + s.by.frozenFor()
	}
	add("unchecked, and then a freeze", leeway{late: d.lostTime - s.lostTime})
	if !d.orphaned(s) {
		return all
	}
	if s.wrong() {
		// It can be put anywhere between its floor and the next known time.
		add("a wrong clock whose boot is gone", leeway{max(s.at.Sub(max(s.floor, beginning)), 0) + maxSkew, s.by.trueTime().Sub(s.at)})
	}
	// A later clock that could have been right is believed, as it is more often a correction than a fault.
	var outvoted leeway
	for _, later := range s.by.id.wrongStamps {
		sameJournal := later.doubt == d || s.by.id.copied
		read := later.at.Add(later.wrongBy)
		plausible := read >= max(later.floor, beginning).Add(-2*maxSkew) && read <= s.by.trueTime().Add(maxSkew)
		if sameJournal && later.at >= s.at && later.doubt.orphaned(later) && plausible {
			outvoted = outvoted.covering(later.wrongBy)
		}
	}
	add("a later clock was wrong, and its boot is gone", outvoted)
	return all
}

// mayBeShifted reports whether the journal may yet find the event's clock wrong, and give it another time.
// If its boot is gone and had a wrong clock later, any other clock of that boot may be the one believed.
func (s stamp) mayBeShifted() bool {
	if s.doubt == nil {
		return false
	}
	laterInBoot := func(other stamp) bool { return other.doubt == s.doubt && other.bootID == s.bootID && other.at >= s.at }
	return s.wrong() || len(s.excuses()) > 0 || s.doubt.orphaned(s) && slices.ContainsFunc(s.by.id.wrongStamps, laterInBoot)
}

// lifted reports whether an event was saved at the time of its hold, or was stamped no more than a
// ceiling's lead below the floor, or below the watermark at which its host enrolled. Each is marked as
// moved if the floor was ahead of the clock.
func (f *fact) lifted() bool {
	return f.saved.Time == f.heldAt || f.stamp.own && f.saved.Time <= max(f.stamp.at.Add(2*time.Second), f.stamp.by.check.current.watermark)
}

// billed is where the billing rules place an event.
func (at place) billed() event.Time {
	if at.reported == event.Unset || at.clockFault {
		return at.time
	}
	return min(at.time, at.reported)
}

// checkTrueTime holds an event that the journal stamped to the time at which it really did.
func (h *history) checkTrueTime(f *fact, at place) {
	s, w := f.stamp, h.check.world
	if !s.own {
		return
	}
	w.reached["stamp checked by true time"]++
	off, excuses := at.billed().Sub(s.at), s.excuses()
	allowed := leeway{w.allowedError(), w.allowedError()}
	for _, e := range excuses {
		allowed = leeway{allowed.early + e.early, allowed.late + e.late}
		w.reached["excuse: "+e.name]++
	}
	if len(excuses) > 0 {
		w.reached["excuse: any"]++
	}
	switch {
	case h.lostItsCorrection(f, at, s):
		w.reached["uncorrected time that is listed"]++
	case off < -allowed.early || off > allowed.late:
		fail("P9", "%v lands as %+v, is billed at %s, and happened at %s; its excuses are %v", f, at, show(at.billed()), show(s.at), excuses)
	case off.Abs() > w.allowedError():
		w.reached["excuse needed: a stamp"]++
	case !f.host.badClock && !w.cellClockWrong && at.first != s.wall:
		fail("P5", "%v lands at %s with no trace of its own time, %s", f, show(at.time), show(s.wall))
	case s.wall.Sub(s.at).Abs() > maxSkew:
		w.reached["true time in spite of a clock"]++
	}
}
