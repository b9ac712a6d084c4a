package intake

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Keep implements consensus.App. The time since the last entry is by the boot clock, which no wrong date can advance.
func (c *Core) Keep(now clock.Now) uint64 {
	if c.appliedAt == 0 {
		return c.applied.Keep(c.cfg.Retain)
	}
	return c.applied.Keep(c.cfg.Retain - max(0, now.Boot-c.appliedAt))
}

// Awaited implements consensus.App. With no registered reader, nothing shows what has been read.
func (c *Core) Awaited() uint64 {
	if len(c.applied.Readers()) == 0 {
		return c.applied.Keep(c.cfg.Retain)
	}
	return c.applied.Keep(0)
}

// AppliedWatermark implements consensus.App.
func (c *Core) AppliedWatermark() event.Time { return c.applied.Watermark() }
