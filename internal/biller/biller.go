// Package biller is the reference biller. It reads cells through the public client, and drives the
// core in package core, which bills them, against a database.
//
// A request that the database fails is made again, and costs nothing but time. For all else there
// is one way to recover: drop the core, load the last checkpoint and read again from there. A
// restart, a biller that is overtaken and a recovered cell all take it.
package biller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

// DefaultMemory is Config.Memory when it is zero.
const DefaultMemory = 2 << 30

// Config says what to bill, and where to keep the bills.
type Config struct {
	Cells []*reader.Client // each opened with its cell's name
	DB    string           // a SQLite file or a postgres:// URL
	// AddCells names those of Cells that the database is to bill, if it does not yet. DropCells names those
	// that it is to stop billing, once their hosts have left and all of them is billed.
	AddCells, DropCells []string
	// LostCells names those that are destroyed, with no archive. They are dropped at once, as declared losses.
	LostCells []string
	// Name is the reader to register as. The default is made up once for each database.
	Name string
	// From, if set, makes a new database leave out the windows that start before it.
	From event.Time
	// Intent says whether the database, if it is new, is meant to bill cells that another does.
	Intent witness.Intent
	// IDPrefix is witness.Newcomer.SaidPrefix.
	IDPrefix *string
	// AcceptLoss lets windows up to then close without events that a recovered cell lacks, and that were once billed.
	AcceptLoss event.Time
	// ByTenant has a tenant's window closed as soon as it is final in every cell.
	ByTenant bool
	// AtCutoff has windows closed once every cell's cutoff has passed them, from the first window that can still be.
	// Without it they wait for the watermarks. It excludes ByTenant.
	AtCutoff bool
	// History is how long after its reap a sandbox is forgotten. With 0, none is.
	History time.Duration
	// Memory is the bytes to stay within. Open windows that do not fit wait in files in ScratchDir,
	// which by default is $TMPDIR or /var/tmp.
	Memory     int64
	ScratchDir string
	Log        *slog.Logger
	// OnOpened is called with the database, which may be read until Run returns.
	OnOpened func(*billdb.DB)
	// Beside runs in a goroutine of its own each time that the database has been loaded. It may ask for
	// previews, and must return when its context ends.
	Beside func(context.Context, core.Previewer)
	// OnClosed is called after each window's commit, and may overlap with OnWatermark.
	OnClosed func(start, end event.Time)
	// OnClosedEarly is called after a commit of some tenants' rows in a window that is not sealed, with
	// how far each tenant's windows are then closed.
	OnClosedEarly func(billing.Progress)
	// OnUnbilled is called each minute for each dropped cell among Cells, with how many hosts use it all the same.
	OnUnbilled func(cell string, hosts int)
	// OnStandby is called with true when the biller begins to stand by, and with false when it begins to lead.
	OnStandby func(bool)
	// OnWatermark is called when the lowest of the cells' watermarks rises.
	OnWatermark func(event.Time)
	// OnCutoff is called when the time rises that all due events are before. That is the lowest watermark, unless windows close at the cutoff.
	OnCutoff func(event.Time)
	// OnProven is called soon after a window has closed, if any has ever closed at the cutoff, with how many hosts that window has passed.
	OnProven func(completeThrough event.Time, passed int)
	// OnFrontier is called often under ByTenant, with the lowest of the cells' frontiers.
	OnFrontier func(event.Time)
	// OnResumed is called each time that the database has been loaded. The time is Unset if no window is closed.
	OnResumed func(closedThrough event.Time, window time.Duration)
	// OnFirstWindow is called, while no window is closed, with the one that is to close first.
	OnFirstWindow func(start, end event.Time)
	// OnCommitted is called before OnClosed or OnClosedEarly, with the window or the part, which it must not keep.
	OnCommitted func(*core.Window)
	// OnRecalled is called each time that the database has been loaded, with when it last left something
	// unresolved, and when it last closed a window with a loss. Either may be Unset.
	OnRecalled func(unresolvedAt, lossAt event.Time)

	patience, deference time.Duration // for tests
	silence             time.Duration // likewise: how long a source has to answer before it counts as silent
	pourBytes           int           // likewise: how much of the transcript is worth writing before a close
	subtotalsEvery      time.Duration // likewise: how often makeSubtotals looks for a closed day
	bookCountsAs        int64         // likewise: the bytes that the transcript is compared with
	veryLargeBook       int64         // likewise; see tendTranscript
	replayPerPage       time.Duration // likewise; see awaitSave
	noTrails            bool          // likewise: every hidden renew comes from its cell, as after a restart
	neverSaves          bool          // likewise: no checkpoint comes with a close or follows it, as when release 0.4 was killed
}

// source is a cell, as the biller uses it.
type source interface {
	Cell() string // the name in its --store
	Witness(context.Context, cell.WitnessRequest) (cell.Testimony, error)
	Status(context.Context) (cell.Status, error)
	Hosts(context.Context) ([]cell.Host, error)
	Watermark(context.Context) (cell.Watermark, error)
	Window(ctx context.Context, start event.Time) (cell.Manifest, error)
	Unregister(ctx context.Context, name string) error
	MarkDropped(ctx context.Context, name string) error
	RegisterClosed(ctx context.Context, name string, cursor cell.Cursor, closedThrough event.Time) error
	Progress(ctx context.Context, name string, cursor cell.Cursor, room int) (cell.PassedBacklog, error)
	Names(context.Context, cell.NamesRequest) (cell.Names, error)
	// each calls visit with each page of a stream, until either fails. A stream that ends gives io.EOF.
	each(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error
}

type client struct{ *reader.Client }

func (c client) each(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	if options.Follow || options.GiveUp > 0 {
		return c.stream(ctx, options, visit)
	}
	return readToEnd(ctx, c, options, cellPatience, visit)
}

func (c client) stream(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	stream := c.Stream(ctx, options)
	defer stream.Close()
	for {
		page, err := stream.Next(ctx)
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return err
		}
	}
}

// biller is what outlasts a pass.
type biller struct {
	Config
	db         *billdb.DB
	roll       rollCall
	pin        billdb.Pin
	owner      string       // of its position in each cell
	sources    []source     // in the order of pin.Cells
	registrars []*registrar // likewise
	window     time.Duration

	loggedDrops sync.Map // by slot

	followsCloseAt bool       // see cutoff.go
	cutoff         event.Time // the highest given to OnCutoff

	failedAfter event.Time                    // see closing.retryForUnkept
	hasRival    bool                          // whether another biller has ever overtaken this one
	lostCloses  int                           // how often one has done so while it was closing, since a window or a part last closed
	watermark   event.Time                    // the highest given to OnWatermark
	warnedAt    time.Time                     // of memory
	closed      billdb.Closed                 // as the database was last seen
	lastCommit  int64                         // the highest number that it has been seen with
	reached     atomic.Pointer[billdb.Closed] // the same, for the registrars
	committing  atomic.Int64                  // the end of the last window that was queued for its commit, likewise
	published   atomic.Int64                  // closed.Whole, for the other stages
	keptThrough atomic.Int64                  // the end of the last checkpoint, likewise
	failedAt    atomic.Int64                  // when a request to the database last did, in Unix nanoseconds
	writing     atomic.Pointer[writer]        // that of the pass, or nil
}

// Run bills until ctx ends, and then returns nil. It outlasts outages of the cells and of the
// database, and returns an error only for what needs an operator.
func Run(ctx context.Context, config Config) error {
	var sources []source
	for _, c := range config.Cells {
		sources = append(sources, client{c})
	}
	if err := run(ctx, config, sources); ctx.Err() == nil {
		return err
	}
	return nil
}

func run(ctx context.Context, config Config, sources []source) (err error) {
	config.Memory = cmp.Or(config.Memory, DefaultMemory)
	config.patience, config.deference = cmp.Or(config.patience, patience), cmp.Or(config.deference, deference)
	config.silence = cmp.Or(config.silence, cellPatience)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	b := &biller{Config: config}
	probe, err := b.scratch() // so that a bad directory shows now, and not in the first long stall
	if err != nil {
		return fmt.Errorf("scratch directory: %w", err)
	}
	_ = probe.Close()
	if err := b.open(ctx); err != nil {
		return err
	}
	defer func() { _ = b.db.Close() }()
	if b.OnOpened != nil {
		b.OnOpened(b.db)
	}
	if len(sources) == 0 {
		return errors.New("there is no cell to bill")
	}
	process := ctx
	ctx, stop := context.WithCancel(context.WithoutCancel(process))
	var asking sync.WaitGroup
	defer asking.Wait()
	defer stop()
	asking.Go(func() {
		b.awaitStop(ctx, process)
		stop()
	})
	asking.Go(func() { b.db.WatchPrimary(ctx, b.Log) })
	asking.Go(func() { b.db.EndStopped(ctx, billdb.StoppedFor, b.Log) })
	asking.Go(func() { b.watchWaits(ctx) })
	b.roll = rollCall{answers: make(chan named, len(sources)), began: time.Now()}
	for _, s := range sources {
		b.roll.silent = append(b.roll.silent, s.Cell())
		asking.Go(func() { b.roll.answers <- b.awaitCell(ctx, s) })
	}
	for {
		if err = b.identify(ctx); err == nil {
			err = b.billCells(ctx)
		}
		if !errors.Is(err, errRepinned) {
			return err
		}
	}
}

// billCells bills the cells of b.pin, until those change.
func (b *biller) billCells(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for slot, c := range b.pin.Cells {
		at := b.roll.find(c.ID)
		switch {
		case at < 0:
		case c.Dropped():
			group.Go(func() error { return b.watchDropped(ctx, b.roll.heard[at]) })
		case slices.Contains(b.DropCells, c.Name):
			group.Go(func() error { return b.registrars[slot].run(ctx) })
			group.Go(func() error { return b.dropCell(ctx, slot) })
		default:
			group.Go(func() error { return b.registrars[slot].run(ctx) })
			group.Go(func() error { return b.watchMarked(ctx, b.roll.heard[at]) })
		}
	}
	group.Go(func() error { return b.watchPin(ctx) })
	group.Go(func() error { return b.makePasses(ctx) })
	return group.Wait()
}

func (b *biller) makePasses(ctx context.Context) error {
	for rewind := false; ; {
		const standbyPause = time.Second
		err := b.pass(ctx, rewind)
		rewind = errors.Is(err, core.ErrRewind) || errors.Is(err, errMakeRoom)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case rewind || errors.Is(err, errReread):
			b.Log.Warn("resuming from a checkpoint", "why", err)
		case isRivals(err):
			level := slog.LevelInfo
			if errors.Is(err, errFailedBeside) {
				level = slog.LevelWarn
			}
			b.Log.Log(ctx, level, "resuming from the last checkpoint", "why", err)
			b.hasRival = true
			clock.Sleep(ctx, standbyPause)
		default:
			return err
		}
	}
}

// isRivals reports whether a pass has ended only because the database has another biller.
func isRivals(err error) bool {
	return errors.Is(err, billdb.ErrOvertaken) || errors.Is(err, core.ErrOutdated) || errors.Is(err, errStoodLong)
}

// errReread says that a cell can no longer be read from where the biller was.
var errReread = errors.New("lost the position in a cell")

// noteClosed takes in how far a session has come.
func (b *biller) noteClosed(session *billdb.Session) {
	if !b.closed.Includes(session.Closed()) {
		b.lostCloses = 0
	}
	b.closed = session.Closed()
	b.lastCommit = max(b.lastCommit, b.closed.Commit)
	b.reached.Store(new(b.closed))
	b.published.Store(int64(b.closed.Whole))
}
