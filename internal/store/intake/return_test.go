package intake

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var returnSeeds = flag.Uint64("return-seeds", 64, "how many returns to a small store to draw")

// largeReturn is a host that comes back with more than the store holds. Each of its events stands for a MiB of the log.
type largeReturn struct {
	away, perSecond, room int // in seconds and MiB
	retain                time.Duration
	atCutoff              bool
	// A biller tells the cell of each close, and moves its position so much later. If that is zero, there is no biller.
	billerLag time.Duration
	// gathers has the live host send all that it has saved in one block, once the last has landed.
	gathers bool
	// The returning host leaves again for 4 s, each time that so many more MiB have landed. If that is zero, it stays.
	leavesEvery int
}

// smallCell runs a largeReturn.
type smallCell struct {
	*rig
	largeReturn
	here     *host
	unsent   []event.Time // the times of its events
	closed   event.Time
	closedAt time.Duration // zero once the position has moved
}

// step passes a tenth of a second, with as much space as retention leaves.
func (c *smallCell) step() {
	c.unsent = append(c.unsent, c.now.Wall)
	up := &wire.Up{Report: &wire.Report{SavedSeq: uint64(int(c.here.seq) + len(c.unsent))}}
	if !c.gathers || c.follower.applied.Producer(c.here.id).Seq == c.here.seq {
		up.Batch, c.unsent = c.here.batch(c.now.Wall, c.unsent...), nil
	}
	if len(c.unsent) > 0 && c.now.Wall.Sub(c.unsent[0]) > time.Second {
		up.Report.BacklogBytes = uint64(len(c.unsent))
	}
	checker := NewChecker(c.here.id, c.id.Window)
	checker.Retain = c.retain
	c.leader.Receive(c.here.session, checker.Check(up), c.now)
	for range 10 {
		c.space = testReserve + int64(c.room)<<20
		for _, e := range c.log[min(max(c.leader.Keep(c.now), 1), c.index)-1:] {
			for _, b := range e.Batches {
				if b.Host == "away" {
					c.space -= int64(b.Count) << 20
				}
			}
		}
		c.run(10 * time.Millisecond)
	}
	if c.billerLag > 0 {
		c.bill()
	}
}

// bill closes each window that is cut. The position is the first entry with an event that is due in a later one.
func (c *smallCell) bill() {
	if cut := c.follower.applied.Cutoff().Window(c.id.Window); cut > c.closed && c.closedAt == 0 {
		c.closed, c.closedAt = cut, c.now.Boot
		d := cell.Database{Owner: "db", ID: "a", ClosedThrough: cut, CloseAt: []cell.CloseAtChange{{From: t0, Cutoff: true}}}
		c.leader.Witness(cell.WitnessRequest{Database: &d}, func(cell.Testimony, error) {}, c.now)
	}
	if c.closedAt == 0 || c.now.Boot-c.closedAt < c.billerLag {
		return
	}
	open := slices.IndexFunc(c.log, func(e *wire.Entry) bool {
		return slices.ContainsFunc(e.Added, func(w *wire.Window) bool { return event.Time(max(w.Start, e.CutoffBefore)) >= c.closed })
	})
	if c.closedAt = 0; open < 0 {
		open = len(c.log)
	}
	position := Registration{Name: "tally", Owner: "db", Cursor: cell.Cursor{Index: uint64(open + 1)}, ClosedThrough: c.closed}
	c.leader.Register(position, Turn{}, func(cell.Reader, error) {}, c.now)
}

// drains returns an error unless the backlog lands, and no cut names the host that stayed. A host that leaves again is passed
// again, and the store may then need a close that names both.
func (ret largeReturn) drains(t *testing.T) error {
	r := newDropRig(t)
	r.leader.cfg.Retain = ret.retain
	c, returning := &smallCell{rig: r, largeReturn: ret, here: r.enrol("here")}, r.enrol("away")
	if ret.atCutoff {
		r.tell(cell.Database{Owner: "db", ID: "a", CloseAt: []cell.CloseAtChange{{From: t0, Cutoff: true}}})
	}
	r.keepUp(time.Second, c.here, returning)
	left, all := r.now.Wall, ret.away*ret.perSecond
	r.leader.Close(returning.session)
	for range 10 * ret.away {
		c.step()
	}
	returning = r.connect(returning.again())
	landed := func() int { return int(r.follower.applied.Producer(returning.id).Seq) }
	for sent, steps, leftAt := 0, 0, 0; landed() < all; steps++ {
		if steps == 40*ret.away {
			return fmt.Errorf("%d of %d MiB have landed", landed(), all)
		}
		if ret.leavesEvery > 0 && sent == landed() && sent >= leftAt+ret.leavesEvery {
			r.leader.Close(returning.session)
			for range 40 {
				c.step()
			}
			returning, leftAt = r.connect(returning.again()), sent
		}
		returning.up(&wire.Up{Report: &wire.Report{SavedSeq: uint64(all), BacklogBytes: uint64(all - sent)}})
		if sent == landed() {
			saved := left.Add(time.Duration(sent) * time.Second / time.Duration(ret.perSecond))
			count := min(max(ret.perSecond/2, 1), all-sent)
			sent += count
			returning.sendBacklog(uint64(all-sent), saved, slices.Repeat([]event.Time{saved}, count)...)
		}
		c.step()
	}
	for _, cut := range r.cuts() {
		if ret.leavesEvery == 0 && slices.ContainsFunc(cut.Passed, func(p cell.Passed) bool { return p.Host == "here" }) {
			return fmt.Errorf("the cut at %v names a healthy host", cut.Start)
		}
	}
	return nil
}

func TestAReturnLargerThanTheStoreDrainsWhileBillsWait(t *testing.T) {
	testkit.Check(t, largeReturn{away: 15, perSecond: 6, room: 30, retain: time.Second}.drains(t))
}

func TestBug5108AReturnLargerThanTheStoreDrainsAtTheCutoff(t *testing.T) {
	testkit.Check(t, largeReturn{away: 15, perSecond: 6, room: 30, retain: time.Second, atCutoff: true}.drains(t))
}

// Each store has the room that the manual asks for, and no more than is set aside.
func TestBug5108AnyReturnDrainsPastABillerAtTheCutoff(t *testing.T) {
	for seed := range testkit.Seeds(*returnSeeds) {
		random := testkit.Rand(seed)
		retain, perSecond := 1+random.IntN(5), 2+random.IntN(18)
		ret := largeReturn{
			away: 15 + random.IntN(20), perSecond: perSecond, room: (retain+3)*perSecond + random.IntN(2*perSecond),
			retain: time.Duration(retain) * time.Second, atCutoff: true, billerLag: time.Duration(1+random.IntN(8)) * 100 * time.Millisecond,
		}
		ret.gathers, ret.leavesEvery = seed%2 == 1, int(seed/2%2)*(1+random.IntN(10))*perSecond
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := ret.drains(t); err != nil {
				t.Fatalf("%+v: %v", ret, err)
			}
		})
	}
}

func TestBug5108ACutoffThatTheHorizonHasStoppedRestsUntilTheWatermarkReachesIt(t *testing.T) {
	r, hosts := newCutoffRig(t, 2)
	here, left := hosts[0], r.now.Wall
	r.leader.cfg.Retain, r.space = 4*time.Second, testReserve+64<<20
	r.tell(cell.Database{Owner: "db", ID: "a", CloseAt: []cell.CloseAtChange{{From: t0, Cutoff: true}}})
	r.leader.Close(hosts[1].session)
	for range 20 {
		here.send(r.now.Wall, r.now.Wall)
		r.keepUp(time.Second)
		here.up(&wire.Up{Report: &wire.Report{}})
	}
	l := r.follower.applied
	stopped, away := l.Cutoff(), r.connect(hosts[1].again())
	landBefore := func(bound event.Time) {
		away.sendBacklog(1<<20, bound)
		r.keepUp(500*time.Millisecond, here)
	}
	landBefore(left.Add(3 * time.Second))
	open := l.AllOpen()
	if last := open[len(open)-1].Start; l.Cutoff() != stopped || last > stopped {
		t.Fatalf("the cutoff has gone from %v to %v, and the window at %v has begun", stopped, l.Cutoff(), last)
	}
	landBefore(r.now.Wall)
	here.wantLanded(20)
}

func TestBug5108AReturnBeyondItsAllowanceDrainsAtTheCutoff(t *testing.T) {
	testkit.KnownBug(t, 5108, largeReturn{away: 20, perSecond: 20, room: 300, retain: time.Second, atCutoff: true}.drains(t))
}

// The biller stands still for so long that the marks of a short absence are thinned out.
func TestBug6030RetentionRemembersAShortAbsenceAtAnOldPosition(t *testing.T) {
	r, hosts := newCutoffRig(t, 2)
	here, away := hosts[0], hosts[1]
	r.keepUp(5*time.Second, hosts...)
	first := r.index + 1
	here.send(r.now.Wall, r.now.Wall)
	r.keepUp(4*time.Second, here)
	r.billerAt(r.index)
	away = r.connect(away.again())
	for range 60 {
		r.keepUp(20*time.Second, here, away)
		if keep := r.follower.applied.Keep(0); keep > first {
			t.Fatalf("the windows that were unsealed begin at entry %d, and retention keeps those from %d", first, keep)
		}
	}
}
