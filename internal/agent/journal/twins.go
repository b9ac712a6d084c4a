package journal

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
)

// An event that landed with no id and no key may have had a local id. It is recalled by its content and time, and
// the first id that comes with the same is taken for its own. Events that are alike in both have
// consecutive keys.

// maxTwinClaims bounds memory. Events that are alike have one time, and so are retried together.
const maxTwinClaims = 1 << 14

// twinKey leaves out the lease, which a daemon may have changed before its retry.
func (w *scratch) twinKey(e *event.Event, t event.Time) uint64 {
	bare := *e
	bare.Values = slices.DeleteFunc(slices.Clone(e.Values), func(v event.Value) bool { return v.Name == event.LeaseMS })
	w.contentHash(&bare)
	return xxh3.HashSeed(w.data, uint64(t))
}

// twinClaims says which id each such event has been taken for.
type twinClaims map[uint64]uint64

// claim returns the event that an id stands for, if there is one.
func (c *twinClaims) claim(ids *retryid.Store, twin, id uint64) (retryid.Entry, bool, error) {
	for ; ; twin++ {
		e, known, err := ids.FindRecalled(twin)
		if err != nil || !known {
			return e, false, err
		}
		if owner, claimed := (*c)[twin]; claimed && owner != id {
			continue
		}
		if *c == nil || len(*c) >= maxTwinClaims {
			*c = twinClaims{}
		}
		(*c)[twin] = id
		return e, true, nil
	}
}
