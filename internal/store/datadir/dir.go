// Package datadir is a replica's directory: the files beside its log, and the types that are stored in them.
//
// The directory holds:
//
//	lock                          held while the replica runs
//	log/                          the entries; see package seglog
//	state.a, state.b              Raft id, cell, term, vote and fence
//	checkpoint.a, checkpoint.b    the App's state and the members at one index
//	fallback.a, fallback.b        the checkpoint that a peer's replaced, until the log has caught up
//	anchor.a, anchor.b            two earlier checkpoints, with one copy each, for a recovery that must go back
//	given-up.a, given-up.b        the App's note on the committed entries that such a recovery cut off
//	salvage-LIFE.N                what the App kept of those entries, until the App has proposed it again
//	clock                         the kept time, for this boot; never synced
//
// Every file but the log is a record: see package record. The invariants are:
//
//  1. The two copies of a file are overwritten and synced one after the other, so a crash or a flipped bit leaves one copy whole.
//  2. Whatever a Load method returns has been synced to both copies, unless the disk is full.
//  3. A file that cannot be read is never taken for missing. The method fails instead, since the next write would destroy the file.
//  4. The witness never says less than the replica has acknowledged in this boot. A witness that cannot be kept so is removed.
package datadir

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Dir is an open directory and its witness. Methods for different files may run at the same time. The state and the witness
// belong to the one job that writes the log, and the checkpoint belongs to the one job that saves checkpoints.
type Dir struct {
	Log *seglog.Log

	fs   disk.FS
	path string
	lock io.Closer

	witnessPath string
	witnessFile disk.File // nil if there is no witness
}

// Options says where a directory is.
type Options struct {
	FS   disk.FS
	Path string
	// WitnessDir is empty for no witness. The replica's address, Addr, names its witness there.
	WitnessDir, Addr string
	Segments         seglog.Options
	Log              *slog.Logger
}

var copies = []string{".a", ".b"}

const (
	stateBytes = 4096
	stateName  = "state"
)

// Open locks a directory, which it creates if need be, and opens the log. It discards a log that is unusable.
func Open(cfg Options) (*Dir, error) {
	if err := cfg.FS.MkdirAll(cfg.Path); err != nil {
		return nil, err
	}
	lock, err := cfg.FS.Lock(filepath.Join(cfg.Path, "lock"))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", cfg.Path, err)
	}
	f, logDir := &Dir{fs: cfg.FS, path: cfg.Path, lock: lock}, filepath.Join(cfg.Path, "log")
	f.Log, err = seglog.Open(cfg.FS, logDir, cfg.Segments)
	if errors.Is(err, seglog.ErrUnusable) {
		// With no log this is an old disk like any other, and the gate treats it so.
		cfg.Log.Error("discarding the log, to copy it again", "error", err)
		if err = seglog.Destroy(cfg.FS, logDir); err == nil {
			f.Log, err = seglog.Open(cfg.FS, logDir, cfg.Segments)
		}
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	if cfg.WitnessDir != "" {
		f.witnessPath = filepath.Join(cfg.WitnessDir, fmt.Sprintf("witness-%08x", crc32.ChecksumIEEE([]byte(cfg.Addr))))
		if err = cfg.FS.MkdirAll(cfg.WitnessDir); err == nil {
			f.witnessFile, _, err = f.openOrCreate(f.witnessPath)
		}
		if err != nil {
			cfg.Log.Warn("no witness: every restart will wait for the other replicas", "error", err)
		}
	}
	return f, nil
}

// Close closes the log and releases the lock.
func (f *Dir) Close() error {
	err := f.Log.Close()
	if f.witnessFile != nil {
		err = errors.Join(err, f.witnessFile.Close())
	}
	return errors.Join(err, f.lock.Close())
}

func (f *Dir) openOrCreate(path string) (file disk.File, created bool, err error) {
	if file, err = f.fs.Open(path); errors.Is(err, fs.ErrNotExist) {
		file, err = f.fs.Create(path)
		created = true
	}
	return file, created, err
}

// save overwrites both copies of a file in place, which needs no free space as a rule.
func (f *Dir) save(name string, data []byte) error {
	for _, suffix := range copies {
		if err := f.overwrite(name+suffix, data); err != nil {
			return err
		}
	}
	return nil
}

func (f *Dir) overwrite(name string, data []byte) error {
	file, created, err := f.openOrCreate(filepath.Join(f.path, name))
	if err != nil {
		return err
	}
	if created {
		err = f.fs.SyncDir(f.path)
	}
	if err == nil {
		_, err = file.WriteAt(data, 0)
	}
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// load decodes the first whole copy of a file, or returns nil if both copies are known to be damaged or missing. The second copy is as
// good as the first, since nothing is acted on until both are synced. load writes what it found over the other copy, to mend that.
// It then rewrites the copy that it read, which a killed process or a failed sync may have left unsynced.
func load[T any](f *Dir, name string, k record.Kind) (head *T, body []byte, err error) {
	var unread error
	for i, suffix := range copies {
		path := filepath.Join(f.path, name+suffix)
		data, err := disk.ReadFile(f.fs, path)
		if err == nil {
			head = new(T)
			body, err = record.DecodeJSON(data, k, head)
		} else if !errors.Is(err, fs.ErrNotExist) {
			unread = err
		}
		switch {
		case err == nil:
			if err = f.overwrite(name+copies[1-i], data); err == nil {
				err = f.overwrite(name+suffix, data)
			}
			if IsFull(err) {
				err = nil
			}
			return head, body, err
		case errors.Is(err, record.ErrVersion), errors.Is(err, fs.ErrPermission):
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil, nil, unread
}

// SaveState pads the file, so that a later vote can be saved on a full disk.
func (f *Dir) SaveState(s State) error {
	data := record.EncodeJSON(record.State, s, nil)
	return f.save(stateName, append(data, make([]byte, max(0, stateBytes-len(data)))...))
}

// Erase forgets the log, every checkpoint and what a recovery has kept. The state stays.
func (f *Dir) Erase() error {
	if err := errors.Join(f.remove(fallbackName), f.remove(anchorName), f.RemoveParts(GivenUpHead{}), f.remove(givenUpName), f.remove(checkpointName)); err != nil {
		return err
	}
	return f.Log.Reset(0, 0)
}

// At returns the position of an index. The term is zero if the log does not know it.
func (f *Dir) At(index uint64) Position {
	term, _ := f.Log.Term(index)
	return Position{term, index}
}

// Base is the position of the entry before the log's first.
func (f *Dir) Base() Position {
	index, term := f.Log.Base()
	return Position{term, index}
}

// Last is the position of the log's last entry, whether or not that is synced.
func (f *Dir) Last() Position { return f.At(f.Log.LastIndex()) }

// readUnsynced decodes a file that a crash may have left in any state. It returns zero if that is damaged
// or missing, and an error if it cannot tell.
func readUnsynced[T any](f *Dir, path string, k record.Kind) (head T, err error) {
	data, err := disk.ReadFile(f.fs, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return head, err
	}
	var found T
	if _, bad := record.DecodeJSON(data, k, &found); bad == nil {
		head = found
	}
	return head, nil
}

// Joins reports whether the log can be replayed from a position.
func (f *Dir) Joins(p Position) bool {
	return p.Index >= f.Base().Index && p.Index <= f.Log.LastIndex() && f.At(p.Index) == p
}

// remove deletes both copies of a file.
func (f *Dir) remove(name string) error {
	for _, suffix := range copies {
		if err := f.fs.Remove(filepath.Join(f.path, name+suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return f.fs.SyncDir(f.path)
}

// IsApps reports whether an entry is the App's, and not one of Raft's own.
func IsApps(e seglog.Entry) bool {
	return raftpb.EntryType(e.Type) == raftpb.EntryNormal && len(e.Data) > 0
}

// IsFull reports whether a write failed only for lack of space, so that it can be tried again.
func IsFull(err error) bool { return disk.IsFull(err) && !errors.Is(err, seglog.ErrFailed) }

// LoadState returns nil if both copies are damaged or missing.
func (f *Dir) LoadState() (*State, error) {
	s, _, err := load[State](f, stateName, record.State)
	return s, err
}

// Path is the directory's path.
func (f *Dir) Path() string { return f.path }

// Free is the free space of the directory's file system.
func (f *Dir) Free() (int64, error) { return f.fs.Free(f.path) }

// Holds reports whether the log, which is synced up to durable, has a committed entry or has had it.
func (f *Dir) Holds(p Position, durable uint64) bool {
	return p.Index <= durable && f.At(p.Index) == p || p.Index < f.Log.FirstIndex() // FirstIndex is read last, as retention may run meanwhile
}
