package biller

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// A passed host stays passed until it has caught up, and goes on making events meanwhile. If pacing lands those so thinly that each
// renew is a step of its own, they can cost more than the biller has to spare, and the host never catches up. Landed all at once, a
// sandbox's renews make one step, as they would have for a biller that waited. So pacing ends when the hosts gain too little by it.

const (
	// gainInterval is how long pacing must hold backlogs back before they are judged, and how long it must be needless before it resumes.
	gainInterval = 10 * time.Second
	// leastGain is the seconds of its journal that the mean host must land in a second.
	leastGain = 1.25
)

// backlogGain judges whether passed hosts are catching up. It is safe for concurrent use.
type backlogGain struct {
	unpaced atomic.Bool

	mu            sync.Mutex
	hosts         map[landingHost]landed
	journal, wall event.Time // that the hosts have come on by in the interval, in all
	ticks, held   int        // of the interval, and those in which pacing held a backlog
	lasted        time.Duration
}

type landingHost struct {
	cell int
	event.Producer
}

// landed is the end of a host's last late batch.
type landed struct {
	next       event.Seq
	own, dueAt event.Time
}

// folded takes the batches of a fold.
func (g *backlogGain) folded(batches []billing.Batch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := range batches {
		b := &batches[i]
		if len(b.Delays) == 0 {
			continue
		}
		if g.hosts == nil {
			g.hosts = map[landingHost]landed{}
		}
		host, now := landingHost{b.Cell, b.Producer}, landed{b.FirstSeq + event.Seq(b.Events()), b.Delays[0].Through, b.Delays[0].Due}
		if was := g.hosts[host]; was.next == b.FirstSeq { // or else it had caught up in between
			g.journal, g.wall = g.journal+now.own-was.own, g.wall+now.dueAt-was.dueAt
		}
		g.hosts[host] = now
	}
}

// tick takes in whether pacing holds a backlog, or would, some time after the last tick. It reports whether pacing has just ended.
func (g *backlogGain) tick(elapsed time.Duration, holds bool) (ended bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ticks++; holds {
		g.held++
	}
	if g.lasted += elapsed; g.lasted < gainInterval {
		return false
	}
	if 2*g.held < g.ticks {
		g.unpaced.Store(false)
	} else if float64(g.journal) < leastGain*float64(g.wall) {
		ended = !g.unpaced.Swap(true)
	}
	if g.held == 0 {
		g.hosts = nil
	}
	g.journal, g.wall, g.ticks, g.held, g.lasted = 0, 0, 0, 0, 0
	return ended
}
