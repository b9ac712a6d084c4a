// Package spread runs the tasks of the biller's cores on several goroutines.
package spread

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// Tasks calls do for the tasks from 0 up to a count, on at most so many workers. It returns the
// first error, and skips the tasks after it.
func Tasks(workers, tasks int, do func(worker, task int) error) error {
	var next atomic.Int64
	var failure atomic.Pointer[error]
	var left sync.WaitGroup // tasks and not goroutines: on busy cores, some start only once all is done
	left.Add(tasks)
	run := func(worker int) {
		for task := int(next.Add(1)) - 1; task < tasks; task = int(next.Add(1)) - 1 {
			if failure.Load() == nil {
				if err := do(worker, task); err != nil {
					failure.CompareAndSwap(nil, new(err))
				}
			}
			left.Done()
		}
	}
	for worker := 1; worker < min(workers, tasks); worker++ {
		go run(worker)
	}
	run(0)
	left.Wait()
	return *cmp.Or(failure.Load(), new(error))
}
