package consensus

import (
	"github.com/larchpoint/plimsoll/internal/store/datadir"
)

// A peer's checkpoint says that events have landed which the log lacks until the copy ends, so no
// host would send them again, and no recovery can start from it. Until then the replica keeps the
// checkpoint that it had, as a fallback.

func (c *Core) loadFallback() error {
	cp, err := c.dir.LoadFallback()
	if c.fallback = (datadir.Position{}); cp != nil {
		c.fallback = cp.At
	}
	return err
}

// origin returns the newest state that a recovery could start from. The zero position is the empty state.
func (c *Core) origin() datadir.Position {
	switch anchor, rewinds := c.rewindTo(); {
	case rewinds:
		return anchor
	case c.holds(c.restored):
		return datadir.Later(c.applied, c.restored)
	case !c.dir.Joins(c.fallback) && c.dir.Joins(datadir.Position{}):
		return datadir.Position{}
	}
	return c.fallback
}

// recoverable is the last entry that a recovery could keep. That is the origin if the log has been
// emptied since, to go on from the leader's first entry.
func (c *Core) recoverable() datadir.Position {
	if origin := c.origin(); !c.holds(c.restored) && !c.dir.Joins(origin) {
		return origin
	}
	return c.last
}
