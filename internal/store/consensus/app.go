package consensus

import (
	"iter"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// App is the replicated state machine and its leader. Its methods are called on the loop only, but for Pins, Replay and Unwind.
type App interface {
	upkeep.App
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
	// GiveUp captures the applied state before a recovery cuts off committed entries. The function that it returns
	// is called once, off the loop, with those and any others that are yet to be applied. It saves parts for the new
	// life to propose again, at least one and until that fails, and returns a note of what it must not forget.
	GiveUp(earlierNote []byte) func(entries iter.Seq[CutEntry], save func(part []byte) bool) (note []byte)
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

// CutEntry is a committed entry, as of the life that a recovery ends. One that cannot be read has a term and no data.
type CutEntry struct {
	Term    uint64
	Data    []byte
	Applied bool
	Part    bool // Data is a part that was saved with the earlier note. These come last.
}

// Salvage gives each leader the parts from GiveUp, from the first.
type Salvage interface {
	// Next returns nil if the next has yet to be read, or there are no more.
	Next() (part []byte, more bool)
	// Done says that the entry which is being proposed is the last that comes of them.
	Done()
	// Keep says that of this pass over them. They are kept, and Next begins again.
	Keep()
	// Since returns some of the applied entries that have followed the recovery, from an index or else the first,
	// and the index after them. That is zero if they have yet to be read. It leaves out any that cannot be.
	Since(from uint64) (entries []CutEntry, next uint64)
}

// Identity is what all replicas of a cell agree on outside the log.
type Identity = datadir.Identity

// Life is a life of the cell that a recovery ended.
type Life = datadir.Life

// Unwinding is what App.Unwind returns.
type Unwinding = upkeep.Unwinding
