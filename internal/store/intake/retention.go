package intake

import (
	"math"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/forecast"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Keep implements consensus.App.
func (c *Core) Keep(now clock.Now) uint64 { return c.keepFor(c.cfg.Retain, now) }

// keepFor measures the time since the last entry by the boot clock, which no wrong date can advance.
// A process that has applied none counts from when it is first asked.
func (c *Core) keepFor(retain time.Duration, now clock.Now) uint64 {
	if c.appliedAt == 0 {
		c.appliedAt = now.Boot
	}
	keep := min(c.applied.Keep(retain-max(0, now.Boot-c.appliedAt)), c.index)
	return c.DefinedFrom(keep)
}

// DefinedFrom implements consensus.App.
func (c *Core) DefinedFrom(index uint64) uint64 { return c.applied.DefinedFrom(index) }

// History implements consensus.App. With no registered reader nothing shows what has been billed, so no history gives way.
func (c *Core) History(first uint64, now clock.Now) consensus.History {
	h := consensus.History{Retain: c.cfg.Retain, RetainMin: c.cfg.RetainMin}
	h.RecentFrom, h.RecentSpan = c.applied.Recent(first, forecast.Period)
	if h.RetainMin > 0 && len(c.applied.Readers()) > 0 {
		h.Essential = c.keepFor(h.RetainMin, now)
	}
	return h
}

// Pins implements consensus.App.
func (c *Core) Pins() func(data []byte) uint64 {
	definedFrom := c.applied.Lookbacks()
	return func(data []byte) uint64 {
		var e entry.Entry
		if e.Parse(data) != nil {
			return 0
		}
		first := uint64(math.MaxUint64)
		for _, control := range e.Controls {
			if r := control.GetSetReader(); r != nil {
				first = min(first, definedFrom(r.Index))
			}
		}
		return first
	}
}

// Awaited implements consensus.App. With no registered reader, nothing shows what has been read.
func (c *Core) Awaited() uint64 {
	if len(c.applied.Readers()) == 0 {
		return c.DefinedFrom(c.applied.Keep(c.cfg.Retain))
	}
	return c.DefinedFrom(c.applied.Keep(0))
}

// Replay implements consensus.App.
func (*Core) Replay(id consensus.Identity, index uint64, data []byte) (func(uint64, uint64, []byte) error, func() []byte, error) {
	own := New(Config{})
	apply := func(index, term uint64, data []byte) error {
		if own.index = index; len(data) == 0 {
			return nil
		}
		return own.apply(term, data)
	}
	return apply, own.Checkpoint, own.Restore(id, index, data)
}

// AppliedWatermark implements consensus.App.
func (c *Core) AppliedWatermark() event.Time { return c.applied.Watermark() }
