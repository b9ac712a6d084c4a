package biller

import (
	"context"
	"log/slog"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// LimitHeap keeps a process that only bills within some memory, until the function that it returns is called.
// A limit that the live heap has all but reached gives way, with a warning. Otherwise the collector would take
// half of the cores, and the biller would fall behind and need still more memory.
func LimitHeap(memory int64, log *slog.Logger) (undo func()) {
	const interval, warnInterval = 250 * time.Millisecond, 10 * time.Minute
	before := debug.SetMemoryLimit(HeapLimit(memory))
	usual := debug.SetGCPercent(100)
	debug.SetGCPercent(usual)
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		var warnedAt time.Time
		var collector collector
		advised := false
		for limit, percent := HeapLimit(memory), usual; clock.Sleep(ctx, interval); {
			live, cost := collector.read()
			if live >= hugeFrom && !advised {
				advised = true
				adviseHugePages(memory)
			}
			ceiling := heapLimitAt(memory, live, cost)
			mostPercent, needed := keepUnder(memory, ceiling, live)
			if suits := min(usual, mostPercent, gcPercentAt(live, cost)); suits != percent {
				percent = suits
				debug.SetGCPercent(percent)
			}
			if needed != limit {
				limit = needed
				debug.SetMemoryLimit(limit)
			}
			if used := max(ceiling, residentBytes()); used > memory && time.Since(warnedAt) > warnInterval {
				warnedAt = time.Now()
				log.Warn("the biller cannot stay within --memory, and is using more; raise it", "needed_mib", used>>20+1)
			}
		}
	})
	return func() {
		stop()
		running.Wait()
		debug.SetMemoryLimit(before)
		debug.SetGCPercent(usual)
	}
}

// residentBytes counts what the heap's limit does not, such as the code and SQLite's caches. It is 0 if the kernel does not say.
func residentBytes() int64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := self.Stat()
	return int64(stat.ResidentMemory())
}

// growthFor is how much a heap should grow by between collections that each cost so much CPU.
// Sandboxes have no pointers, but each host has dozens, so with 100,000 hosts a collection costs seconds.
func growthFor(cost time.Duration) int64 {
	const perSecond = 2 << 30
	return int64(cost.Seconds() * perSecond)
}

const largeHeap = 1 << 30

// heapLimitAt is HeapLimit, unless that leaves a live heap less than an eighth to grow by between collections.
// A large heap gets up to a quarter, if its collections are costly.
func heapLimitAt(memory, live int64, cost time.Duration) int64 {
	growth := live / 8
	if live >= largeHeap {
		growth = min(max(growth, growthFor(cost)), live/4)
	}
	return max(HeapLimit(memory), live+growth)
}

// keepUnder returns the highest percentage and the limit with which the runtime keeps a heap under a ceiling. At its limit the runtime
// gives pages back and takes others all the time, which breaks up huge pages. So a large heap is paced by the percentage,
// and its limit leaves room for the free pages between its objects, as far as the memory has any.
func keepUnder(memory, ceiling, live int64) (percent int, limit int64) {
	if live < largeHeap {
		return math.MaxInt, ceiling
	}
	return int(100 * (ceiling/32*31 - live) / live), max(ceiling, min(ceiling+ceiling/12, memory/32*31))
}

// gcPercentAt lets a large heap grow by only 768 MiB or a sixth between collections, while those cost little. The biller then
// uses the same pages again, and does not fill its limit with garbage. On some machines a fresh page is very slow.
func gcPercentAt(live int64, cost time.Duration) int {
	const leastGrowth = 768 << 20
	return int(max(100*max(leastGrowth, growthFor(cost))/max(live, 1<<20), 100/6))
}

// collector follows the garbage collector.
type collector struct {
	cycles uint64
	spent  float64 // seconds of CPU, in those
	cost   time.Duration
}

// read returns the live heap, and the CPU time of one collection, both as of the last.
func (c *collector) read() (live int64, cost time.Duration) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}}
	metrics.Read(samples)
	if cycles, spent := samples[1].Value.Uint64(), samples[2].Value.Float64(); cycles > c.cycles {
		*c = collector{cycles, spent, time.Duration((spent - c.spent) / float64(cycles-c.cycles) * float64(time.Second))}
	}
	return int64(samples[0].Value.Uint64()), c.cost
}
