package biller

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

// Whatever lands before a window's cut must be billed before its close, and a cell can land a passed host's backlog many
// times as fast as that is billed. So the leading biller tells each cell how far it has come, and the cell lands only a little
// beyond that. Folding is the cheap part. The biller therefore lets those positions advance only as fast as it bills.
//
// The cost of billing goes by steps, and not by events: see fold.Delay. None of this changes how a log is billed.

const (
	// backlogShare is how much of the closing stage's time a backlog may bring it to.
	backlogShare = 0.75
	// firstStepRate is the steps that a core is taken to bill in a second, until that has been measured.
	firstStepRate = 30_000
	// leastStepRate lets a backlog land even if the biller has no time to spare.
	leastStepRate = 20_000
)

// backlogPace is the rate at which late steps may be read. It is safe for concurrent use.
type backlogPace struct {
	mu sync.Mutex
	// The slices with late steps had so many, and took so long. Each counts for less as later ones follow.
	steps, seconds float64

	billedSteps atomic.Int64
	allowed     atomic.Pointer[[]core.Position] // by slot
}

// billed takes in a slice.
func (p *backlogPace) billed(steps int64, took time.Duration) {
	const remembered = 2.0 // seconds of billing
	if steps == 0 {
		return
	}
	p.billedSteps.Add(steps)
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := remembered / (remembered + took.Seconds())
	p.steps, p.seconds = kept*p.steps+float64(steps), kept*p.seconds+took.Seconds()
}

// rate returns steps a second. The slices' other events count toward their time, so a busy biller takes less backlog.
func (p *backlogPace) rate() float64 {
	const leastMeasured = 0.2 // seconds
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.seconds < leastMeasured {
		return float64(firstStepRate * runtime.GOMAXPROCS(0))
	}
	return max(backlogShare*p.steps/p.seconds, leastStepRate)
}

// allowance lets positions through as the rate pays for the late steps before them.
type allowance struct {
	waiting [][]core.Position // oldest first
	paid    float64           // of all the late steps so far
}

// next takes how far the cells have now been folded, and pays for some more steps. It returns the latest positions that are
// paid for, or nil if there are no new ones. What is not needed cannot be saved up.
func (a *allowance) next(folded []core.Position, steps float64) (allowed []core.Position) {
	stepsBefore := func(positions []core.Position) (sum float64) {
		for _, at := range positions {
			sum += float64(at.LateSteps)
		}
		return sum
	}
	a.waiting, a.paid = append(a.waiting, folded), min(a.paid+steps, stepsBefore(folded))
	for len(a.waiting) > 0 && stepsBefore(a.waiting[0]) <= a.paid {
		allowed, a.waiting = a.waiting[0], a.waiting[1:]
	}
	return allowed
}

// paceBacklogs tells the cells how far the biller has come, while it leads and they have passed hosts.
func (p *pass) paceBacklogs(ctx context.Context, w *writer, intake *core.Intake) {
	if len(p.pin.CloseAt) == 0 {
		return
	}
	var telling sync.WaitGroup
	defer telling.Wait()
	for slot := range p.sources {
		telling.Go(func() { p.tellProgress(ctx, w, slot) })
	}
	var a allowance
	for last := time.Now(); clock.Sleep(ctx, reader.ProgressEvery/2); last = time.Now() {
		folded, steps := make([]core.Position, len(p.sources)), p.pace.rate()*time.Since(last).Seconds()
		for slot := range folded {
			folded[slot] = intake.PositionOf(slot)
		}
		if p.unclosed.Load() > 2 { // the rate was too high, or the biller is behind for another reason
			steps = min(steps, leastStepRate*time.Since(last).Seconds())
		}
		a.paid = max(a.paid, float64(p.pace.billedSteps.Load())) // as after a restart, which bills what has landed at full speed
		if allowed := a.next(folded, steps); allowed != nil {
			p.pace.allowed.Store(&allowed)
		}
		if p.gain.tick(time.Since(last), len(a.waiting) > 0) {
			p.Log.Warn("passed hosts are not catching up while closes go first, so their backlogs now land at full speed; windows may close late meanwhile")
		}
	}
}

func (p *pass) tellProgress(ctx context.Context, w *writer, slot int) {
	for clock.Sleep(ctx, reader.ProgressEvery) {
		if allowed := p.pace.allowed.Load(); allowed != nil && (*allowed)[slot].Passing && w.lastLead.Load() != nil && !p.gain.unpaced.Load() {
			asking, cancel := context.WithTimeout(ctx, cellPatience)
			_ = p.sources[slot].Progress(asking, cell.OwnedName(p.Name, p.owner), (*allowed)[slot].Cursor) // without it, a backlog only lands faster
			cancel()
		}
	}
}
