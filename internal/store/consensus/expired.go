package consensus

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
)

// repairPatience is how long peers have to mend an entry that retention no longer needs.
const repairPatience = 3 * time.Second

// readableFrom returns the entry after any that are damaged, past retention and not being mended,
// or zero. Their segment may stay for a long time, and no peer need still have them, so readers
// are told that they have expired rather than to try again. So are a survivor's that nobody awaits,
// since no peer ever had them from it.
func (c *Core) readableFrom() (first uint64) {
	if len(c.damage) == 0 || c.raft == nil || c.now.Boot-c.damagedAt < repairPatience {
		return 0
	}
	keep := min(max(c.keep(), min(c.firstUnread(), c.inherited()+1)), c.applied.Index+1)
	for _, d := range c.damage {
		if d.From < keep {
			first = max(first, min(d.To+1, keep))
		}
	}
	return first
}

// inherited is the last entry that this replica brought into a recovered cell, or zero.
func (c *Core) inherited() uint64 {
	if ch := c.state.Charter; len(ch.Earlier) > 0 && ch.Founders.Only(c.state.ID) {
		return ch.Founders.Index
	}
	return 0
}

// base is the entry after which a peer can copy the log.
func (c *Core) base() datadir.Position {
	if first := c.readableFrom(); first > 0 {
		return datadir.Later(c.dir.At(first-1), c.dir.Base())
	}
	return c.dir.Base()
}
