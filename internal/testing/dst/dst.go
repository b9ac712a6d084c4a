// Package dst is a deterministic simulation of one cell. It runs the shipped journal, shipper,
// intake, ledger, consensus, log and feed on one thread, and stands in for their drivers,
// clocks, network and disks. All that happens follows from one seed.
//
// A run founds a cell and then has one or two rounds. A round is a storm, in which faults of the
// kinds that the seed has drawn strike at random, and then a calm, in which the cell must recover.
// Some runs end with a crawl, in which disks or links stay slow and the cell must still go on.
// The checker knows what callers were told and what was committed, and shares no state machine
// with the store.
package dst

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"
)

// Result is the outcome of one seed.
type Result struct {
	Failure *Failure
	Trace   uint64         // a hash of every step and every committed entry
	Elapsed time.Duration  // simulated
	Reached map[string]int // how often each fault struck, and each rare path was taken
}

// Failure is a broken promise.
type Failure struct {
	Promise string // P1 to P11, "level", "cutoff", "progress", "stopped" or "panic"
	Detail  string
}

func (f *Failure) Error() string { return f.Promise + ": " + f.Detail }

// Run simulates one seed. If story is not nil, the faults and all processes' logs go to it.
func Run(seed uint64, story io.Writer) Result { return newWorld(seed, story).play() }

func (w *world) play() (result Result) {
	defer func() {
		switch cause := recover().(type) {
		case nil, leftAhead:
		case *Failure:
			result.Failure = cause
		default:
			result.Failure = &Failure{"panic", fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
		result.Trace, result.Elapsed, result.Reached = w.trace, w.now, w.reached
	}()
	w.found()
	if w.billing != nil {
		w.actStories()
	}
	for round := range w.plan.rounds {
		if round > 0 {
			w.runFor(500 * ms) // until a swap of members has ended, the last victim's old id still counts
		}
		w.storm()
		w.calm()
	}
	w.outliveAVoter()
	if w.oneIn(6) {
		w.runFor(500 * ms)
		w.crawl()
		w.calm()
	}
	if w.oneIn(12) {
		w.cutHostsFromLeader()
		w.calm()
	}
	if w.cutting != nil {
		w.checkCutoffKeepsUp()
	}
	if w.billing != nil {
		w.endStories() // whose sandboxes may keep their grants for an hour
	} else if w.granting != nil {
		w.endGrants()
	}
	return result
}

// fail ends the run.
func fail(promise, format string, args ...any) {
	panic(&Failure{promise, fmt.Sprintf(format, args...)})
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
