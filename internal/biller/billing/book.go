// Package billing turns events into each tenant's usage per window, by the five rules in
// docs/billing.md. Its only I/O is through its Options.
//
// It has two halves, which can work at the same time. A Folder turns events into steps, where a
// step is one event and the like renews that follow it, and files them by window. A Book takes one
// sealed Window after another, and plays its steps onto each sandbox's histories, which have a
// fixed size. Sandboxes that have stopped leave the Book for an archive; see archive.go.
//
// Neither half keeps a pointer for each sandbox or step, so the collector has little to scan.
package billing

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Shards is the number of parts that a Book is closed and saved in.
const Shards = 256

// Host names a host in the cell with the given index.
type Host struct {
	Cell int
	Name string
}

// Options configure a Book and its Folder.
type Options struct {
	Cells  int
	Window time.Duration
	// Verbatim gives the hosts whose renews are kept one by one, and until when. See InexactError.
	Verbatim map[Host]event.Time
	// Retraces answer an earlier InexactError.
	Retraces []*Retrace
	// MaxBytes is the memory for sandboxes and open windows. See Folder.Fullness.
	MaxBytes int64
	Scratch  func() (Scratch, error)
	// MaxDormant is the most sandboxes to keep in memory that neither run nor have been reaped.
	MaxDormant int
	// Recall visits, oldest first, parcels that hold all that Save has archived under the keys, which
	// are in one shard. Calls may overlap.
	Recall func(keys []Key, visit func(parcel []byte) error) error
}

// Book holds what the closed windows have left of every sandbox. Its methods use every core, and
// must not overlap. After an error it cannot be used.
type Book struct {
	Options
	length  event.Time
	tenants names[string]
	hosts   names[Host]
	shards  [Shards]shard
	closers []*closer
	total   sheet
	billed  atomic.Int64 // the end of the last window that was closed
	bytes   atomic.Int64 // of the shards
}

// New returns an empty Book.
func New(options Options) *Book {
	b := &Book{Options: options, length: event.Time(options.Window.Microseconds())}
	for range runtime.GOMAXPROCS(0) {
		b.closers = append(b.closers, &closer{book: b})
	}
	return b
}

// Bytes is the memory of the Book's sandboxes, most of which run and so cannot leave it.
func (b *Book) Bytes() int64 { return b.bytes.Load() }

// names numbers values, so that what refers to them needs no pointer. It is safe for concurrent use.
type names[T comparable] struct {
	mu      sync.RWMutex
	numbers map[T]uint32
	values  atomic.Pointer[[]T]
}

// number returns v's number. If v is new, it keeps own(v), which must not share a larger buffer.
func (n *names[T]) number(v T, own func(T) T) uint32 {
	n.mu.RLock()
	number, ok := n.numbers[v]
	n.mu.RUnlock()
	if ok {
		return number
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.numbers == nil {
		n.numbers = map[T]uint32{}
		n.values.Store(new([]T))
	}
	if number, ok = n.numbers[v]; !ok {
		kept := own(v)
		values := append(*n.values.Load(), kept)
		number = uint32(len(values) - 1)
		n.numbers[kept] = number
		n.values.Store(&values)
	}
	return number
}

func (n *names[T]) value(number uint32) T { return (*n.values.Load())[number] }

// nanosPerWorker is the least work that is worth another core.
const nanosPerWorker = 200_000

// parallel calls do for 0 to tasks-1, on as many of the workers as that many nanoseconds of work
// deserve. It returns the first error, and skips the tasks after it.
func parallel[W any](workers []W, tasks, nanos int, do func(w W, task int) error) error {
	var next atomic.Int64
	var failure atomic.Pointer[error]
	var left sync.WaitGroup // tasks and not goroutines: on busy cores, some start only once all is done
	left.Add(tasks)
	run := func(w W) {
		for task := int(next.Add(1)) - 1; task < tasks; task = int(next.Add(1)) - 1 {
			if failure.Load() == nil {
				if err := do(w, task); err != nil {
					failure.CompareAndSwap(nil, new(err))
				}
			}
			left.Done()
		}
	}
	for _, w := range workers[1:max(1, min(len(workers), tasks, nanos/nanosPerWorker))] {
		go run(w)
	}
	run(workers[0])
	left.Wait()
	return *cmp.Or(failure.Load(), new(error))
}
