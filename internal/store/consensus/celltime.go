package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// A peer's clocks count for so long after its hello, if that came within celltime.Tolerance.
	readingLasts = 10 * time.Second
	// The kept time is stored again once it has moved this far.
	storeClockAfter = 200 * time.Millisecond
)

// clocks is this replica's part in the cell clock.
type clocks struct {
	keeper  celltime.Keeper
	heard   map[uint64]heardClocks // by the replica's id
	stored  *celltime.Kept
	storing bool
}

type heardClocks struct {
	celltime.Reading
	at time.Duration
}

func (c *Core) cellClock() event.Time { return c.clocks.keeper.Verdict().Offset.At(c.now.Boot) }

// KeptTime is the time that this replica carries on its boot-time clock, or nil.
func (c *Core) KeptTime() *celltime.Kept { return c.clocks.keeper.Kept() }

// hearClocks leaves out a hello that was held up, as its clocks would look slow.
func (c *Core) hearClocks(p *peer) {
	if _, member := c.roster.ByID(p.id); !member && c.KeptTime() != nil || !p.current || p.at-p.Echo > celltime.Tolerance*3/4 {
		return
	}
	r := celltime.Reading{Wall: clock.OffsetOf(p.Wall, p.at)}
	if p.Kept != nil {
		r.Kept = &celltime.Kept{Offset: clock.OffsetOf(p.Kept.Offset.At(p.Sent), p.at), Proven: p.Kept.Proven}
	}
	c.clocks.heard[p.id] = heardClocks{r, p.at}
	c.judgeClocks()
}

// clockJury is the other replicas whose clocks count: the voters. Until a time is kept, one that is
// copying or waiting to be admitted has a say too.
func (c *Core) clockJury() (ids []uint64) {
	founding := c.KeptTime() == nil
	for _, m := range c.roster.Members {
		if m.ID != c.state.ID && (founding || c.roster.Votes(m.ID)) {
			ids = append(ids, m.ID)
		}
	}
	maps.DeleteFunc(c.clocks.heard, func(_ uint64, h heardClocks) bool { return c.now.Boot-h.at >= readingLasts })
	if founding {
		ids = slices.AppendSeq(ids, maps.Keys(c.clocks.heard))
		slices.Sort(ids)
	}
	return slices.Compact(ids)
}

func (c *Core) judgeClocks() {
	jury := c.clockJury()
	others, replicas := make([]celltime.Reading, 0, len(jury)+1), 0
	for _, id := range jury {
		if h, ok := c.clocks.heard[id]; ok {
			others = append(others, h.Reading)
		}
	}
	if len(c.roster.Members) > 0 {
		replicas = len(jury) + 1
	}
	// An invited replica has yet to be heard. Only the survivor of a recovery goes on without it.
	if c.KeptTime() == nil && len(c.roster.Members) > 1 {
		replicas = max(replicas, len(c.roster.Members)+len(c.roster.Invited))
	}
	c.clocks.keeper.Judge(others, replicas, c.now)
}

// loadClock goes on without a file that is damaged or missing, as after a reboot.
func (c *Core) loadClock() error {
	c.clocks.heard = map[uint64]heardClocks{}
	stored, err := c.dir.ReadClock()
	if stored != nil && stored.BootID == c.cfg.BootID {
		c.clocks.keeper.Restore(stored.Kept)
		c.clocks.stored = &stored.Kept
	}
	return err
}

// storeClock ignores a failure: the peers hold the time too.
func (c *Core) storeClock() {
	kept, stored := c.clocks.keeper.Kept(), c.clocks.stored
	if kept == nil || c.clocks.storing || stored != nil && stored.Proven == kept.Proven && stored.Offset.Within(storeClockAfter, kept.Offset) {
		return
	}
	c.clocks.stored, c.clocks.storing = kept, true
	store := datadir.Clock{BootID: c.cfg.BootID, Kept: *kept}
	c.start(func() error { return c.dir.WriteClock(store) }, func(error) { c.clocks.storing = false })
}
