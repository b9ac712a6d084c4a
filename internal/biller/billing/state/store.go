// Package state keeps each sandbox's steps between slices: in memory, in scratch files, in checkpoints
// and in the archive. It applies no billing rule.
package state

import (
	"sync/atomic"

	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/guard"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// Store holds the steps of every sandbox that the slices so far have had: in memory, in scratch files
// or in the archive. Its methods must not overlap, but for those that work on one shard.
type Store struct {
	Config
	Shards  [ident.Shards]Shard
	Unnamed Shard // the sandboxes of release 0.1 that no event has named yet
	// Runs is the archive. The list is replaced and never changed, so a checkpoint may share it.
	Runs []history.Run

	Departures [ident.Shards]Departures

	Forgetting Forgetting
	Sifting    int64 // the saved Book that a Merge is reading, or 0
	lastSaved  int64 // the file of this Store's last Snapshot
	mayForget  bool  // whether this biller's own setting allows the horizon

	// HasStowed is set whenever sandboxes go to a scratch file. They come back from there with Prepaid false.
	HasStowed atomic.Bool

	nextFile int64
	Merging  int64        // the file that a Merge is writing, or 0
	held     atomic.Int64 // the bytes of the sandboxes in memory
	isLarge  bool         // whether those were a quarter of the Budget, at the last Measure
	sweeps   sweeps
}

// Config is what a Store depends on.
type Config struct {
	Cells int
	*ident.Names
	Budget *memory.Budget
	Pool   spread.Pool
	Pages  history.Store
	// Guard is the Book's. CopyTo may be called within its Read.
	Guard *guard.Guard
}

// New returns an empty Store, whose files are numbered from firstFile on, which is above 0.
func New(config Config, firstFile int64) *Store {
	st := &Store{Config: config, nextFile: firstFile}
	st.Unnamed.Unnamed = true
	return st
}

// MostOlderBytes is how much of a running sandbox's past waits in memory, to be archived as one record. In time that is
// half of a sandbox, and every checkpoint repeats it. So none waits once the sandboxes take a good part of the memory.
func (st *Store) MostOlderBytes() int {
	if st.isLarge {
		return 0
	}
	return 256
}

// Measure tells the Budget what the sandboxes now take.
func (st *Store) Measure() {
	held := st.Unnamed.HeldBytes()
	for i := range st.Shards {
		held += st.Shards[i].HeldBytes()
	}
	stowed, _ := st.Stowed()
	st.Budget.Crowded.Store(stowed > 0)
	st.held.Store(held)
	st.isLarge = stowed > 0 || held > st.Budget.MaxBytes/4
	st.Budget.Sandboxes.Store(held + st.RetiredBytes())
}

func (st *Store) shardAt(part int) *Shard {
	if part == unnamedPart {
		return &st.Unnamed
	}
	return &st.Shards[part]
}

// Empty drops every sandbox and the archive, so that the Store can Load again.
func (st *Store) Empty() {
	for i := range st.Shards {
		sh := &st.Shards[i]
		sh.preserve()
		sh.packed.Release()
		sh.Retired.Release()
		*sh = Shard{stowed: stowage{file: sh.stowed.file}}
	}
	st.Unnamed, st.Runs = Shard{Unnamed: true}, nil
	st.ForgetDepartures()
	st.Measure()
}

// ClearPrepaid makes Prepaid false for every sandbox.
func (st *Store) ClearPrepaid() {
	for i := range st.Shards {
		st.Shards[i].preserve()
		st.Shards[i].clearPrepaid()
	}
}
