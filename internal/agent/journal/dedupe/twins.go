package dedupe

import (
	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
)

// An event that landed with no id is recalled by its content and time, so that a copy of its journal can find
// its own copy of that event. Events that are alike in both have consecutive keys.

// MaxTwinClaims bounds the memory for those keys. Events that are alike have one time, and so come together.
const MaxTwinClaims = 1 << 14

// TwinKey leaves out the lease, which a daemon may have changed before its retry.
func (w *Scratch) TwinKey(e *event.Event, t event.Time) uint64 {
	bare := *e
	bare.ID, bare.Values = "", withoutLease(nil, e.Values)
	w.ContentHash(&bare)
	return xxh3.HashSeed(w.data, uint64(t))
}
