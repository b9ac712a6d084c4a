package stamp

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// borrowWithin is the longest that a reading of the cell clock may have been on its way, if it is to
// replace the wall clock.
const borrowWithin = 2 * time.Second

// CeilingLead is how far above the floor the journal puts its ceiling. After a crash the floor is the ceiling, so this
// is also how far ahead of a sound clock the floor can be.
const CeilingLead = 1500 * time.Millisecond

// ErrTimeUnknown means that the clocks disagree, and nothing says which is right.
var ErrTimeUnknown = errors.New("the time is not known")

// Timekeeper decides what time it is, from the host's clocks and the cell's. It touches no file.
type Timekeeper struct {
	bootID       string
	maxSkew      time.Duration
	Basis        Basis
	CellClock    event.Time // Unset while cut off
	contradicted bool       // the cell clock disagrees, and nothing shows which is right
	cellAhead    bool       // while contradicted: its last reading was further ahead of the journal's time than the skew
	cellBehind   bool       // its last reading was over a second behind the host's clocks
}

// NewTimekeeper returns a timekeeper that does not know the time yet.
func NewTimekeeper(bootID string, maxSkew time.Duration) Timekeeper {
	return Timekeeper{bootID: bootID, maxSkew: maxSkew}
}

// Basis is the time when the clocks last agreed, tied to the boot-time clock.
type Basis struct {
	BootID string        `json:"boot_id"`
	Boot   time.Duration `json:"boot"`
	Time   event.Time    `json:"time"` // Unset if they have not since the boot
	// WrongWall is the offset of a wall clock that is known to be wrong.
	WrongWall *clock.Offset `json:"wrong_wall,omitzero"`
	// Proven says that the cell had proven the time. Only then does it outweigh another machine's clock.
	Proven bool `json:"proven,omitzero"`
	// Borrowed marks a time that release 0.1 took from the cell clock with no evidence.
	Borrowed bool `json:"borrowed,omitzero"`
}

func (a *Basis) offset() clock.Offset { return clock.OffsetOf(a.Time, a.Boot) }

// usable reports whether a stored basis holds for this boot.
func (a *Basis) usable(bootID string, now clock.Now) bool {
	return a.BootID == bootID && a.Boot <= now.Boot && !a.Borrowed
}

// wallState is how the wall clock stands to the basis.
type wallState int

const (
	wallFresh   wallState = iota // there is no basis
	wallSteady                   // it agrees
	wallWrong                    // it differs, and the cell has sided with the basis
	wallStepped                  // it differs: either it is wrong, or the machine was paused
)

func (k *Timekeeper) agree(a, b clock.Offset) bool { return a.Within(k.maxSkew, b) }

func (k *Timekeeper) wallState(now clock.Now) wallState {
	switch a := &k.Basis; {
	case a.Time == event.Unset:
		return wallFresh
	case k.agree(now.WallOffset(), a.offset()):
		return wallSteady
	case a.WrongWall != nil && k.agree(now.WallOffset(), *a.WrongWall):
		return wallWrong
	}
	return wallStepped
}

// Reading is the journal's time.
type Reading struct {
	Time      event.Time
	Wall      event.Time
	Boot      time.Duration
	Fault     bool          // the wall clock is not believed, and time comes from the basis
	Blind     bool          // there is no basis
	Unchecked bool          // time may have to be shifted, so nothing may be promised by it
	Stamp     event.Time    // only in an append: when it was called, which is before any wait for a grant
	Called    time.Duration // the same, on the boot-time clock
	Least     event.Time    // only in an append: the earliest that its events can land, if that is above the floor
	ByWall    bool          // in a lookup, and for a tracker's event: a time that the wall clock has shown is its reading, though it be near the journal's
	ByJournal bool          // only in an append: its events' times are by the journal's clock
	ByClock   Clock         // and by this one, if it is set
}

// ReadClocks decides what time it is. The basis moves only with the cell clock, so a series of small
// steps cannot walk a host that is cut off away from true time.
func (k *Timekeeper) ReadClocks(now clock.Now) Reading {
	r := Reading{Time: min(max(now.Wall, 1), event.MaxTime), Wall: min(max(now.Wall, 1), event.MaxTime), Boot: now.Boot, Unchecked: k.contradicted}
	switch state := k.wallState(now); state {
	case wallFresh:
		r.Blind, r.Unchecked = true, true
	case wallWrong, wallStepped:
		r.Time, r.Fault = k.Basis.offset().At(now.Boot), true
		r.Unchecked = r.Unchecked || state == wallStepped
	case wallSteady:
	}
	return r
}

// isAhead reports whether another clock's time is further ahead of the journal's than the skew.
func (k *Timekeeper) isAhead(t event.Time, now clock.Now) bool { return t > k.Time(now).Add(k.maxSkew) }

// behind reports whether the machine may have been paused, so that the times from now on may have to be shifted forward.
func (k *Timekeeper) behind(now clock.Now) bool {
	at := k.ReadClocks(now)
	return at.Unchecked && !at.Blind && (k.contradicted && k.cellAhead || k.isAhead(at.Wall, now))
}

// CellTime is a reading of the cell clock.
type CellTime struct {
	Time  event.Time
	Doubt clock.Doubt
	Delay time.Duration // the longest that it can have been on its way, if that is known
}

// judge returns the basis that a reading of the cell clock justifies, if any. Only a host with no
// basis takes the cell's word alone. Any other needs one of its own two clocks to agree.
func (k *Timekeeper) judge(c CellTime, now clock.Now) (Basis, bool) {
	earliest, wall := clock.OffsetOf(c.Time, now.Boot), now.WallOffset()
	latest := clock.OffsetOf(c.Time.Add(c.Delay), now.Boot)
	nearest := func(o clock.Offset) clock.Offset { return min(max(o, earliest), latest) }
	fits := func(o clock.Offset) bool { return c.Doubt != clock.Unknown && k.agree(o, nearest(o)) }
	basisAt := func(o clock.Offset) Basis {
		a := Basis{BootID: k.bootID, Boot: now.Boot, Time: o.At(now.Boot)}
		a.Proven = c.Doubt == clock.Proven && fits(o) || k.Basis.Proven && o == k.Basis.offset()
		if !k.agree(wall, o) {
			a.WrongWall = new(wall)
		}
		return a
	}
	state, kept := k.wallState(now), k.Basis.offset()
	switch {
	case state == wallFresh && fits(wall):
		return basisAt(nearest(wall)), true
	case state == wallFresh:
		return basisAt(earliest), c.Doubt == clock.Proven && c.Delay <= borrowWithin
	case fits(kept):
		return basisAt(kept), state == wallSteady || c.Doubt <= clock.Agreed
	case fits(wall) && (state == wallSteady || c.Doubt == clock.Proven):
		return basisAt(nearest(wall)), true
	}
	// A carried time is never too high, so a cell clock that is behind it proves nothing. One that is
	// ahead may show a pause of this machine, even if the cell doubts it.
	unopposed := kept > latest || c.Doubt == clock.Unknown && k.agree(kept, nearest(kept))
	return basisAt(kept), k.Basis.Proven && state != wallStepped && unopposed
}

// Observe takes a reading of the cell clock that came after the welcome, and so after an unknown
// delay. It may put the time in doubt, and only Settle ends that.
func (k *Timekeeper) Observe(c CellTime, now clock.Now) {
	if k.CellClock = c.Time; k.Basis.Time == event.Unset {
		return
	}
	cell, a := clock.OffsetOf(c.Time, now.Boot), &k.Basis
	switch next, known := k.judge(c, now); {
	case !known || next.offset() != a.offset():
		k.contradicted, k.cellAhead = true, k.isAhead(c.Time, now)
	case c.Doubt <= clock.Agreed && k.agree(cell, a.offset()):
		a.Proven = next.Proven
		k.follow(cell, now)
	}
}

// follow makes up for the drift of the boot-time clock. The cell's reading is low by its delay, so
// within a second above it the host's own clocks decide.
func (k *Timekeeper) follow(cell clock.Offset, now clock.Now) {
	a := &k.Basis
	own := a.offset()
	if k.wallState(now) == wallSteady {
		own, a.WrongWall = now.WallOffset(), nil
	}
	most := cell + clock.Offset(time.Second.Microseconds())
	target := min(max(own, cell), most)
	if own > most && !k.cellBehind { // one such reading may only have been held up
		target = min(own, a.offset())
	}
	k.cellBehind = own > most
	a.Time, a.Boot = a.offset().Follow(target, min(now.Boot-a.Boot, time.Second)).At(now.Boot), now.Boot
}

// CanSettle reports whether a reading like this one would let Settle decide the time.
func (k *Timekeeper) CanSettle(c CellTime, now clock.Now) bool {
	_, known := k.judge(c, now)
	return known
}

// Testimony is the time by a clock that has not stepped, or Unset, and whether it is a proven time that
// both of the host's clocks have kept.
func (k *Timekeeper) Testimony(now clock.Now) (t event.Time, proven bool) {
	switch state := k.wallState(now); state {
	case wallFresh:
		return now.Wall, false
	case wallSteady, wallWrong:
		return k.Basis.offset().At(now.Boot), k.Basis.Proven && state == wallSteady
	default:
		return event.Unset, false
	}
}

// Disconnected stops the floor and the ceiling until the next reading of the cell clock.
func (k *Timekeeper) Disconnected() { k.CellClock = event.Unset }

// Time is the journal's time.
func (k *Timekeeper) Time(now clock.Now) event.Time { return k.ReadClocks(now).Time }

// ClockFault reports whether the wall clock is not believed.
func (k *Timekeeper) ClockFault(now clock.Now) bool { return k.contradicted || k.ReadClocks(now).Fault }

// Settle decides the time by a reading of the cell clock, and then calls shift. If that returns Unheard, the time stays undecided.
func (s *Clocks) Settle(c CellTime, now clock.Now, floor event.Time, shift func() error) error {
	k := s.keeper
	before, list := *k, slices.Clone(s.List)
	next, known := k.judge(c, now)
	k.cellAhead = !known && k.isAhead(c.Time, now)
	if k.contradicted = !known; !known {
		if k.Basis.Time != event.Unset {
			s.SpellOf(k.ReadClocks(now), now, floor) // so that the doubt outlives the process
		}
		ahead := now.Wall.Sub(c.Time).Round(time.Second)
		return fmt.Errorf("%w: the wall clock is %v from the cell clock, and nothing shows which is right", ErrTimeUnknown, ahead)
	}
	k.Basis, k.CellClock = next, c.Time
	err := shift()
	if _, unheard := errors.AsType[Unheard](err); unheard { // appends go on meanwhile, and a spell with no shift takes an unchecked clock
		*k, s.List = before, list
	}
	return err
}

// ResumeBasis takes up a stored basis, if that holds for this boot.
func (k *Timekeeper) ResumeBasis(stored Basis, now clock.Now) {
	if stored.usable(k.bootID, now) {
		k.Basis = stored
	}
}

// ResumeDoubt follows Load. The host's two clocks agree with each other after a pause, so only a pending spell recalls
// that the cell did not agree with them.
func (s *Clocks) ResumeDoubt() {
	s.keeper.contradicted = s.keeper.Basis.Time != event.Unset && s.pendingThisBoot()
}

// BootAt is when the journal's present clock showed a time.
func (r *Reading) BootAt(t event.Time) time.Duration { return r.Boot - r.Time.Sub(t) }

// Latest is the later of a reading's time and the time that the cell last checked, carried to that reading. The two differ
// because a wall clock that is believed can be a skew slow.
func (s *Clocks) Latest(at Reading) event.Time {
	if at.Blind {
		return at.Time
	}
	return max(at.Time, s.keeper.Basis.offset().At(at.Boot))
}
