package poll

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// mostWorkers is enough for about 200,000 small messages a second.
const mostWorkers = 6

// Spread calls do for each item, and returns when all are done. It works alone for a while, since waking another thread costs as
// much as several items do. Each time that the while passes again it takes on another goroutine, but leaves a processor free.
func Spread[T any](items []T, while time.Duration, do func(T)) {
	var taken atomic.Int64
	doNext := func() bool {
		i := int(taken.Add(1)) - 1
		if i < len(items) {
			do(items[i])
		}
		return i+1 < len(items)
	}
	var helpers sync.WaitGroup
	defer helpers.Wait()
	for workers, began := 1, time.Now(); doNext(); {
		if workers < mostWorkers && time.Since(began) > time.Duration(workers)*while {
			if workers++; workers < runtime.GOMAXPROCS(0) {
				helpers.Go(func() {
					for doNext() {
					}
				})
			}
		}
	}
}
