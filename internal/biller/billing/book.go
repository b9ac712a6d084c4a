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
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rates"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/billing/trail"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/biller/guard"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// The Book's own interface uses these types of its parts.
type (
	// Batch is a run of one producer's events.
	Batch = fold.Batch
	// Progress gives each tenant the end of a window.
	Progress = fold.Progress
	// Scratch is a file for what does not fit in memory.
	Scratch = memory.Scratch
	// Sum is an amount of a bill.
	Sum = wide.Sum
)

// ErrBadState marks saved state that is damaged, missing, or of an unknown version.
var ErrBadState = state.ErrBadState

// Options configure a Book and its Folder.
type Options struct {
	Cells  int
	Window time.Duration
	// LongestSlice is the most that a slice lasts while the cells keep up. The default is five minutes.
	LongestSlice time.Duration
	// ShortestSlice is the least that slices shrink to, at the end of a window. The default is a second.
	ShortestSlice time.Duration
	// CutEvents is the fewest events for which a slice is ended sooner than that. The default is 100,000.
	CutEvents int
	// Now, if set, gives the time. No bill depends on it.
	Now func() event.Time
	// AllContested has the rules judge every sandbox in every slice, with no fast path. It changes no bill, which tests check.
	AllContested bool

	// MaxBytes is the memory for sandboxes and open slices. See Folder.Fullness.
	MaxBytes int64
	Scratch  func() (memory.Scratch, error)
	// FreeScratch, if set, frees some of the disk when a write to Scratch has failed, and reports whether it could.
	FreeScratch func() bool
	// TrailBytes is the scratch space for the places of recent events. With none, each renew that a step hides
	// and a bill needs must come from Reread.
	TrailBytes int64
	// MaxDormant is the most sandboxes to keep in memory that neither run nor have been reaped.
	MaxDormant int
	// History is how long after its reap a sandbox is forgotten. With 0, none is.
	History time.Duration
	// CountsByTenant has CloseEarly take its tenants' Counts along, as Graft needs.
	CountsByTenant bool
	// CloseAt says which windows close at the cutoff, and so when each event is due.
	CloseAt fold.CloseAt

	// Pages holds the archive and the saved states.
	Pages history.Store
	// Reread visits a cell's batches again, from the first that may have a time of since or later,
	// until visit returns false or there are no more. It may leave out what the cell no longer
	// retains, and what does not match those parts of the filter that are set.
	Reread func(cell int, since event.Time, filter Filter, visit func(fold.Batch) bool) error
	// Posted visits a tenant's rows in the windows that start in [from, to), once all that have been closed
	// are committed, and the adjustments in them, each with the window that it is for.
	Posted func(tenant string, from, to event.Time, visit func(row Row, adjusted event.Time)) error
	// Legacy is needed if the state goes back to release 0.1 or 0.2.
	Legacy Legacy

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

// Book holds what the slices so far have left of every sandbox. Its methods must not overlap. After
// an error it cannot be used.
type Book struct {
	Options
	State
	fold.Grid
	*ident.Names
	pool    spread.Pool
	store   *state.Store
	workers []*worker
	room    lines.Room
	rates   rates.Table // of the prepaid sandboxes
	totals  *totals     // of the window that AsOf is in, or ends

	finds Finds                   // of the open window
	found map[foundKey]foundEvent // see LoadFinds

	// Guard lets Preview overlap with the other methods. Whoever changes State from outside must hold it.
	Guard       guard.Guard
	earlyTotals *totals  // of the tenants that CloseEarly is billing, or nil
	earlyMoves  Progress // where CloseEarly is taking those tenants
	underway    *round   // the one that is letting previews in, or nil
	uncommitted uncommitted
	guessed     atomic.Bool // by an excerpt; see Answer.Guessed

	// The Folder shares these.
	trails      *trail.Log   // nil if Options.TrailBytes is 0
	reached     atomic.Int64 // AsOf
	ledgerBytes atomic.Int64 // of the totals' lines in memory, as of the last slice
}

// New returns an empty Book, whose files are numbered from firstFile on, which is above 0.
func New(options Options, firstFile int64) *Book {
	b := newBook(options, new(ident.Names), firstFile)
	b.Sets.MaxBytes, b.Sets.Scratch = b.MaxBytes/8, b.Scratch
	return b
}

func newBook(options Options, names *ident.Names, firstFile int64) *Book {
	b := &Book{Options: options, State: State{Edition: Edition}, Names: names}
	if b.TrailBytes > 0 {
		b.trails = trail.NewLog(min(b.MaxBytes/32, 64<<20), b.TrailBytes, b.Scratch)
		b.Scratch = memory.Insisting(b.Scratch, b.trails.GiveWay)
	}
	b.Scratch = memory.Insisting(b.Scratch, b.FreeScratch)
	b.room.MaxBytes, b.room.Scratch = b.MaxBytes/4, b.Scratch
	b.totals = newTotals(b.room.NewLedger())
	b.Grid = fold.NewGrid(b.Window, b.LongestSlice, b.ShortestSlice)
	b.pool = spread.Pool{Run: b.Spread, Workers: max(b.Workers, 1)}
	b.room.Pool = b.pool
	budget := &memory.Budget{MaxBytes: b.MaxBytes, Scratch: b.Scratch, Pinned: func() int64 { return b.Sets.Bytes() + b.rates.Bytes() + b.ledgerBytes.Load() }}
	b.store = state.New(state.Config{Cells: b.Cells, Names: b.Names, Budget: budget, Pool: b.pool, Pages: b.Pages, Guard: &b.Guard}, firstFile)
	for range b.pool.Workers {
		b.workers = append(b.workers, &worker{book: b, before: rules.Judge{Hosts: b.Hosts.Value, Sets: &b.Sets}, after: rules.Judge{Hosts: b.Hosts.Value, Sets: &b.Sets}})
	}
	return b
}

// Folder returns the Folder that fills the Book's slices. It passes over the events before AsOf.
func (b *Book) Folder() *fold.Folder {
	return fold.New(fold.Config{
		Cells: b.Cells, Grid: &b.Grid, Names: b.Names, Budget: b.store.Budget, Pool: b.pool, Billed: &b.reached, Trails: b.trails,
		CutEvents: b.CutEvents, CloseAt: b.CloseAt, Now: b.Now, AllContested: b.AllContested,
	}, b.AsOf)
}

// Store returns the Book's sandboxes. Its methods count as the Book's.
func (b *Book) Store() *state.Store { return b.store }

// Discard closes the Book's scratch files. Neither the Book nor the lines of its bills can be used afterwards.
func (b *Book) Discard() {
	b.discardOwn()
	if b.trails != nil {
		b.trails.Close()
	}
	b.Sets.Close()
}

// discardOwn closes the scratch files that a Book shares with no excerpt.
func (b *Book) discardOwn() {
	b.store.Discard()
	b.room.Close()
}

// Bytes is the memory of the Book's sandboxes.
func (b *Book) Bytes() int64 { return b.store.Budget.Sandboxes.Load() }

// TenantsMet returns the names that the Book has met, but for the first so many.
func (b *Book) TenantsMet(skip int) []string { return b.Tenants.All()[skip:] }
