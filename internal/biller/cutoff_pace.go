package biller

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

// Whatever lands before a window's cut must be billed before its close, and a cell can land a passed host's backlog many
// times as fast as that is billed. So the cells together get room for one helping: about what the biller reads, or bills, in a
// second. That room is free again as the closing stage takes the helping up. So one helping lands while the last is billed,
// and a slice waits for at most two.
//
// The cells share the helping by the sizes of their backlogs. All passed hosts then come through the same missed windows at
// about the same time, and each of those windows is adjusted in few commits. None of this changes how a log is billed.

const (
	helpingTime = time.Second
	// leastHelping is for each core. It takes that under helpingTime even if each event is a step of its own.
	leastHelping = 100_000
	// A measure is forgotten after forgetAfter, as the next return may cost far more for each event.
	forgetAfter = time.Minute
	// A cell counts as waiting for waitLasts after it has said so, since it does not wait while it lands its share.
	waitLasts = 2 * helpingTime
	// A biller that leaves a helping waiting for stuckAfter has no close to protect, and must not hold the watermark back.
	stuckAfter = 2 * time.Minute
)

// backlogPace shares out the helpings. It is safe for concurrent use.
type backlogPace struct {
	least int // events in a helping

	mu sync.Mutex
	// The slices with late events had so many, and took so long. Each counts for less as later ones follow.
	events, seconds float64
	measuredAt      time.Time
	unread          time.Duration // the most that folding has trailed the cells, since then

	begun     event.Time // the end of the last slice that the closing stage has taken up
	begunAt   time.Time
	begunLate uint64 // its late events
	quota     lateQuota
	cells     []pacedCell // by slot
}

func newBacklogPace(cells, cores int, window time.Duration) *backlogPace {
	return &backlogPace{least: leastHelping * cores, quota: lateQuota{window: window}, cells: make([]pacedCell, cells)}
}

type pacedCell struct {
	cell.PassedBacklog // its last answer
	waitedAt           time.Time
	folded             []core.Position // oldest first; the closing stage has taken up the first
	movedAt            time.Time       // when that last changed, or held nothing back
}

func (c *pacedCell) waits(now time.Time) bool { return now.Sub(c.waitedAt) < waitLasts }

// begin notes that the closing stage takes up a slice.
func (p *backlogPace) begin(end event.Time, lateEvents uint64, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.begun, p.begunLate, p.begunAt = end, lateEvents, now
	p.quota.begin(end, int(lateEvents), now)
}

// billed notes that the slice is billed. Its other events count toward its time, so a busy biller takes smaller helpings.
func (p *backlogPace) billed(now time.Time) {
	const remembered = 2.0 // seconds
	p.mu.Lock()
	defer p.mu.Unlock()
	took := max(now.Sub(p.begunAt), p.unread).Seconds()
	if p.unread = 0; p.begunLate == 0 {
		return
	}
	kept := remembered / (remembered + took)
	if now.Sub(p.measuredAt) > forgetAfter {
		kept = 0
	}
	p.events, p.seconds, p.measuredAt = kept*p.events+float64(p.begunLate), kept*p.seconds+took, now
}

// foresee takes about the most adjustments that the open window has so far.
func (p *backlogPace) foresee(adjustments int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.quota.adjustments = adjustments
}

// helping returns its events. It is called under the lock.
func (p *backlogPace) helping(now time.Time) int {
	const leastMeasured = 0.1 // seconds
	if now.Sub(p.measuredAt) > forgetAfter {
		return p.least
	}
	return max(int(p.events/max(p.seconds, leastMeasured)*helpingTime.Seconds()), p.least)
}

// enoughToCut is for core.Intake.LateEnough. While a cell waits, nothing is gained by waiting for more.
func (p *backlogPace) enoughToCut(now time.Time) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.cells {
		if c.waits(now) {
			return 1
		}
	}
	return uint64(p.helping(now) / 2)
}

// heard takes a cell's answer, and how far the cell has been folded.
func (p *backlogPace) heard(slot int, backlog cell.PassedBacklog, folded event.Time, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := &p.cells[slot]
	c.PassedBacklog = backlog
	if backlog.Waits || backlog.Cutoff == event.Unset { // a cell of release 0.6 does not say
		c.waitedAt = now
	}
	if backlog.Used > 0 {
		p.unread = max(p.unread, backlog.Cutoff.Sub(folded))
	}
}

// roomOf returns a cell's share of the helping, or 0 if that is used or promised. A cell that has any room lands a whole turn.
// So a helping may not reach every cell, and goes first to those whose hosts are furthest behind.
// It is called under the lock.
func (p *backlogPace) roomOf(own *pacedCell, now time.Time) int {
	helping := p.helping(now)
	helping = min(int(float64(helping)*p.taper(own.Cutoff)), p.quota.limit(helping, own.Cutoff, now))
	if own.Events == 0 || helping <= 0 {
		return 0
	}
	if !own.waits(now) { // its hosts send no faster than they land, so no share is kept for it
		return max(helping/len(p.cells), 1)
	}
	var waiting []*pacedCell
	free, events := helping, 0
	for i := range p.cells {
		if c := &p.cells[i]; c.waits(now) && c.Events > 0 {
			waiting, free, events = append(waiting, c), free-c.Used, events+c.Events
		}
	}
	shareOf := func(c *pacedCell) int { return max(int(float64(helping)*float64(c.Events)/float64(events)), 1) }
	slices.SortStableFunc(waiting, func(a, b *pacedCell) int { return cmp.Compare(a.From, b.From) })
	for _, c := range waiting[:slices.Index(waiting, own)] {
		if share := shareOf(c); c.Used < share {
			free -= max(share-c.Used, c.Turn)
		}
	}
	if free <= 0 || own.Used >= shareOf(own) {
		return 0
	}
	return min(shareOf(own), own.Used+free)
}

// taper shrinks the helpings toward a window's end, so that little of them is left to bill once it has come.
func (p *backlogPace) taper(cutoff event.Time) float64 {
	const least = 0.3
	window := p.quota.window
	left := cutoff.Window(window).Add(window).Sub(cutoff)
	return min(max(left.Seconds()/min(2*helpingTime, window/5).Seconds(), least), 1)
}

// word takes how far a cell has been folded and the windows are committed, and returns what to tell it. It reports false if the biller is stuck.
func (p *backlogPace) word(slot int, at core.Position, closed event.Time, now time.Time) (takenUp cell.Cursor, room int, works bool) {
	const mostPositions = 256
	p.mu.Lock()
	defer p.mu.Unlock()
	p.quota.noteClosed(closed, p.helping(now), now)
	c := &p.cells[slot]
	c.folded = append(c.folded[:min(len(c.folded), mostPositions)], at)
	before := c.folded[0].Cursor
	for len(c.folded) > 1 && c.folded[1].LateDue < p.begun {
		c.folded = c.folded[1:]
	}
	// A cell that has waited since the last move still lands a turn now and then, and does not wait during that.
	if c.folded[0].Cursor != before || c.Used == 0 || c.Events == 0 || !c.Waits && c.waitedAt.Before(c.movedAt) {
		c.movedAt = now
	}
	return c.folded[0].Cursor, p.roomOf(c, now), now.Sub(c.movedAt) < stuckAfter
}

// paceBacklogs gives room to the cells that have passed hosts.
func (p *pass) paceBacklogs(ctx context.Context, w *writer, intake *core.Intake) {
	if len(p.pin.CloseAt) == 0 {
		return
	}
	var telling sync.WaitGroup
	defer telling.Wait()
	for slot := range p.sources {
		telling.Go(func() { p.tellProgress(ctx, w, intake, slot) })
	}
}

// tellProgress speaks for the leader. A standby begins once that is silent, so that the cell's pacing lasts through a takeover.
func (p *pass) tellProgress(ctx context.Context, w *writer, intake *core.Intake, slot int) {
	for clock.Sleep(ctx, reader.ProgressEvery) {
		at := intake.PositionOf(slot)
		if at.Cursor == (cell.Cursor{}) {
			continue
		}
		takenUp, room, works := p.pace.word(slot, at, event.Time(p.published.Load()), time.Now())
		if !works || !at.Passing || w.lastLead.Load() == nil && !p.vigil.View().Silent {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, cellPatience)
		backlog, err := p.sources[slot].Progress(asking, cell.OwnedName(p.Name, p.owner), takenUp, room)
		if cancel(); err == nil { // otherwise a backlog only lands faster
			p.pace.heard(slot, backlog, intake.PositionOf(slot).Low, time.Now())
		}
	}
}
