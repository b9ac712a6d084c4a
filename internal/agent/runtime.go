package agent

import (
	"os"
	"runtime"
	"runtime/debug"
	gcmetrics "runtime/metrics"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/pages"
)

const (
	// The runtime keeps caches and pooled buffers for each core that it uses.
	maxCores = 4
	// The binary's own pages add about 15 MiB to this.
	softLimitBytes = 32 << 20
	// What the runtime takes beside the heap, such as stacks.
	runtimeBytes = 6 << 20
	// A day of ids keeps so much live that the soft limit would leave no room for garbage. Up to
	// raisedLimitBytes, the limit rises to leave this much.
	garbageBytes, raisedLimitBytes = 8 << 20, 41 << 20
	// Past that, each live byte brings room for a byte of garbage, up to this.
	crowdedGarbageBytes = 30 << 20
	// The program's mapped pages grow to about 16 MiB, though steady work needs about 8. While more than
	// crowdedBytes are live, as with a large tracker, those pages are given back at this interval.
	crowdedBytes, releaseEvery = 12 << 20, time.Second / 4
	// A large request can make this much seem live, for less than passingFor. It must not raise the limit.
	passingBytes, passingFor = 48 << 20, time.Second
)

// lastRelease is on the clock of sinceStart. Only followLiveHeap uses it, whose calls follow one another.
var lastRelease time.Duration

// recentLive is likewise for followLiveHeap alone.
var recentLive lowWater

// lowWater has the least live heap of two spans, each of which takes at least passingFor.
type lowWater struct {
	earlier, current int64
	since            time.Duration
}

// least adds a collection's result, and returns the least of both spans.
func (w *lowWater) least(now time.Duration, live int64) int64 {
	if now-w.since >= passingFor {
		*w = lowWater{earlier: w.current, current: live, since: now}
	}
	w.current = min(w.current, live)
	return min(w.earlier, w.current)
}

// TuneRuntime makes a process that runs only an agent a small guest on its host. GOMAXPROCS and
// GOMEMLIMIT, if they are set, win.
func TuneRuntime() {
	pages.Release()
	if most := min(runtime.GOMAXPROCS(0), maxCores); os.Getenv("GOMAXPROCS") == "" && most > 1 {
		runtime.GOMAXPROCS(most)
		fitCores(most)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		followLiveHeap(0)
	}
}

// followLiveHeap sets the memory limit now and after each collection. It stays above what is live,
// since a limit that cannot be met makes the collector run without pause. All that is allocated during a
// slow collection counts as live, so the limit rises only once two in a row agree.
func followLiveHeap(before int64) {
	sample := []gcmetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}}
	gcmetrics.Read(sample)
	live, gaps := int64(sample[0].Value.Uint64()), int64(sample[1].Value.Uint64())
	now := sinceStart()
	settled := min(live, before)
	if lasting := recentLive.least(now, live); live <= passingBytes {
		settled = lasting
	}
	debug.SetMemoryLimit(memoryLimit(settled, gaps))
	if live > crowdedBytes && now-lastRelease > releaseEvery {
		lastRelease = now
		pages.Release()
	}
	runtime.AddCleanup(new(*byte), followLiveHeap, live)
}

// memoryLimit takes the live bytes, and those of the gaps between them, which count against the limit too.
func memoryLimit(live, gaps int64) int64 {
	roomy := min(live+gaps+runtimeBytes+garbageBytes, raisedLimitBytes)
	// With more live than raisedLimitBytes the agent is past 64 MiB anyway, and a tight limit would only multiply its work.
	least := live*9/8 + runtimeBytes + min(max(live-raisedLimitBytes, 0), crowdedGarbageBytes)
	return max(softLimitBytes, roomy, least)
}
