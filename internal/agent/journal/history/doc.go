// Package history reads a journal's saved events as one sequence, across all of its epochs.
//
// The ids and the running sandboxes are both drawn from the events, and both outlive their segments. Each has
// files that reach some place in the history, and takes the rest from View.Replay at a start.
//
// # Invariants
//
//  1. Places are ordered by epoch and then by seq, and a replay visits events in that order.
//  2. A replay changes no event and no file.
package history

import (
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
)

// place is a position in the journal's whole history.
type place = retryid.Position
