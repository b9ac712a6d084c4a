// Package lineage says who a journal is: its host, its present and earlier epochs, and the runs that name its events.
//
// A State is a value. Its methods return the next state and change nothing, so the journal can write that state to
// the disk before it acts on it. Only Read and Traces touch files.
//
// # Invariants
//
//  1. An event's name, which is its run and its place in that run, is the same in every epoch and copy of the journal.
//  2. A run is in the stored state before its first event is saved. Traces finds it again if an older state is restored.
//  3. A request for an epoch is stored as Next before the cell hears of it, so asking again gets the same epoch.
//  4. A copy never owns its epoch. AsCopy sets Shared, and only a new epoch is without it.
//  5. Encode uses the lowest version that no older release would misread.
package lineage

import (
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

// place is a position in the journal's whole history.
type place = retryid.Position

// Position is a place in one epoch: just after the event at Seq.
type Position = wal.Position
