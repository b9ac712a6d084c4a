// Package recall reads from the cell's log what other journals of the same host have landed.
//
// A journal that has been replaced, restored or copied lacks those events' ids, so it can save a retry as a new event.
// A Recaller knows how much of the log the journal's ids cover, and begins a Reading for the rest. The Reading stores
// the ids, finds the journal's own repeats, and corrects the times that the other journal's events disprove.
// The journal's own ids are read in the same way if damage has taken them.
//
// # Invariants
//
//  1. A journal ships no event after a welcome until the Reading for that welcome is Done. One that has none may send bounds.
//  2. A repeat that would change a bill is never sent. If nothing can show whether an event has landed, the cell comes to owe it.
//  3. The file recalled is written only after the ids that it covers are durable. Losing it costs only another reading.
package recall

import (
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// moment is a time that may still have to be shifted with a spell.
type moment = running.Moment

// place is a position in the journal's whole history.
type place = retryid.Position
