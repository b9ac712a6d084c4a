package store

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	gcmetrics "runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// heapLimit keeps garbage from doubling what the queues and caches hold.
// Below it the collector is lax, since a return makes garbage of every byte that passes through.
const heapLimit, gcPercent = 700 << 20, 400

// Each collection looks at every host's connection. So with many hosts the collector gets more room,
// and runs less often. largestRoom leaves a replica within 1.5 GiB.
const roomPerHost, largestRoom = 48 << 10, 1400 << 20

// hostsInProcess counts the hosts' connections to all of the process's replicas.
var hostsInProcess atomic.Int64

func roomyLimit(hosts int64) int64 { return min(heapLimit+hosts*roomPerHost, largestRoom) }

// memoryNeeded is the least limit for what is live, since a limit that can barely be met makes the collector
// run without pause, and the queues then grow. Go counts more than the heap against it, such as stacks.
func memoryNeeded() int64 {
	samples := []gcmetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	gcmetrics.Read(samples)
	live, outside := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	for _, heap := range samples[2:] {
		outside -= heap.Value.Uint64()
	}
	return int64(live*7/4 + outside)
}

const (
	leastProcs = 2
	fitEvery   = 50 * time.Millisecond
	lateTick   = 10 * time.Millisecond // goroutines are queueing, perhaps behind other programs
	calmTicks  = 8
	limitStep  = 4 << 20 // setting the memory limit stops the world, so it does not follow every byte
	// A replica that writes bulkBytes in a tick spends its time in system calls, each of which keeps
	// a processor. So it gets bulkProcs, however few cores it uses.
	bulkBytes, bulkProcs = 5 << 19, 12
)

// cores is how many the process may use.
var cores = runtime.GOMAXPROCS(0)

// FitRuntime tunes Go's runtime for a process that is only a replica, until ctx ends.
//
// Each beat's burst of small messages wakes a thread for every idle processor, which on a large
// machine costs as much as the work. So the process keeps only as many as its load needs.
func FitRuntime(ctx context.Context, beat clock.Beat) {
	limits := os.Getenv("GOMEMLIMIT") == ""
	if limits {
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(heapLimit))
	}
	if limits && os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	}
	defer runtime.GOMAXPROCS(cores)
	fit := procsFit{procs: cores, most: cores}
	for used, limit := usage(), int64(heapLimit); ctx.Err() == nil; {
		began, before, pause := time.Now(), used, beat.Until(fitEvery)
		if pause < fitEvery/2 { // too short to judge by
			pause += fitEvery
		}
		time.Sleep(pause)
		elapsed := time.Since(began)
		used = usage()
		if wanted := max(roomyLimit(hostsInProcess.Load()), memoryNeeded()) &^ (limitStep - 1); limits && wanted != limit {
			limit = wanted
			debug.SetMemoryLimit(limit)
		}
		fit.wrote(used.written - before.written)
		runtime.GOMAXPROCS(fit.next(float64(used.cpu-before.cpu)/float64(elapsed), elapsed > pause+lateTick))
	}
}

// spent is what the process has used since it started.
type spent struct {
	cpu     time.Duration
	written int64
}

func usage() spent {
	const blockBytes = 512
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // fails only on bad arguments
	return spent{time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * blockBytes}
}

// procsFit chooses the number of processors. It rises at once and falls slowly.
type procsFit struct {
	procs, most int
	calm        int // ticks in a row on which fewer would have done
	bulk        int // ticks in a row with bulkBytes written
}

// wrote takes the bytes written during a tick.
func (f *procsFit) wrote(bytes int64) {
	if f.bulk++; bytes < bulkBytes {
		f.bulk = 0
	}
}

// next takes the cores that were busy during a tick, and whether the tick came late.
func (f *procsFit) next(busy float64, late bool) int {
	fewer := max(f.procs*2/3, min(leastProcs, f.most))
	bulk := f.bulk > 1 // one tick may be only a stray burst
	switch {
	case bulk && f.procs < min(bulkProcs, f.most):
		f.procs, f.calm = min(bulkProcs, f.most), 0
	case late || busy > 0.6*float64(f.procs):
		f.procs, f.calm = min(2*f.procs, f.most), 0
	case busy > 0.5*float64(fewer), bulk && fewer < bulkProcs:
		f.calm = 0
	default:
		if f.calm++; f.calm == calmTicks {
			f.procs, f.calm = fewer, 0
		}
	}
	return f.procs
}
