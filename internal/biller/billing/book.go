// Package billing turns events into each tenant's usage per window, and into adjustments for
// earlier windows. It has no goroutine, clock or I/O, but for what its Options give it.
//
// It has two halves, which can work at the same time. A Folder turns events into steps, and files
// them by slice, which is a window or a part of one. A Book takes one sealed Slice after another. It
// bills each sandbox with and without the new steps, and adds the difference to the open window's
// totals. Those differences add up to the same bill however a window is sliced, so an hour's work
// is done as the hour passes. Sandboxes that have stopped leave the Book for an archive.
package billing

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// shards is the number of parts that a Book works in.
const shards = 256

// Options configure a Book and its Folder.
type Options struct {
	Cells  int
	Window time.Duration
	// LongestSlice is the most that a slice lasts while the cells keep up. The default is five minutes.
	LongestSlice time.Duration
	// ShortestSlice is the least that slices shrink to, at the end of a window. The default is a second.
	ShortestSlice time.Duration

	// MaxBytes is the memory for sandboxes and open slices. See Folder.Fullness.
	MaxBytes int64
	Scratch  func() (Scratch, error)
	// MaxDormant is the most sandboxes to keep in memory that neither run nor have been reaped.
	MaxDormant int

	// Pages holds the archive and the saved states.
	Pages history.Store
	// Reread visits a cell's batches again, from the first that may have a time of since or later,
	// until visit returns false or there are no more. It may leave out what the cell no longer
	// retains, and what does not match those parts of the filter that are set.
	Reread func(cell int, since event.Time, filter Filter, visit func(Batch) bool) error
	// Posted visits a tenant's rows in the windows that start in [from, to), once all that have been closed
	// are committed, and the adjustments in them, each with the window that it is for.
	Posted func(tenant string, from, to event.Time, visit func(row Row, adjusted event.Time)) error

	// Spread calls do for each task, on at most so many workers, and returns the first error. Without
	// it, and Workers, everything happens in the caller's goroutine.
	Spread  func(workers, tasks int, do func(worker, task int) error) error
	Workers int
}

// Filter selects events of a cell.
type Filter struct {
	Host, Tenant, Sandbox string
	// Before, if set, leaves out nothing, but lets the reading end once the watermark has reached it.
	Before event.Time
}

// spread does tasks on as many workers as that many nanoseconds of work deserve.
func (o *Options) spread(tasks, nanos int, do func(worker, task int) error) error {
	const nanosPerWorker = 200_000
	return o.spreadOver(min(o.Workers, nanos/nanosPerWorker), tasks, do)
}

func (o *Options) spreadOver(workers, tasks int, do func(worker, task int) error) error {
	if o.Spread != nil && workers > 1 {
		return o.Spread(workers, tasks, do)
	}
	for task := range tasks {
		if err := do(0, task); err != nil {
			return err
		}
	}
	return nil
}

// Book holds what the slices so far have left of every sandbox. Its methods must not overlap. After
// an error it cannot be used.
type Book struct {
	Options
	State
	grid
	tenants names[string]
	hosts   names[rules.Host]
	shards  [shards]shard
	unnamed shard // see upgrade.go
	workers []*worker
	totals  *totals // of the window that AsOf is in, or ends

	overtakings overtakings

	nextFile int64
	merging  int64        // the file that a Merge is writing, or 0
	reached  atomic.Int64 // AsOf
	crowded  atomic.Bool  // whether any sandbox is stowed
	held     atomic.Int64 // the bytes of the sandboxes in memory
	bytes    atomic.Int64 // those and the retired records, as of the last slice
}

// New returns an empty Book, whose files are numbered from firstFile on, which is above 0.
func New(options Options, firstFile int64) *Book {
	b := &Book{Options: options, State: State{Edition: edition}, grid: newGrid(&options), totals: newTotals(), nextFile: firstFile}
	b.Workers = max(b.Workers, 1)
	b.unnamed.unnamed = true
	for range b.Workers {
		b.workers = append(b.workers, &worker{book: b, before: rules.Judge{Hosts: b.hosts.value}, after: rules.Judge{Hosts: b.hosts.value}})
	}
	return b
}

// Bytes is the memory of the Book's sandboxes.
func (b *Book) Bytes() int64 { return b.bytes.Load() }

// Tenants returns the names that the Book has met, but for the first so many.
func (b *Book) Tenants(skip int) []string { return b.tenants.all()[skip:] }

func (b *Book) tenantNumber(name string) uint32 { return b.tenants.number(name, strings.Clone) }

func (b *Book) hostNumber(h rules.Host) uint32 {
	return b.hosts.number(h, func(h rules.Host) rules.Host { return rules.Host{Cell: h.Cell, Name: strings.Clone(h.Name)} })
}
