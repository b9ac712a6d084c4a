package dedupe

import (
	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
)

// An event that landed with no id and no key may have had a local id. It is recalled by its content and time, and
// the first id that comes with the same is taken for its own. Events that are alike in both have
// consecutive keys.

// MaxTwinClaims bounds memory. Events that are alike have one time, and so are retried together.
const MaxTwinClaims = 1 << 14

// MayHaveTwin reports whether release 0.2, which alone landed no keys, can have saved an event with this content.
func MayHaveTwin(e *event.Event) bool {
	return e.Type.IsLifecycle() && len(e.Sizes) == 0 && len(e.Dimensions) == 0
}

// TwinKey leaves out the lease, which a daemon may have changed before its retry.
func (w *Scratch) TwinKey(e *event.Event, t event.Time) uint64 {
	bare := *e
	bare.ID, bare.Values = "", withoutLease(nil, e.Values)
	w.ContentHash(&bare)
	return xxh3.HashSeed(w.data, uint64(t))
}

// twinClaims says which such event each id has been taken for.
type twinClaims struct {
	keys  map[[2]uint64]uint64 // by the first key of the events that are alike, and the id's
	taken map[uint64]uint64    // how many of those
}

// claim returns the event that an id stands for, if there is one.
func (c *twinClaims) claim(ids *retryid.Store, twin, id uint64) (retryid.Entry, bool, error) {
	if key, claimed := c.keys[[2]uint64{twin, id}]; claimed {
		return ids.FindRecalled(key)
	}
	taken := c.taken[twin]
	e, known, err := ids.FindRecalled(twin + taken)
	if err != nil || !known {
		return e, false, err
	}
	if c.keys == nil || len(c.keys) >= MaxTwinClaims {
		*c = twinClaims{map[[2]uint64]uint64{}, map[uint64]uint64{}}
	}
	c.keys[[2]uint64{twin, id}], c.taken[twin] = twin+taken, taken+1
	return e, true, nil
}
