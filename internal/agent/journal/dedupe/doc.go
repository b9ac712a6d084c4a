// Package dedupe decides whether an appended event is new, a retry, or too old to tell from a retry.
//
// Package retryid stores the ids. A Guard loads them, and knows which ids may have been lost. An Admission judges
// the events of one append.
//
// # Invariants
//
//  1. An event with a remembered id gets the result of its first try, or ErrIDConflict if its content differs.
//  2. An event with an unknown id is refused if its own time is from before the ids that are remembered. The exception is
//     a time that the wall clock has just shown, since a slow clock would otherwise have every event refused.
//  3. A future time that a retry can have is durable before its event is. The caller ensures that with BeginWrite.
//  4. The content hash of an event never changes between releases, since stored ids keep such hashes.
package dedupe

import (
	"encoding/binary"

	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
)

// place is a position in the journal's whole history.
type place = retryid.Position

var le = binary.LittleEndian
