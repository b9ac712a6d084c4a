package biller

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

// These tests run the biller's pacing and each cell's tether in simulated time, around a model of what billing costs.

// pacedReturn is a return, and the biller that it meets. Its costs are seconds.
type pacedReturn struct {
	cells, hostsEach, cores int
	away                    time.Duration
	rate, sandboxes         float64 // of the mean host
	live                    float64 // of each second
	perRead, perEvent       float64
	perStep                 float64 // for each sandbox that has late events in a slice
	perCommitted            float64 // for each late event of a window
	adjusting               float64 // how many adjustments the biller foresees for each of those
}

type modelHost struct {
	rate, sandboxes float64
	bound           time.Duration // since the return
	turn            flow.Turn
}

type modelEntry struct {
	at     time.Duration
	host   *modelHost
	events int
}

type modelCell struct {
	hosts  []*modelHost // that are behind
	tether flow.Tether
	log    []modelEntry
	read   int // of those
}

type modelSlice struct {
	end  time.Duration
	late map[*modelHost]int
}

// modelCommit is that of the window with an end.
type modelCommit struct{ end, doneAt time.Duration }

// returnModel is a pacedReturn under way.
type returnModel struct {
	pacedReturn
	pace  *backlogPace
	now   time.Duration
	all   []*modelCell
	spent float64 // on reading, beyond the time so far

	low, cut, firstLate time.Duration
	open                map[*modelHost]int
	jobs                []modelSlice
	billedTo, busyUntil time.Duration
	lateInWindow        int
	commits             []modelCommit
	committed           time.Duration // the end of the last such window

	reading, billing float64       // the return, so far
	slowestClose     time.Duration // from a window's end until its last slice was billed
	slowestSlice     time.Duration // from its end until it was billed
	spread           time.Duration // the most by which two cells' lowest bounds have differed
}

const modelStep, modelWindow, modelBlock = 10 * time.Millisecond, 10 * time.Second, 1 << 15

func modelTime(d time.Duration) event.Time { return minute(10_000).Add(d) }

func (m *returnModel) wall() time.Time { return time.Unix(1e9, 0).Add(m.now) }

func (m *returnModel) remainder(h *modelHost) flow.Remainder {
	return flow.Remainder{Events: int(h.rate * (m.now - h.bound).Seconds()), Span: m.now - h.bound}
}

// run returns once every host has caught up and all is billed, or at a time.
func (r pacedReturn) run(random *rand.Rand, until time.Duration) *returnModel {
	m := &returnModel{pacedReturn: r, pace: newBacklogPace(r.cells, r.cores, modelWindow), open: map[*modelHost]int{}}
	for range r.cells {
		c, size := &modelCell{tether: flow.NewTether(clock.Now{})}, 0.5+random.Float64()
		for range r.hostsEach {
			own := size * (0.5 + random.Float64())
			c.hosts = append(c.hosts, &modelHost{rate: r.rate * own, sandboxes: r.sandboxes * own, bound: -r.away})
		}
		m.all = append(m.all, c)
	}
	isBehind := func(c *modelCell) bool { return len(c.hosts) > 0 || c.read < len(c.log) }
	for ; m.now < until && (slices.ContainsFunc(m.all, isBehind) || len(m.jobs)+len(m.open) > 0); m.now += modelStep {
		for slot, c := range m.all {
			if m.now%reader.ProgressEvery == time.Duration(slot%10)*modelStep {
				m.tell(slot, c)
			}
			m.land(c)
		}
		m.fold()
		m.bill()
		m.commit()
	}
	return m
}

func (m *returnModel) oldest(c *modelCell) *modelHost {
	rank := func(h *modelHost) time.Duration {
		if h.turn.Lasts() {
			return math.MinInt64
		}
		return h.bound
	}
	return slices.MinFunc(c.hosts, func(a, b *modelHost) int { return cmp.Compare(rank(a), rank(b)) })
}

// land lands blocks at 45 million events a second.
func (m *returnModel) land(c *modelCell) {
	const blocksPerStep = 14
	now := clock.Now{Boot: m.now}
	c.tether.Wait(len(c.hosts), now)
	for i := 0; i < blocksPerStep && len(c.hosts) > 0; i++ {
		h := m.oldest(c)
		if !h.turn.Lasts() && c.tether.Taut(now) {
			return
		}
		left := m.remainder(h)
		events := min(left.Events, modelBlock)
		c.tether.Land(&h.turn, left, events, uint64(len(c.log)), now)
		c.log = append(c.log, modelEntry{m.now, h, events})
		if h.bound += time.Duration(float64(events) / h.rate * float64(time.Second)); events == left.Events {
			c.hosts = slices.DeleteFunc(c.hosts, func(other *modelHost) bool { return other == h })
		}
	}
}

func (m *returnModel) tell(slot int, c *modelCell) {
	now, at := clock.Now{Boot: m.now}, core.Position{Cursor: cell.Cursor{Index: uint64(c.read)}}
	if c.read > 0 {
		at.LateDue = modelTime(c.log[c.read-1].at)
	}
	takenUp, room, works := m.pace.word(slot, at, modelTime(m.committed), m.wall())
	if !works {
		return
	}
	backlog := cell.PassedBacklog{Cutoff: modelTime(m.now)}
	if len(c.hosts) > 0 {
		h := m.oldest(c)
		backlog.From, backlog.Turn, backlog.Waits = modelTime(h.bound), max(m.remainder(h).Turn(), modelBlock), c.tether.Taut(now)
		for _, other := range m.all {
			if len(other.hosts) > 0 {
				m.spread = max(m.spread, h.bound-m.oldest(other).bound)
			}
		}
	}
	for _, h := range c.hosts {
		backlog.Events += m.remainder(h).Events
	}
	backlog.Used = c.tether.Read("tally", takenUp.Index, room, now)
	m.pace.heard(slot, backlog, modelTime(m.low), m.wall())
}

// fold reads the oldest entries, and seals a slice at each window's end and wherever the Intake would cut one.
func (m *returnModel) fold() {
	const shortest = 400 * time.Millisecond
	for m.spent = max(m.spent-modelStep.Seconds(), 0); m.spent < modelStep.Seconds(); {
		var next *modelCell
		m.low = m.now
		for _, c := range m.all {
			if c.read < len(c.log) && c.log[c.read].at <= m.low {
				next, m.low = c, c.log[c.read].at
			}
		}
		enough := len(m.open) > 0 && m.low >= m.firstLate+shortest && uint64(lateIn(m.open)) >= m.pace.enoughToCut(m.wall())
		if end := m.cut.Truncate(modelWindow) + modelWindow; enough || m.low >= end {
			m.cut = min(m.low, end)
			m.jobs, m.open = append(m.jobs, modelSlice{m.cut, m.open}), map[*modelHost]int{}
		}
		if next == nil {
			return
		}
		e := next.log[next.read]
		if next.read++; len(m.open) == 0 {
			m.firstLate = e.at
		}
		m.open[e.host] += e.events
		m.spent, m.reading = m.spent+float64(e.events)*m.perRead, m.reading+float64(e.events)*m.perRead
	}
}

func lateIn(late map[*modelHost]int) (events int) {
	for _, n := range late {
		events += n
	}
	return events
}

func (m *returnModel) bill() {
	if m.busyUntil > 0 && m.now >= m.busyUntil {
		s := m.jobs[0]
		m.pace.billed(m.wall())
		if m.lateInWindow += lateIn(s.late); s.end/modelWindow > m.billedTo/modelWindow {
			from := m.now
			if n := len(m.commits); n > 0 {
				from = max(from, m.commits[n-1].doneAt)
			}
			took := time.Duration(float64(m.lateInWindow) * m.perCommitted * float64(time.Second))
			m.commits, m.lateInWindow = append(m.commits, modelCommit{s.end.Truncate(modelWindow), from + took}), 0
			m.slowestClose = max(m.slowestClose, m.now-s.end.Truncate(modelWindow))
		}
		m.pace.foresee(int(float64(m.lateInWindow) * m.adjusting))
		m.jobs, m.busyUntil, m.billedTo, m.slowestSlice = m.jobs[1:], 0, s.end, max(m.slowestSlice, m.now-s.end)
	}
	if m.busyUntil > 0 || len(m.jobs) == 0 {
		return
	}
	s, steps := m.jobs[0], 0
	for h, events := range s.late {
		steps += min(events, int(h.sandboxes))
	}
	cost := float64(lateIn(s.late))*m.perEvent + float64(steps)*m.perStep
	m.pace.begin(modelTime(s.end), uint64(lateIn(s.late)), m.wall())
	m.billing += cost
	m.busyUntil = m.now + 1 + time.Duration((cost+m.live*(s.end-m.billedTo).Seconds())*float64(time.Second))
}

func (m *returnModel) commit() {
	for _, c := range m.commits {
		if c.doneAt <= m.now {
			m.committed = c.end
		}
	}
}

// least is the time that the busier stage needs for the return.
func (m *returnModel) least() time.Duration {
	return time.Duration(max(m.reading, m.billing/(1-m.live)) * float64(time.Second))
}

func TestPacingKeepsTheBillerBusyAndEverySliceOnTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 2220))
		pick := func(of ...float64) float64 { return of[random.IntN(len(of))] }
		r := pacedReturn{cells: int(pick(1, 3, 12, 40)), cores: int(pick(2, 8)), away: 6 * time.Hour, rate: pick(50, 150), sandboxes: pick(200, 2500), live: pick(0, 0.2, 0.5)}
		r.hostsEach = 120 / r.cells
		r.perRead, r.perEvent, r.perStep = pick(100e-9, 400e-9)/float64(r.cores), pick(20e-9, 400e-9)/float64(r.cores), 6e-6/float64(r.cores)
		m := r.run(random, time.Hour)
		figures := fmt.Sprintf("seed %d, %+v: took %v of at least %v; a slice was billed %v after its end, and a window %v; hosts were %v apart",
			seed, r, m.now, m.least(), m.slowestSlice, m.slowestClose, m.spread)
		perHelping := time.Duration(float64(r.away) * float64(helpingTime) / float64(m.least()))
		perBlock := time.Duration(modelBlock/(r.rate/4)) * time.Second // of the quietest host
		if t.Log(figures); m.now > m.least()*11/10+3*time.Second || m.slowestSlice > 3*time.Second || m.slowestClose > 2200*time.Millisecond || m.spread > 2*perHelping+2*perBlock {
			t.Error(figures)
		}
	}
}

// Each cell that has any room lands a whole turn, which is a second's work here.
func TestBug4362ManyCellsTakeTurnsWithASlowBiller(t *testing.T) {
	t.Parallel()
	r := pacedReturn{cells: 30, hostsEach: 2, cores: 1, away: time.Hour, rate: 2000, sandboxes: 100_000, live: 0.1, perRead: 50e-9, perEvent: 50e-9, perStep: 6e-6}
	if m := r.run(rand.New(rand.NewPCG(1, 2220)), time.Minute); m.slowestSlice > 5*time.Second || m.billing < 40 {
		t.Errorf("a slice was billed %v after its end, and the backlog had %.0f s of a minute", m.slowestSlice, m.billing)
	}
}

// A renew that is alone in its slice costs so much that the hosts' ordinary traffic would take twice the biller's time.
func TestBug5103PassedHostsCatchUpWheneverWaitingWould(t *testing.T) {
	t.Parallel()
	for _, live := range []float64{0.05, 0.5} {
		r := pacedReturn{cells: 1, hostsEach: 9, cores: 1, away: 20 * time.Second, rate: 40_000, sandboxes: 80_000, live: live, perRead: 100e-9, perEvent: 100e-9, perStep: 6e-6}
		if m := r.run(rand.New(rand.NewPCG(1, 2220)), time.Hour); m.now > time.Minute {
			t.Errorf("with %v of the time for live events, the hosts were behind for %v", live, m.now)
		}
	}
}

func TestABillerWhoseClosingIsStuckLetsTheBacklogsLand(t *testing.T) {
	t.Parallel()
	r := pacedReturn{cells: 3, hostsEach: 10, cores: 8, away: 6 * time.Hour, rate: 150, sandboxes: 200, perRead: 10e-9, perEvent: 1}
	for until, wantBehind := range map[time.Duration]int{stuckAfter: 30, stuckAfter + 10*time.Second: 0} {
		behind := 0
		for _, c := range r.run(rand.New(rand.NewPCG(1, 2220)), until).all {
			behind += len(c.hosts)
		}
		if behind != wantBehind {
			t.Errorf("after %v, %d hosts are behind", until, behind)
		}
	}
}

// Whatever the biller says, its cell lands a turn now and then, and does not wait meanwhile.
func TestBug6033ABillerThatIsStuckLetsGoWhateverStands(t *testing.T) {
	for stage, lateDue := range map[string]event.Time{"closing": modelTime(time.Second), "reading": modelTime(-time.Second)} {
		for _, landsTurns := range []bool{false, true} {
			pace, began, works := newBacklogPace(1, 1, modelWindow), time.Unix(1e9, 0), true
			pace.begin(modelTime(0), 0, began)
			for since := time.Duration(0); works && since < stuckAfter+time.Second; since += reader.ProgressEvery {
				_, _, works = pace.word(0, core.Position{Cursor: cell.Cursor{Index: 7}, LateDue: lateDue}, modelTime(0), began.Add(since))
				if !works && since < stuckAfter {
					t.Fatalf("with %s stuck, the biller lets go after %v", stage, since)
				}
				backlog := cell.PassedBacklog{Events: 1 << 30, Used: 1 << 20, Cutoff: modelTime(since), Waits: !landsTurns || since%time.Minute < 55*time.Second}
				pace.heard(0, backlog, modelTime(0), began.Add(since))
			}
			if works {
				t.Errorf("with %s stuck and turns landing %t, the biller still holds the backlog", stage, landsTurns)
			}
		}
	}
}

// The first is about fleet-return twice over, whose biller reads 45 million late events a second and could commit those of a window in 6 s.
func TestAWindowTakesNoMoreLateEventsThanItCanCommitInTime(t *testing.T) {
	t.Parallel()
	for perCommitted, within := range map[float64]time.Duration{13e-9: 90 * time.Second, 26e-9: 150 * time.Second} {
		r := pacedReturn{cells: 12, hostsEach: 25, cores: 8, away: 12 * time.Hour, rate: 150, sandboxes: 200, live: 0.05, perRead: 22e-9, perEvent: 10e-9, perCommitted: perCommitted}
		m := r.run(rand.New(rand.NewPCG(1, 2220)), time.Hour)
		if t.Logf("%v: %v, %v", perCommitted, m.now, m.commits); m.now > within {
			t.Errorf("with %v s for each event, the return took %v", perCommitted, m.now)
		}
		for _, c := range m.commits[2:] { // the first is the measure, and the second may wait for it
			if c.doneAt-c.end > 4500*time.Millisecond {
				t.Errorf("with %v s for each event, a window was committed %v after its end", perCommitted, c.doneAt-c.end)
			}
		}
	}
}

// Without a foresight of its adjustments, the first window is committed over 10 s after its end.
func TestBug6065AReturnsFirstWindowTakesNoMoreThanItMustOnceItHasManyAdjustments(t *testing.T) {
	t.Parallel()
	r := pacedReturn{cells: 12, hostsEach: 25, cores: 8, away: 12 * time.Hour, rate: 150, sandboxes: 200, live: 0.05, perRead: 22e-9, perEvent: 10e-9, perCommitted: 26e-9, adjusting: 0.026}
	m := r.run(rand.New(rand.NewPCG(1, 2220)), time.Hour)
	t.Logf("%v, %v", m.now, m.commits)
	for _, c := range m.commits {
		if c.doneAt-c.end > 6500*time.Millisecond || m.now > 150*time.Second {
			t.Errorf("a window was committed %v after its end, and the return took %v", c.doneAt-c.end, m.now)
		}
	}
}
