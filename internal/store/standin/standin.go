// Package standin decides when a spare replica votes in place of a dead voter, and when it gives the vote back.
//
// Each of a cell's addresses that is not a spare's is a seat. A seat is held by its own replica, or by the spare that
// stands in for that replica. The package holds no goroutine, clock or socket: package consensus describes the
// replicas at each tick, and the leader carries out the swaps.
package standin

import (
	"maps"
	"slices"
	"time"
)

const (
	// DefaultAfter is how long a voter must have been dead before a spare takes its place. Most reboots take less.
	DefaultAfter = time.Minute
	// A voter that has returned must keep up for this part of that time, so that a crash loop does not get the vote back.
	probationParts = 12
	// longestStep is the most time that one observation adds. A longer gap was the observer's own pause.
	longestStep = 250 * time.Millisecond
)

// Replica is what the observer knows of one of the cell's addresses.
type Replica struct {
	Addr        string
	Spare       bool
	StandsInFor string // the seat that this spare holds, or empty
	Votes       bool
	Up          bool   // the replica was heard a moment ago
	Ready       bool   // the replica has caught up since it started, and can write
	Lags        bool   // the replica lacks entries that were committed a second or two ago; only a leader knows
	Stored      uint64 // the last entry that the replica has acknowledged; only a leader knows
}

func (r Replica) caughtUp() bool { return r.Up && r.Ready && !r.Lags }

// Swap gives the vote of a seat to the replica at In, and takes it from the replica at Out. Out is empty if no voter held the seat.
type Swap struct{ Seat, In, Out string }

// Watch times how long each seat has gone without a working voter. Followers keep a Watch too, so that an election does not restart the count.
type Watch struct {
	// After is how long a seat may go without a working voter.
	After    time.Duration
	replicas []Replica
	records  map[string]record
	at       time.Duration
}

// record is what a Watch remembers of one address.
type record struct {
	stored   uint64
	unfilled time.Duration // for which the address has not had a working voter
	caughtUp time.Duration // for which the replica has kept up without a break
}

// Observe takes the state of all the cell's addresses at a boot time.
func (w *Watch) Observe(replicas []Replica, now time.Duration) {
	step := min(now-w.at, longestStep)
	w.replicas, w.at = replicas, now
	if w.records == nil {
		w.records = map[string]record{}
	}
	maps.DeleteFunc(w.records, func(addr string, _ record) bool {
		return !slices.ContainsFunc(replicas, func(r Replica) bool { return r.Addr == addr })
	})
	for _, r := range replicas {
		was := w.records[r.Addr]
		next := record{stored: r.Stored}
		// A voter that answers but stores nothing, as with a hung disk, is as useless as a silent one.
		works := r.Votes && r.Up && (!r.Lags || r.Stored > was.stored)
		idleSpare := r.Spare && !r.Votes
		if !works && !idleSpare {
			next.unfilled = was.unfilled + step
		}
		if r.caughtUp() {
			next.caughtUp = was.caughtUp + step
		}
		w.records[r.Addr] = next
	}
}

// Next returns the swap that is due after the last observation, if any. Filling a seat comes before giving one back.
func (w *Watch) Next() (Swap, bool) {
	if swap, due := w.nextIn(); due {
		return swap, true
	}
	return w.nextBack()
}

func (w *Watch) nextIn() (Swap, bool) {
	spare, found := w.find(func(r Replica) bool { return r.Spare && !r.Votes && r.caughtUp() })
	if !found {
		return Swap{}, false
	}
	for _, seat := range w.replicas {
		holder := w.holder(seat)
		switch {
		case seat.Spare || w.records[holder.Addr].unfilled < w.After:
		case holder.Votes:
			return Swap{Seat: seat.Addr, In: spare.Addr, Out: holder.Addr}, true
		case w.voters()%2 == 0:
			// The seat's disk was replaced, and the copy may take hours. With an odd number of voters, one more would outlive no more failures.
			return Swap{Seat: seat.Addr, In: spare.Addr}, true
		}
	}
	return Swap{}, false
}

func (w *Watch) nextBack() (Swap, bool) {
	for _, seat := range w.replicas {
		if holder := w.holder(seat); holder.Addr != seat.Addr && w.records[seat.Addr].caughtUp > w.After/probationParts {
			return Swap{Seat: seat.Addr, In: seat.Addr, Out: holder.Addr}, true
		}
	}
	return Swap{}, false
}

// holder returns the spare that stands in for a seat, or else the seat's own replica.
func (w *Watch) holder(seat Replica) Replica {
	if spare, found := w.find(func(r Replica) bool { return r.StandsInFor == seat.Addr }); found {
		return spare
	}
	return seat
}

func (w *Watch) find(match func(Replica) bool) (Replica, bool) {
	if i := slices.IndexFunc(w.replicas, match); i >= 0 {
		return w.replicas[i], true
	}
	return Replica{}, false
}

func (w *Watch) voters() (n int) {
	for _, r := range w.replicas {
		if r.Votes {
			n++
		}
	}
	return n
}
