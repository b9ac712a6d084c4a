// Package celltime decides the cell clock from the replicas' clocks and the hosts' testimony.
//
// Wall clocks can be wrong together, so no number of them outvotes another. A time is proven once every
// replica and every host in the minimum has agreed on it, or an operator has said so. Each machine then
// carries it on its boot-time clock, and only that outweighs a wall clock. With no proven time, any
// replica that differs, or that the caller still waits to hear, leaves the time unknown.
//
// A Keeper holds no goroutine, clock or file.
package celltime

import (
	"cmp"
	"iter"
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
	// Unproven says that some host has yet to agree, and so may be the only one with the right time.
	Unproven bool
	// Walls is how far the median of the replicas' wall clocks is ahead of it.
	Walls time.Duration
}

// Unsettled reports whether the replicas may promise nothing by the cell clock, unless a host does.
func (v Verdict) Unsettled() bool { return v.Doubt > clock.Agreed }

// Keeper is one replica's part in the cell clock.
type Keeper struct {
	own          *Kept
	survey       survey
	verdict      Verdict
	judgedAt     time.Duration
	dissentUntil time.Duration
	challenges   challenges
	wall         clock.Offset  // its own, at the last Judge
	leaptUntil   time.Duration // its wall clock leapt ahead so lately that the others' readings may be older
}

// Restore takes what Kept returned earlier in this boot.
func (k *Keeper) Restore(kept Kept) { k.own = &kept }

// Kept is this replica's kept time, or nil.
func (k *Keeper) Kept() *Kept { return k.own }

// Verdict is that of the last Judge.
func (k *Keeper) Verdict() Verdict { return k.verdict }

// Doubt is the doubt to tell hosts. A leap of this replica's wall clock may be a pause of every machine,
// and readings from before that would back the time that it has left too low.
func (k *Keeper) Doubt(now clock.Now) clock.Doubt {
	if now.Boot < k.leaptUntil || k.hasLeapt(now) {
		return max(k.verdict.Doubt, clock.Contested)
	}
	return k.verdict.Doubt
}

// hasLeapt reports whether the wall clock has stepped ahead since the last Judge, and away from the cell clock.
func (k *Keeper) hasLeapt(now clock.Now) bool {
	wall := now.WallOffset()
	return k.survey.readings != nil && wall > k.wall && !agree(wall, k.wall) && !agree(wall, k.verdict.Offset)
}

// Judge decides the cell clock anew. others are the replicas that have been heard, of a cell that has
// so many, this one included. A replica that belongs to no cell gives zero.
func (k *Keeper) Judge(others []Reading, replicas int, now clock.Now) {
	self := Reading{now.WallOffset(), k.own}
	if k.hasLeapt(now) {
		k.leaptUntil = now.Boot + dissentLasts
	}
	k.wall = self.Wall
	s := newSurvey(append(others, self), replicas)
	switch {
	case s.best == nil && s.unanimous() && s.complete:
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

// Testify takes a proven time that a host has carried on its boot-time clock.
func (k *Keeper) Testify(host clock.Offset, now clock.Now) {
	switch s := &k.survey; {
	case s.best != nil && agree(host, s.best.Offset):
		k.prove()
		k.challenges.witnessedAt = now.Boot
	case s.hasMajority() && agree(host, s.median):
		k.own = &Kept{Offset: s.median, Proven: true}
	default:
		k.dissentUntil = now.Boot + dissentLasts
	}
}

// Poll proves the replicas' time if there are hosts in the minimum, and every one agrees with it. hosts
// gives the clock of each, and whether it has shown one.
func (k *Keeper) Poll(hosts iter.Seq2[clock.Offset, bool]) {
	if k.verdict.Unsettled() || k.survey.best == nil || k.survey.best.Proven {
		return
	}
	polled := false
	for host, shown := range hosts {
		if !shown || !agree(host, k.verdict.Offset) {
			return
		}
		polled = true
	}
	if polled {
		k.prove()
	}
}

func (k *Keeper) prove() {
	if k.own != nil && !k.own.Proven && agree(k.own.Offset, k.survey.best.Offset) {
		k.own = &Kept{Offset: k.own.Offset, Proven: true}
	}
}

// Accept takes an operator's word that the replicas' wall clocks are right.
func (k *Keeper) Accept() error {
	s := &k.survey
	if !s.unanimous() {
		return cell.Errorf(cell.Conflict, "the replicas' clocks differ from one another by more than %v: correct them first", Tolerance)
	}
	k.own, k.challenges.acceptedAt = &Kept{Offset: s.median, Proven: true}, k.judgedAt
	return nil
}

// survey is the readings of one moment.
type survey struct {
	readings []Reading // by their wall clocks
	quorum   int
	complete bool         // every replica has been heard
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
	s := survey{readings: readings, quorum: replicas/2 + 1, complete: len(readings) == replicas, median: readings[(len(readings)-1)/2].Wall}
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

// unanimous reports whether most replicas have been heard, and none of their wall clocks differs.
func (s *survey) unanimous() bool { return s.hasMajority() && s.wallsFor(s.median) == len(s.readings) }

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
	if s.best == nil {
		return Verdict{Offset: s.median, Doubt: clock.Unknown, Unproven: true}
	}
	walls := event.Time(s.median).Sub(event.Time(s.best.Offset))
	switch {
	case !s.best.Proven && (!s.unanimous() || !agree(s.median, s.best.Offset) || hostDissents):
		return Verdict{Offset: s.best.Offset, Doubt: clock.Unknown, Unproven: true, Walls: walls}
	case !s.best.Proven:
		return Verdict{Offset: s.median, Doubt: clock.Agreed, Unproven: true}
	case s.backing(s.best.Offset) != byWallClock:
		return Verdict{Offset: s.best.Offset, Doubt: clock.Contested, Walls: walls}
	case hostDissents || slices.ContainsFunc(s.readings, s.dissents):
		return Verdict{Offset: s.median, Doubt: clock.Agreed}
	}
	return Verdict{Offset: s.median, Doubt: clock.Proven}
}

// dissents reports whether a replica's two clocks agree with each other, and neither with the best time.
func (s *survey) dissents(r Reading) bool {
	return r.steady() && !agree(r.Kept.Offset, s.best.Offset) && !agree(r.Wall, s.best.Offset)
}
