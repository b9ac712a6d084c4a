package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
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
	// After every machine has rebooted, the replicas wait for one that is missing until none has newly been heard for bootsWithin.
	// They go on without it only if they are leastClocks, which is all that a cell of three ever has.
	bootsWithin, leastClocks = 30 * time.Second, 3
)

// clocks is this replica's part in the cell clock.
type clocks struct {
	keeper  celltime.Keeper
	heard   map[uint64]heardClocks // by the replica's id
	stored  datadir.Clock
	storing bool

	// Until a time is kept, last has the last reading of each replica that has been heard, however long ago.
	// arrivedAt is when the last of them was first heard.
	last      map[uint64]celltime.Reading
	arrivedAt time.Duration
}

type heardClocks struct {
	celltime.Reading
	at       time.Duration
	disputed bool // as its clocksDisputed said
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
	c.clocks.heard[p.id] = heardClocks{r, p.at, p.Disputed}
	if c.KeptTime() == nil {
		if _, known := c.clocks.last[p.id]; !known {
			c.clocks.arrivedAt = p.at
		}
		c.clocks.last[p.id] = r
	}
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
	if c.mayForgoMissingClocks() {
		replicas = len(others) + 1
	}
	c.clocks.keeper.Judge(others, replicas, c.now)
}

// disputes returns the last readings in which a replica's wall clock or kept time differs from this one's clock, unless a time is kept.
// Such a replica may be the only one that is right, so its silence ends nothing, and neither does a restart of this process.
func (c *Core) disputes() (all map[uint64]celltime.Reading) {
	if c.KeptTime() != nil {
		return nil
	}
	differs := func(o clock.Offset) bool { return !o.Within(celltime.Tolerance, c.now.WallOffset()) }
	all = maps.Clone(c.clocks.last)
	maps.DeleteFunc(all, func(_ uint64, r celltime.Reading) bool {
		return !differs(r.Wall) && (r.Kept == nil || !differs(r.Kept.Offset))
	})
	return all
}

func (c *Core) clocksDisputed() bool { return len(c.disputes()) > 0 }

// mayForgoMissingClocks reports whether the replicas that are heard, none of which has kept a time, may stand for the whole cell.
func (c *Core) mayForgoMissingClocks() bool {
	if c.cellLevel() < cell.FourthLevel { // an earlier release does not say that it has heard a clock which differs
		return false
	}
	heard := c.clocks.heard
	if c.KeptTime() != nil || len(heard)+1 < leastClocks || c.now.Boot-c.clocks.arrivedAt < bootsWithin || c.clocksDisputed() {
		return false
	}
	for _, h := range heard {
		if h.disputed || h.Kept != nil {
			return false
		}
	}
	lead := 0 // of the voters that are heard over those that are not
	for _, m := range c.roster.Members {
		switch _, here := heard[m.ID]; {
		case !c.roster.Votes(m.ID):
		case here || m.ID == c.state.ID:
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}

// loadClock goes on without a file that is damaged or missing, as after a reboot.
func (c *Core) loadClock() error {
	c.clocks.heard, c.clocks.last = map[uint64]heardClocks{}, map[uint64]celltime.Reading{}
	stored, err := c.dir.ReadClock()
	switch {
	case stored == nil:
	case stored.BootID == c.cfg.BootID && stored.DisputedIn == "":
		c.clocks.keeper.Restore(stored.Kept)
		c.clocks.stored = *stored
	case stored.DisputedIn != "" && stored.DisputedIn == c.cfg.BootID:
		maps.Copy(c.clocks.last, stored.Disputes)
		c.clocks.arrivedAt, c.clocks.stored = c.now.Boot, *stored
	}
	return err
}

// storeClock ignores a failure: the peers hold the time too.
func (c *Core) storeClock() {
	var present datadir.Clock
	if kept := c.KeptTime(); kept != nil {
		present.BootID, present.Kept = c.cfg.BootID, *kept
	} else if disputes := c.disputes(); len(disputes) > 0 {
		present.DisputedIn, present.Disputes = c.cfg.BootID, disputes
	}
	stored := c.clocks.stored
	sameTime := stored.BootID == present.BootID && stored.Proven == present.Proven && stored.Offset.Within(storeClockAfter, present.Offset)
	sameDisputes := maps.EqualFunc(stored.Disputes, present.Disputes, func(a, b celltime.Reading) bool { return a.Wall.Within(celltime.Tolerance, b.Wall) })
	if c.clocks.storing || sameTime && sameDisputes {
		return
	}
	c.clocks.stored, c.clocks.storing = present, true
	c.start(func() error { return c.dir.WriteClock(present) }, func(error) { c.clocks.storing = false })
}
