// Package celltime decides the cell clock from the replicas' clocks and the hosts' testimony.
//
// Wall clocks can be wrong together, so a majority of them is not enough to move it. Once the clocks
// have agreed, each replica keeps that time on its boot-time clock. The cell clock leaves the kept time
// only when a host's clock shows that the wall clocks are right, or an operator says so.
//
// A Keeper holds no goroutine, clock or file.
package celltime

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// Tolerance is how far two clocks may differ and still agree.
	Tolerance = 5 * time.Second
	// near is how close a replica's wall clock must be to the others' time to give up its own. With
	// all of the tolerance, it could take a time that agrees with both sides of a dispute.
	near = time.Second
	// dissentLasts is how long a host's disagreement counts. Hosts report at least every second.
	dissentLasts = 3 * time.Second
)

// Kept is the time that a replica carries on its boot-time clock.
type Kept struct {
	Offset clock.Offset `json:"offset,string"`
	Proven bool         `json:"proven"`
}

// Reading is one replica's clocks, as offsets from the reader's boot-time clock.
type Reading struct {
	Wall clock.Offset
	Kept *Kept // nil if it has none
}

func agree(a, b clock.Offset) bool { return a.Within(Tolerance, b) }

// steady reports whether the wall clock has not stepped since the time was kept.
func (r Reading) steady() bool { return r.Kept != nil && agree(r.Wall, r.Kept.Offset) }

// Verdict is the cell clock and what stands behind it.
type Verdict struct {
	Offset clock.Offset
	Doubt  clock.Doubt
	// Unsettled says that the replicas may promise nothing by it, unless a host does.
	Unsettled bool
	// Walls is how far the median of the replicas' wall clocks is ahead of it.
	Walls time.Duration
}

// Keeper is one replica's part in the cell clock.
type Keeper struct {
	own          *Kept
	survey       survey
	verdict      Verdict
	judgedAt     time.Duration
	dissentUntil time.Duration
	borneOut     bool // a steady host has agreed with the kept time, even if that did not prove it
}

// Restore takes what Kept returned earlier in this boot.
func (k *Keeper) Restore(kept Kept) { k.own = &kept }

// Kept is this replica's kept time, or nil.
func (k *Keeper) Kept() *Kept { return k.own }

// Verdict is that of the last Judge.
func (k *Keeper) Verdict() Verdict { return k.verdict }

// Judge decides the cell clock anew. others are the replicas that have been heard, of a cell that has
// so many, this one included. A replica that belongs to no cell gives zero.
func (k *Keeper) Judge(others []Reading, replicas int, now clock.Now) {
	self := Reading{now.WallOffset(), k.own}
	s := newSurvey(append(others, self), replicas)
	switch {
	case s.best == nil && s.wallsFor(s.median) == replicas:
		s.best = &Kept{Offset: s.median}
		k.own = s.best
	case s.best == nil:
	case k.own != nil && agree(k.own.Offset, s.best.Offset):
		k.own = &Kept{Offset: k.own.Offset, Proven: k.own.Proven || s.best.Proven}
	case (!self.steady() || self.Wall.Within(near, s.best.Offset)) && s.backing(s.best.Offset) > alone:
		k.own = s.best // a steady clock that differs keeps its own time, as evidence against the others
	}
	if k.own != nil && s.hasMajority() && agree(k.own.Offset, s.median) {
		k.own = &Kept{Offset: k.own.Offset.Follow(s.median, now.Boot-k.judgedAt), Proven: k.own.Proven}
	}
	k.survey, k.verdict, k.judgedAt = s, s.verdict(now.Boot < k.dissentUntil), now.Boot
}

// Testify takes a host's time. A steady host has carried it on its boot-time clock since the clocks
// last agreed. Any other has just booted, and has only its wall clock.
func (k *Keeper) Testify(t event.Time, steady bool, now clock.Now) {
	s, host := &k.survey, clock.OffsetOf(t, now.Boot)
	unanimous := s.hasMajority() && s.wallsFor(s.median) == len(s.readings)
	switch {
	case s.best != nil && agree(host, s.best.Offset):
		k.borneOut = k.borneOut || steady
		if steady && unanimous && k.own != nil && agree(k.own.Offset, s.median) {
			k.own = &Kept{Offset: k.own.Offset, Proven: true}
		}
	case s.hasMajority() && agree(host, s.median) && (steady || s.best == nil || unanimous && !s.best.Proven && !k.borneOut):
		k.own, k.borneOut = &Kept{Offset: s.median}, false
	case steady:
		k.dissentUntil = now.Boot + dissentLasts
	}
}

// Accept takes an operator's word that the replicas' wall clocks are right.
func (k *Keeper) Accept() error {
	s := &k.survey
	if !s.hasMajority() || s.wallsFor(s.median) < len(s.readings) {
		return cell.Errorf(cell.Conflict, "the replicas' clocks differ from one another by more than %v: correct them first", Tolerance)
	}
	k.own = &Kept{Offset: s.median, Proven: true}
	return nil
}

// survey is the readings of one moment.
type survey struct {
	readings []Reading // by their wall clocks
	quorum   int
	median   clock.Offset // of two in the middle the earlier, since a slow clock only delays
	best     *Kept        // nil if no replica has kept a time
}

// backing is the support that a kept time has.
type backing int

const (
	alone       backing = iota
	byBootClock         // a majority agrees, by one clock or the other
	byWallClock
)

func newSurvey(readings []Reading, replicas int) survey {
	slices.SortStableFunc(readings, func(a, b Reading) int { return cmp.Compare(a.Wall, b.Wall) })
	s := survey{readings: readings, quorum: replicas/2 + 1, median: readings[(len(readings)-1)/2].Wall}
	for _, r := range readings {
		if r.Kept != nil && (s.best == nil || s.better(r.Kept, s.best)) {
			s.best = r.Kept
		}
	}
	return s
}

// better prefers the higher of two times that a majority backs, as a pause leaves a kept time too
// low. With no majority it prefers the lower, which closes nothing early.
func (s *survey) better(a, b *Kept) bool {
	backing := s.backing(a.Offset)
	switch {
	case backing != s.backing(b.Offset):
		return backing > s.backing(b.Offset)
	case a.Proven != b.Proven:
		return a.Proven
	case backing == alone:
		return a.Offset < b.Offset
	}
	return a.Offset > b.Offset
}

func (s *survey) count(matches func(Reading) bool) (n int) {
	for _, r := range s.readings {
		if matches(r) {
			n++
		}
	}
	return n
}

func (s *survey) wallsFor(t clock.Offset) int {
	return s.count(func(r Reading) bool { return agree(r.Wall, t) })
}

func (s *survey) hasMajority() bool { return s.quorum > 0 && s.wallsFor(s.median) >= s.quorum }

func (s *survey) backing(t clock.Offset) backing {
	switch {
	case s.wallsFor(t) >= s.quorum:
		return byWallClock
	case s.count(func(r Reading) bool { return agree(r.Wall, t) || r.Kept != nil && agree(r.Kept.Offset, t) }) >= s.quorum:
		return byBootClock
	}
	return alone
}

func (s *survey) verdict(hostDissents bool) Verdict {
	switch {
	case s.best == nil && s.hasMajority():
		return Verdict{Offset: s.median, Doubt: clock.Agreed, Unsettled: true}
	case s.best == nil:
		return Verdict{Offset: s.median, Doubt: clock.Unknown, Unsettled: true}
	case s.backing(s.best.Offset) != byWallClock:
		walls := event.Time(s.median).Sub(event.Time(s.best.Offset))
		return Verdict{Offset: s.best.Offset, Doubt: clock.Contested, Unsettled: true, Walls: walls}
	}
	replicaDissents := slices.ContainsFunc(s.readings, func(r Reading) bool { return r.steady() && !agree(r.Kept.Offset, s.best.Offset) })
	if !s.best.Proven || replicaDissents || hostDissents {
		return Verdict{Offset: s.median, Doubt: clock.Agreed}
	}
	return Verdict{Offset: s.median, Doubt: clock.Proven}
}
