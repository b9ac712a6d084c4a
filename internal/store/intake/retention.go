package intake

import "github.com/larchpoint/plimsoll/event"

// Awaited implements consensus.App. With no registered reader, nothing shows what has been read.
func (c *Core) Awaited() uint64 {
	if len(c.applied.Readers()) == 0 {
		return c.applied.Keep(c.cfg.Retain)
	}
	return c.applied.Keep(0)
}

// AppliedWatermark implements consensus.App.
func (c *Core) AppliedWatermark() event.Time { return c.applied.Watermark() }
