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
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/reader"
)

// DefaultMemory is Config.Memory when it is zero.
const DefaultMemory = 2 << 30

// Config says what to bill, and where to keep the bills.
type Config struct {
	Cells []*reader.Client
	DB    string // a SQLite file or a postgres:// URL
	// Stores has the name and addresses of each of Cells. It tells which cell a silent one may be.
	Stores []roster.Target
	// AddCells names those of Cells that the database is to bill, if it does not yet. DropCells names those
	// that it is to stop billing, once their hosts have left and all of them is billed.
	AddCells, DropCells []string
	// ResumeCells names those that were dropped, and are to be billed again.
	ResumeCells []string
	// LostCells names those that are destroyed, with no archive. They are dropped at once, as declared losses.
	LostCells []string
	// Name is the reader to register as. The default is made up once for each database.
	Name string
	// From, if set, makes a new database leave out the windows that start before it.
	From event.Time
	// CheckNew, if set, can refuse a database that has yet to pin its cells.
	CheckNew func(context.Context) error
	// ByTenant has a tenant's window closed as soon as it is final in every cell.
	ByTenant bool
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
	noTrails            bool          // likewise: every hidden renew comes from its cell, as after a restart
	neverSaves          bool          // likewise: no checkpoint comes with a close or follows it, as when release 0.4 was killed
}

// source is a cell, as the biller uses it.
type source interface {
	Status(context.Context) (cell.Status, error)
	Hosts(context.Context) ([]cell.Host, error)
	Watermark(context.Context) (cell.Watermark, error)
	Window(ctx context.Context, start event.Time) (cell.Manifest, error)
	Unregister(ctx context.Context, name string) error
	MarkDropped(ctx context.Context, name string) error
	RegisterClosed(ctx context.Context, name string, cursor cell.Cursor, closedThrough event.Time) error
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
	db        *billdb.DB
	roll      rollCall
	pin       billdb.Pin
	owner     string             // of its position in each cell
	sources   []source           // in the order of pin.Cells
	positions []chan cell.Cursor // the latest cursor to register with each
	window    time.Duration

	loggedDrops  sync.Map // by slot
	dropsChecked bool     // whether checkStillDropped has passed, with no cell awaited

	failedAfter event.Time    // see closing.retryForUnkept
	hasRival    bool          // whether another biller has ever overtaken this one
	watermark   event.Time    // the highest given to OnWatermark
	quietFrom   time.Time     // when it last rose, or a stall was last logged
	warnedAt    time.Time     // of memory
	closed      billdb.Closed // as the database was last seen
	lastCommit  int64         // the highest number that it has been seen with
	published   atomic.Int64  // closed.Whole, for the registrars and the closing stage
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
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	b := &biller{Config: config, quietFrom: time.Now()}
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
	ctx, stop := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer stop()
	b.roll = rollCall{answers: make(chan named, len(sources)), began: time.Now()}
	for i, s := range sources {
		asking.Go(func() { b.roll.answers <- b.awaitCell(ctx, s, i) })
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
	b.positions = make([]chan cell.Cursor, len(b.sources))
	for slot, c := range b.pin.Cells {
		b.positions[slot] = make(chan cell.Cursor, 1)
		group.Go(func() error {
			if !c.Dropped() {
				b.register(ctx, slot, b.positions[slot])
			} else if at := b.roll.find(c.ID); at >= 0 {
				b.watchDropped(ctx, b.roll.heard[at])
			}
			return nil
		})
		if !c.Dropped() && slices.Contains(b.DropCells, c.Name) {
			group.Go(func() error { return b.dropCell(ctx, slot) })
		} else if at := b.roll.find(c.ID); at >= 0 && !c.Dropped() {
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
	b.closed = session.Closed()
	b.lastCommit = max(b.lastCommit, b.closed.Commit)
	b.published.Store(int64(b.closed.Whole))
}

func (b *biller) advertiseBase(base *core.Checkpoint) {
	for i, cursor := range base.Cursors {
		b.advertise(i, cursor)
	}
}

// advertise has retention keep what a restart would read of a cell.
func (b *biller) advertise(i int, cursor cell.Cursor) {
	for {
		select {
		case b.positions[i] <- cursor:
			return
		case <-b.positions[i]: // it was never sent
		}
	}
}

// register runs beside the passes, so that a slow cell never delays a close. It tells of each close at once, and
// repeats itself, since a new leader has yet to hear of them.
func (b *biller) register(ctx context.Context, i int, positions <-chan cell.Cursor) {
	const interval, leastInterval = 5 * time.Second, 50 * time.Millisecond
	var cursor cell.Cursor
	select {
	case <-ctx.Done():
	case cursor = <-positions:
	}
	for ctx.Err() == nil {
		closed := b.published.Load()
		err := b.sources[i].RegisterClosed(ctx, cell.OwnedName(b.Name, b.owner), cursor, event.Time(closed))
		if err != nil && ctx.Err() == nil {
			b.Log.Warn("cannot register as a reader, so retention may not wait", "cell", b.pin.Cells[i].Name, "error", err)
		}
		for began := time.Now(); clock.Sleep(ctx, leastInterval) && time.Since(began) < interval; {
			if err == nil && b.published.Load() != closed {
				break
			}
		}
		select {
		case cursor = <-positions:
		default:
		}
	}
}
