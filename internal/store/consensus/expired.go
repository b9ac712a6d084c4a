package consensus

import "time"

// repairPatience is how long peers have to mend an entry that retention no longer needs.
const repairPatience = 3 * time.Second

// readableFrom returns the entry after any that are damaged, past retention and not being mended,
// or zero. Their segment may stay for a long time, and no peer need still have them, so readers
// are told that they have expired rather than to try again.
func (c *Core) readableFrom() (first uint64) {
	if len(c.damage) == 0 || c.raft == nil || c.now.Boot-c.damagedAt < repairPatience {
		return 0
	}
	keep := min(c.app.Keep(c.now), c.applied.Index+1)
	for _, d := range c.damage {
		if d.From < keep {
			first = max(first, min(d.To+1, keep))
		}
	}
	return first
}
