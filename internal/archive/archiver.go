package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

const (
	// cellPatience is how long the cell has for one answer. After that the failure is logged, and tried again.
	cellPatience = 30 * time.Second
	// The pause after a failure doubles from the first of these to the second.
	firstPause, longestPause = 100 * time.Millisecond, 10 * time.Second
)

// Config says what to archive, and where.
type Config struct {
	Bucket bucket.Bucket
	Reader *reader.Client
	Cell   *cellclient.Client // the same cell
	Name   string             // as a registered reader
	Every  time.Duration      // between checkpoints
	Retain time.Duration      // of the log
	Log    *slog.Logger
}

// Archiver has two tasks, so that a window which takes minutes delays no checkpoint. One saves the
// log and then a checkpoint. The other saves the windows that a saved checkpoint has sealed, and only
// then lets the cell's retention go on, as far as that checkpoint's unsealed windows allow.
type Archiver struct {
	Config
	archive  Archive
	empty    bool          // it has no checkpoint
	patience time.Duration // is cellPatience, for the reading of windows. Tests shorten it.
	metrics  *metrics
	watched  *watched                // is Bucket
	saved    chan *backup.Checkpoint // the newest that the windows' task has not taken
	// Why each task last failed, or nil.
	checkpointsErr, windowsErr atomic.Pointer[error]
	// windowNeedsRoom asks the checkpoints' task, which owns the log, to delete some.
	windowNeedsRoom atomic.Bool
}

// New returns an archiver, and registers its metrics.
func New(config Config, registry prometheus.Registerer) *Archiver {
	a := &Archiver{Config: config, patience: cellPatience, metrics: newMetrics(registry), saved: make(chan *backup.Checkpoint, 1)}
	a.watched = &watched{Bucket: config.Bucket, log: config.Log}
	a.Bucket = a.watched
	a.checkpointsErr.Store(new(errors.New("no checkpoint has been archived yet")))
	a.windowsErr.Store(new(error))
	return a
}

// Ready returns what the archiver is failing at, or nil.
func (a *Archiver) Ready() error {
	return errors.Join(*a.checkpointsErr.Load(), *a.windowsErr.Load(), a.watched.err())
}

// Run archives until ctx ends. It fails only at the start, if the bucket or the cell refuses it.
func (a *Archiver) Run(ctx context.Context) error {
	err := a.begin(ctx)
	for pause := firstPause; ctx.Err() == nil && (cell.CodeOf(err) == cell.Unavailable || errors.Is(err, bucket.ErrUnavailable)); {
		a.checkpointsErr.Store(new(err))
		a.metrics.failures.WithLabelValues("checkpoints").Inc()
		a.Log.Warn("waiting for the cell or the bucket", "error", err)
		clock.Sleep(ctx, pause)
		pause, err = min(2*pause, longestPause), a.begin(ctx)
	}
	if ctx.Err() != nil {
		return nil
	}
	if err != nil {
		return err
	}
	a.Log.Info("archiving", "cell", a.archive.Cell, "reader", a.Name)
	checkpoints, windows := &checkpointTask{Archiver: a}, &windowTask{Archiver: a}
	var tasks sync.WaitGroup
	tasks.Go(func() { a.repeat(ctx, "checkpoints", &a.checkpointsErr, a.Every, checkpoints.step) })
	tasks.Go(func() { a.repeat(ctx, "windows", &a.windowsErr, 0, windows.step) })
	tasks.Wait()
	return nil
}

func (a *Archiver) repeat(ctx context.Context, task string, failure *atomic.Pointer[error], every time.Duration, step func(context.Context) error) {
	failures := a.metrics.failures.WithLabelValues(task)
	for pause := firstPause; ; {
		began := time.Now()
		err := step(ctx)
		if ctx.Err() != nil {
			return
		}
		failure.Store(&err)
		if err == nil {
			pause = firstPause
			clock.Sleep(ctx, every-time.Since(began))
			continue
		}
		failures.Inc()
		a.Log.Warn("cannot archive the "+task+"; trying again", "error", err)
		clock.Sleep(ctx, pause)
		pause = min(2*pause, longestPause)
	}
}

// begin makes sure that the archive is this cell's, and the reader's name this archive's. The
// identity is written before the name is registered, and so is read after the names are.
func (a *Archiver) begin(ctx context.Context) error {
	status, err := ask(ctx, a.Reader.Status)
	if err != nil {
		return err
	}
	_, registered, err := a.registration(ctx)
	if err != nil {
		return err
	}
	plain, own := Archive{a.Bucket, status.Cell}, guard(a.Bucket, identity{status.Cell, status.CellID, status.WindowSeconds})
	_, err = a.Bucket.Get(ctx, plain.identityKey())
	if errors.Is(err, fs.ErrNotExist) {
		err = a.claim(ctx, plain, own.cell, registered)
	} else if err == nil {
		err = own.check(ctx)
	}
	if err != nil {
		return err
	}
	a.archive = Archive{own, status.Cell}
	names, err := a.archive.listCheckpoints(ctx)
	if err != nil {
		return err
	}
	if a.empty = len(names) == 0; !a.empty {
		newest := slices.MaxFunc(names, func(a, b checkpointName) int { return cmp.Compare(a.clock, b.clock) })
		a.metrics.takenAt.Store(new(time.UnixMicro(int64(newest.clock))))
	}
	return a.register(ctx)
}

// claim writes the identity of a new archive, or of one whose other files show that it is this cell's.
func (a *Archiver) claim(ctx context.Context, archive Archive, id identity, registered bool) error {
	switch found, err := archive.findCellID(ctx); {
	case err != nil:
		return err
	case found != 0 && found != id.CellID:
		return errOtherCell(id.Cell)
	case found == 0 && registered:
		return fmt.Errorf("cell %q has a reader named %q, which has not written here: if the archive is on a volume, mount that; to keep a second archive, "+
			"give another name; to move the archive, copy it here or first DELETE /v1/readers/%[2]s", id.Cell, a.Name)
	}
	return archive.putJSON(ctx, archive.identityKey(), id)
}

// registration returns the archiver's position in the cell, if it has one.
func (a *Archiver) registration(ctx context.Context) (_ cell.Reader, registered bool, _ error) {
	readers, err := ask(ctx, a.Reader.Readers)
	for _, r := range readers {
		if r.Name == a.position() || r.Name == a.Name && (r.Owner == "" || r.Owner == cell.ArchiveOwner) {
			return r, true, nil
		}
	}
	return cell.Reader{}, false, err
}

// position is the name under which the archiver registers. Two archives cannot share one, since begin refuses the second.
func (a *Archiver) position() string { return cell.OwnedName(a.Name, cell.ArchiveOwner) }

// register holds retention at the oldest entry, unless the name has a position.
func (a *Archiver) register(ctx context.Context) error {
	if _, registered, err := a.registration(ctx); registered || err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	return a.Reader.Register(ctx, a.position(), cell.Cursor{})
}

// ask limits a call to the cell.
func ask[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	return call(ctx)
}
