package consensus

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/givenup"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// App is the replicated state machine and its leader. Its methods are called on the loop only, but for Pins, Replay and Unwind.
type App interface {
	upkeep.App
	givenup.App
	// Restore replaces all state by a checkpoint taken after entry index; data is empty in a new
	// cell. It is the first call, and comes again whenever the replica starts over.
	Restore(id Identity, index uint64, data []byte) error
	// Apply gets every later committed entry, in order. data is empty for Raft's own entries.
	// It is never changed afterwards, so it may be kept.
	Apply(index, term uint64, data []byte, now clock.Now)
	// Lead says that this replica leads and has applied everything from earlier terms.
	Lead(term uint64, now clock.Now)
	// Follow ends Lead and voids what was proposed. It comes again when the leader, which may be
	// unknown (""), changes.
	Follow(leader string, now clock.Now)
	// Propose is polled between Lead and Follow, after each batch of input and each Tick, until it
	// returns no data. Data gets the index p.NextIndex, or else Follow comes. soon asks for
	// another poll within a few milliseconds. There are no polls during a hand-over.
	// The App may reuse the data's memory at the next poll.
	Propose(p Pipeline, now clock.Now) (data []byte, soon bool)
	// Proves returns an index that had been committed when an entry was proposed, or zero.
	Proves(index uint64, data []byte) uint64
	// Snapshot captures the applied state, quickly. The function that it returns encodes that
	// state as a checkpoint, and is called once, off the loop.
	Snapshot() func() []byte
	// Confirmed reports whether the applied state has begun the present life, and any recovery is confirmed.
	Confirmed() bool
	// Confirms reports whether an entry would confirm a recovery.
	Confirms(data []byte) bool
	// AppliedWatermark is the watermark of the applied state.
	AppliedWatermark() event.Time
	// Level is the cell's level in the applied state. A replica that states a lower one is not admitted.
	Level() int
}

// Pipeline is what a leader needs to know to shape its next entry.
type Pipeline struct {
	NextIndex       uint64
	InFlightEntries int // proposed and not yet applied
	InFlightBytes   int64
	CellClock       event.Time
	Clocks          *celltime.Keeper // what stands behind CellClock; it may be kept, and used on the loop
	Space           int64            // bytes that a majority, this replica among them, can still store
	RoundTrip       time.Duration    // to the nearest follower, with no disk in it; zero if unknown
	Woke            time.Duration    // the boot time at which this replica last went on after a pause; messages may be queued from before
	Copies          *fanout.Board    // says which blocks the followers hold, and is told where the entry has them
	Levels          Levels
	GivenUp         []byte  // the last note from GiveUp, if this replica has one
	Salvage         Salvage // while this is set, the App takes nothing else into its entries
	Kept            Salvage // the same parts, once the App has been through them and kept them
}

// Identity is what all replicas of a cell agree on outside the log.
type Identity = datadir.Identity

// Life is a life of the cell that a recovery ended.
type Life = datadir.Life

// Unwinding is what App.Unwind returns.
type Unwinding = upkeep.Unwinding

// History is what an App knows of the age of the log.
type History = upkeep.History

// CutEntry is an entry that App.GiveUp reads.
type CutEntry = givenup.CutEntry

// Salvage gives a leader the parts that App.GiveUp saved.
type Salvage = givenup.Salvage
