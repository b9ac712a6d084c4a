// Package biller is the reference biller. It reads cells through the public client, folds their
// events into a billing.Book, and commits each window once every cell has sealed it.
//
// It has one way to recover: drop the book, load the last commit and read again from there. A
// restart, a database error, a second biller and a recovered cell all take it.
package biller

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

// DefaultMemory is Config.Memory when it is zero.
const DefaultMemory = 2 << 30

// patience is how long the database has for a request, at first. It doubles when that is too short.
const patience = time.Minute

// Config says what to bill, and where to keep the bills.
type Config struct {
	Cells []*reader.Client
	DB    string // a SQLite file or a postgres:// URL
	// Name is the reader to register as. The default is made up once for each database.
	Name string
	// From, if set, makes a new database leave out the windows that start before it.
	From event.Time
	// Memory is the bytes to stay within. Open windows that do not fit wait in files in ScratchDir,
	// which by default is $TMPDIR or /var/tmp.
	Memory     int64
	ScratchDir string
	Log        *slog.Logger
	// OnClosed is called after each window's commit, and may overlap with OnWatermark.
	OnClosed func(start, end event.Time)
	// OnWatermark is called when the lowest of the cells' watermarks rises.
	OnWatermark func(event.Time)

	patience time.Duration // for tests
}

// source is a cell, as the biller uses it.
type source interface {
	Status(context.Context) (cell.Status, error)
	Register(ctx context.Context, name string, cursor cell.Cursor) error
	// follow calls visit with each page of a stream that has no end, until either fails.
	follow(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error
}

type client struct{ *reader.Client }

func (c client) follow(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	options.Follow = true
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
	pin       billdb.Pin
	sources   []source           // in the order of pin.Cells
	positions []chan cell.Cursor // the latest cursor to register with each
	window    time.Duration

	watermark event.Time // the highest given to OnWatermark
	quietFrom time.Time  // when it last rose, or a stall was last logged
	warnedAt  time.Time  // of memory
	verbatim  map[billing.Host]event.Time
	retraces  []*billing.Retrace
	timeouts  atomic.Int32 // of the database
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
	config.patience = cmp.Or(config.patience, patience)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	b := &biller{Config: config, quietFrom: time.Now(), verbatim: map[billing.Host]event.Time{}}
	probe, err := b.scratch() // so that a bad directory shows now, and not in the first long stall
	if err != nil {
		return fmt.Errorf("scratch directory: %w", err)
	}
	_ = probe.Close()
	if b.db, err = billdb.Open(ctx, config.DB); err != nil {
		return err
	}
	defer func() { _ = b.db.Close() }()
	if err := b.identify(ctx, sources); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	var registrars sync.WaitGroup
	defer registrars.Wait()
	defer stop()
	for i := range b.sources {
		positions := make(chan cell.Cursor, 1)
		b.positions = append(b.positions, positions)
		registrars.Go(func() { b.register(ctx, i, positions) })
	}
	for {
		const retryPause = time.Second
		err := b.pass(ctx)
		if inexact, ok := errors.AsType[*billing.InexactError](err); ok {
			err = b.retrace(ctx, inexact.Retraces)
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil || errors.Is(err, errReread):
		case errors.Is(err, errDatabase):
			b.Log.Warn("resuming from the last commit", "error", err)
			clock.Sleep(ctx, retryPause)
		default:
			return err
		}
	}
}

// The errors after which a new pass goes on.
var (
	errReread   = errors.New("the open windows must be read again")
	errDatabase = errors.New("billing database")
)

// ask makes a request of the database. A connection that has died without closing would otherwise
// hold up billing until the kernel gave up on it, or for ever behind a proxy.
func (b *biller) ask(ctx context.Context, request func(context.Context) error) error {
	const maxDoublings = 6
	ctx, cancel := context.WithTimeout(ctx, b.patience<<min(b.timeouts.Load(), maxDoublings))
	defer cancel()
	err := request(ctx)
	if err == nil || errors.Is(err, billing.ErrBadState) || errors.Is(err, billdb.ErrReplaced) {
		return err
	} else if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		b.timeouts.Add(1)
	}
	return fmt.Errorf("%w: %w", errDatabase, err)
}

// identify asks each cell who it is, and checks the answers against the database.
func (b *biller) identify(ctx context.Context, sources []source) (err error) {
	if len(sources) == 0 {
		return errors.New("there is no cell to bill")
	}
	want := billdb.Pin{Reader: "tally-" + strings.ToLower(rand.Text()[:8])}
	byID := map[uint64]source{}
	for i, s := range sources {
		status, err := b.awaitCell(ctx, s, i)
		switch {
		case err != nil:
			return err
		case byID[status.CellID] != nil:
			return fmt.Errorf("cell %q is named twice: give one --store for each cell, with commas between its replicas", status.Cell)
		case i > 0 && status.WindowSeconds != want.WindowSeconds:
			return fmt.Errorf("cell %q has windows of %ds and cell %q of %ds; they must be the same",
				status.Cell, status.WindowSeconds, want.Cells[0].Name, want.WindowSeconds)
		}
		byID[status.CellID], want.WindowSeconds, b.window = s, status.WindowSeconds, status.Window()
		want.Cells = append(want.Cells, billdb.Cell{ID: status.CellID, Name: status.Cell})
	}
	slices.SortFunc(want.Cells, func(a, b billdb.Cell) int { return cmp.Compare(a.ID, b.ID) })
	for _, c := range want.Cells {
		b.sources = append(b.sources, byID[c.ID])
	}
	b.pin, err = b.db.Pin(ctx, want)
	b.Name = cmp.Or(b.Name, b.pin.Reader)
	return err
}

// awaitCell returns a cell's status.
func (b *biller) awaitCell(ctx context.Context, s source, i int) (cell.Status, error) {
	const warnAfter = 5 * time.Second
	for {
		attempt, cancel := context.WithTimeout(ctx, warnAfter)
		status, err := s.Status(attempt)
		cancel()
		if cell.CodeOf(err) != cell.Unavailable || ctx.Err() != nil {
			return status, err
		}
		b.Log.Warn("waiting for a cell", "store", i+1, "error", err)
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

// register runs beside the passes, so that a slow cell never delays a close.
func (b *biller) register(ctx context.Context, i int, positions <-chan cell.Cursor) {
	const interval = 5 * time.Second
	var cursor cell.Cursor
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case cursor = <-positions:
		case <-retry:
		}
		retry = nil
		if err := b.sources[i].Register(ctx, b.Name, cursor); err != nil && ctx.Err() == nil {
			b.Log.Warn("cannot register as a reader, so retention may not wait", "cell", b.pin.Cells[i].Name, "error", err)
			retry = time.After(interval)
		}
		clock.Sleep(ctx, interval)
	}
}
