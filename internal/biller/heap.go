package biller

import (
	"context"
	"log/slog"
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
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for limit, percent := HeapLimit(memory), usual; clock.Sleep(ctx, interval); {
			metrics.Read(sample)
			live := int64(sample[0].Value.Uint64())
			if suits := min(usual, gcPercentAt(live)); suits != percent {
				percent = suits
				debug.SetGCPercent(percent)
			}
			if needed := heapLimitAt(memory, live); needed != limit {
				limit = needed
				debug.SetMemoryLimit(limit)
			}
			if used := max(limit, residentBytes()); used > memory && time.Since(warnedAt) > warnInterval {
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

// heapLimitAt is HeapLimit, unless that leaves a live heap less than an eighth to grow by between collections.
func heapLimitAt(memory, live int64) int64 { return max(HeapLimit(memory), live+live/8) }

// gcPercentAt lets a large heap grow by only 768 MiB or a sixth between collections. It has few pointers, so those cost little. The
// biller then uses the same pages again, and does not fill its limit with garbage. On some machines a fresh page is very slow.
func gcPercentAt(live int64) int {
	const growth = 768 << 20
	return int(max(100*growth/max(live, 1<<20), 100/6))
}
