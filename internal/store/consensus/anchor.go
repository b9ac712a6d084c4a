package consensus

import (
	"github.com/larchpoint/plimsoll/internal/store/datadir"
)

// A checkpoint says that the events before it have landed, so no host would send those of a damaged
// entry there again. A survivor has no peer to ask either. So each replica keeps an anchor: a checkpoint
// from before all that is still awaited. A recovery goes back to it, and ends the log before the damage.
//
// There are two, with one copy each. The older is replaced once the newer is old enough to serve.

// anchors has the position of each, or zero.
type anchors [2]datadir.Position

// loadAnchors takes one that cannot be read for none, rather than keep the replica from starting.
func (c *Core) loadAnchors() {
	c.anchors = anchors{}
	for slot := range c.anchors {
		cp, err := c.dir.ReadAnchor(slot)
		if c.warnOn("cannot read an earlier checkpoint", err); err == nil {
			c.anchors[slot] = cp.At
		}
	}
}

// firstUnread returns the first entry that is awaited. A state that has gone back has forgotten how far its readers got.
func (c *Core) firstUnread() uint64 { return max(c.app.Awaited(), c.state.ReadBefore) }

// spareAnchor returns the slot that the next checkpoint should also go to, or -1.
func (c *Core) spareAnchor() int {
	if c.anchoring || c.advancing || c.short(c.space) || !c.holds(c.restored) {
		return -1
	}
	older := 0
	if c.anchors[1].Index < c.anchors[0].Index {
		older = 1
	}
	switch newer := c.anchors[1-older]; {
	case !c.dir.Joins(newer):
		return 1 - older
	case newer.Index < max(c.firstUnread(), 1), !c.dir.Joins(c.anchors[older]):
		return older
	}
	return -1
}

// rewindTo returns the state that a recovery must start from, if an entry is damaged that has been applied
// and is still awaited. The zero position is the empty state. An anchor may be inside the damage, as one bit
// spoils a whole packed segment. The log then ends at the anchor, and expires up to there.
func (c *Core) rewindTo() (origin datadir.Position, ok bool) {
	if len(c.damage) == 0 || c.raft == nil || !c.holds(c.restored) {
		return origin, false
	}
	applied, awaited := max(c.applied.Index, c.restored.Index), c.firstUnread()
	first := applied + 1
	for _, d := range c.damage {
		if d.To >= awaited {
			first = min(first, max(d.From, awaited))
		}
	}
	for _, at := range append(c.anchors[:], datadir.Position{}) {
		if first <= applied && at.Index < first && origin.Index <= at.Index && c.dir.Joins(at) {
			origin, ok = at, true
		}
	}
	return origin, ok
}
