package dst

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	first    = flag.Uint64("first", 1, "the first seed")
	seeds    = flag.Uint64("seeds", 600, "how many seeds to run")
	story    = flag.Bool("story", false, "print what happens; use it with -seeds 1")
	failures = flag.Int("failures", 10, "stop after this many seeds have failed")
)

// TestP1ToP8 runs a range of seeds on all cores. With -v it prints what they reached.
func TestP1ToP8(t *testing.T) { runSeeds(t, Run, *seeds) }

// TestP10 does the same with grants. Its runs are longer, so it takes half as many.
func TestP10(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, RunWithGrants, (*seeds+1)/2)
}

// TestP9 does the same with late callers on wrong clocks.
func TestP9(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, RunWithLateCallers, (*seeds+1)/2)
}

// TestBoots does the same with events of level 2, and hosts that are suspended.
func TestBoots(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, RunWithTrackers, (*seeds+3)/4)
}

// TestP1WithADamagedSurvivor does the same with a recovery that must go back before damage.
func TestP1WithADamagedSurvivor(t *testing.T) { runSeeds(t, RunWithDamagedSurvivor, (*seeds+3)/4) }

// TestLevels does the same with a cell that is upgraded from level 1.
func TestLevels(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, RunWithUpgrade, (*seeds+2)/3)
}

// TestP11 does the same with hosts that confirm only landed events, and are dropped.
func TestP11(t *testing.T) {
	testkit.Slow(t)
	runSeeds(t, RunWithDisposableHosts, (*seeds+2)/3)
}

// TestP11SparesHealthyHosts does the same with faults only of the replicas and the network.
func TestP11SparesHealthyHosts(t *testing.T) {
	runSeeds(t, RunWithHealthyDisposableHosts, (*seeds+9)/10)
}

// TestCutoff does the same with hosts that stay away, and a biller that closes at the cutoff.
func TestCutoff(t *testing.T) { runSeeds(t, RunWithCutoff, (*seeds+3)/4) }

// TestCutoffSparesHealthyHosts does the same with faults only of the replicas and the network.
func TestCutoffSparesHealthyHosts(t *testing.T) { runSeeds(t, RunWithHealthyHosts, (*seeds+19)/20) }

func runSeeds(t *testing.T, run func(uint64, io.Writer) Result, seeds uint64) {
	seeds = testkit.Seeds(seeds)
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var out io.Writer
	if *story {
		out = os.Stdout
	}
	var (
		next              atomic.Uint64
		workers           sync.WaitGroup
		mu                sync.Mutex
		ran, failed       int
		elapsed           time.Duration
		total, seedsWhere = map[string]int{}, map[string]int{}
	)
	record := func(seed uint64, r Result) (more bool) {
		mu.Lock()
		defer mu.Unlock()
		ran, elapsed = ran+1, elapsed+r.Elapsed
		for what, n := range r.Reached {
			total[what] += n
			seedsWhere[what]++
		}
		if r.Failure != nil {
			failed++
			t.Errorf("seed %d at %.4f s: %v", seed, r.Elapsed.Seconds(), r.Failure)
		}
		return failed < *failures
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1) - 1; n < seeds; n = next.Add(1) - 1 {
				if !record(*first+n, run(*first+n, out)) {
					next.Store(seeds)
				}
			}
		})
	}
	workers.Wait()
	var table strings.Builder
	for _, what := range slices.Sorted(maps.Keys(total)) {
		fmt.Fprintf(&table, "\n%-50s %10d times in %7d seeds", what, total[what], seedsWhere[what])
	}
	if failed > 0 {
		t.Logf("replay one with: go test ./internal/testing/dst -run %s -seeds 1 -story -first SEED", t.Name())
	}
	if !*story && (failed == 0 || testing.Verbose()) {
		t.Log(table.String())
	}
	t.Logf("%d seeds, %d failed, %v simulated", ran, failed, elapsed.Round(time.Second))
}

func TestASeedReplaysExactly(t *testing.T) {
	traces := map[uint64]bool{}
	for seed := range testkit.Seeds(uint64(12)) {
		var once, again strings.Builder
		silent, a, b := Run(seed, nil), Run(seed, &once), Run(seed, &again)
		if a.Trace != b.Trace || a.Trace != silent.Trace || once.String() != again.String() {
			t.Errorf("seed %d ran differently: its traces are %x, %x and %x", seed, silent.Trace, a.Trace, b.Trace)
		}
		if traces[a.Trace] {
			t.Errorf("seed %d ran like an earlier one", seed)
		}
		traces[a.Trace] = true
	}
}
