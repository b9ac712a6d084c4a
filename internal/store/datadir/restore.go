package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	// A restore leaves this part of the disk free, up to mostSpare. That is more than a store's reserve.
	spareParts, mostSpare = 3, 2 << 30
	// To keep what the cell itself still had, it makes do with this part.
	leastSpareParts = 16
	// It looks at the free space after about so many bytes.
	restoreStep = 256 << 10
)

// Restore makes a directory that of a survivor with the given id, from which a recovery can start a new life. The stretches come
// in order and end at the checkpoint. The log begins after the last gap between stretches. When space is short, Restore
// gives up the oldest entries.
// The state is saved last, so a directory that was left half made is that of an empty replica.
func Restore(cfg Options, id uint64, b *backup.Checkpoint, stretches iter.Seq2[*backup.Stretch, error]) (err error) {
	restored := State{ID: id, Joined: NeverJoined}
	cp, err := DecodeCheckpoint(b.State)
	if err = errors.Join(err, json.Unmarshal(b.Charter, &restored.Charter)); err != nil {
		return fmt.Errorf("the checkpoint: %w", err)
	}
	restored.Term = cp.At.Term

	if err := checkUnused(cfg); err != nil {
		return err
	}
	f, err := Open(cfg)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	if err := f.SaveState(State{ID: restored.ID, Joined: NeverJoined}); err != nil {
		return err
	}
	if err := f.Erase(); err != nil {
		return err
	}
	r := &restorer{Dir: f, of: b}
	for s, err := range stretches {
		if err == nil {
			err = r.appendStretch(s)
		}
		if err != nil {
			return err
		}
	}
	if r.dropped {
		cfg.Log.Warn("the disk has no room for all of the archive's log, so the cell has only its later part", "from_entry", f.Log.FirstIndex())
	}
	if f.Last() != cp.At {
		return fmt.Errorf("the log ends at %+v, and the checkpoint is at %+v", f.Last(), cp.At)
	}
	if err := f.SaveCheckpoint(cp); err != nil {
		return err
	}
	return f.SaveState(restored)
}

// checkUnused refuses a directory with anything in it but what an empty replica or an earlier Restore leaves.
// It does not open the log, since that might change the log.
func checkUnused(cfg Options) error {
	names, err := cfg.FS.List(cfg.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	own := []string{"lost+found", "lock", "log", clockFile, disk.KeptRevocations}
	for _, suffix := range copies {
		own = append(own, stateName+suffix, checkpointName+suffix, fallbackName+suffix, anchorName+suffix, givenUpName+suffix)
	}
	for _, name := range names {
		if !slices.Contains(own, strings.TrimSuffix(name, ".tmp")) {
			return fmt.Errorf("%s is not empty, as it has %s: give an empty directory", cfg.Path, name)
		}
	}
	if slices.Contains(names, "lock") {
		lock, err := cfg.FS.Lock(filepath.Join(cfg.Path, "lock"))
		if err != nil {
			return fmt.Errorf("%s: %w", cfg.Path, err)
		}
		defer lock.Close()
	}
	var old State
	for _, suffix := range copies {
		if data, err := disk.ReadFile(cfg.FS, filepath.Join(cfg.Path, stateName+suffix)); err == nil && old.ID == 0 {
			_, _ = record.DecodeJSON(data, record.State, &old) // with no state, only an empty log passes
		}
	}
	if old.Joined == NeverJoined {
		return nil
	}
	held, err := seglog.HasEntries(cfg.FS, filepath.Join(cfg.Path, "log"))
	if err == nil && (held || old.Charter.Cell != 0) {
		err = fmt.Errorf("%s holds a replica's log: recover from that disk, or give an empty directory", cfg.Path)
	}
	return err
}

// restorer writes a backup's log, which may be far longer than the cell's own was.
type restorer struct {
	*Dir
	of      *backup.Checkpoint
	dropped bool
}

func (r *restorer) appendStretch(s *backup.Stretch) error {
	if before := (Position{s.TermBefore, s.First - 1}); before.Index != r.Log.LastIndex() {
		if err := r.Log.Reset(before.Index, before.Term); err != nil {
			return err
		}
	} else if before != r.Last() {
		return fmt.Errorf("the entries from %d on are of another log than those before them", s.First)
	}
	var entries []seglog.Entry
	var bytes int64
	for i, e := range s.Entries {
		entries, bytes = append(entries, seglog.Entry{Index: s.First + uint64(i), Term: e.Term, Data: e.Data}), bytes+int64(len(e.Data))
		if bytes < restoreStep && i+1 < len(s.Entries) {
			continue
		}
		if err := r.append(entries, bytes); err != nil {
			return err
		}
		entries, bytes = nil, 0
	}
	return r.Log.Sync()
}

func (r *restorer) append(entries []seglog.Entry, bytes int64) error {
	free, err := r.fs.Free(r.path)
	if err != nil {
		return err
	}
	budget := free + r.Log.Bytes()
	spare := min(budget/spareParts, mostSpare)
	if free < bytes+spare {
		if err := r.makeRoom(bytes+spare, min(r.of.Oldest, r.of.Needed)); err != nil {
			return err
		}
		if err := r.makeRoom(bytes+min(budget/leastSpareParts, spare), r.of.Needed); err != nil {
			return err
		}
	}
	// The replica's --max-bytes and --retain are not known here. So each segment is also small beside the
	// rest of the log, and retention frees about the same as it would have with segments of its own.
	toCome := r.of.Index - min(r.of.Index, entries[0].Index)
	r.Log.Fit(int64(min(float64(budget), float64(toCome)*float64(bytes)/float64(len(entries)))))
	return r.Log.Append(entries)
}

// makeRoom tries to have so many bytes free, and keeps the entries from keep on.
func (r *restorer) makeRoom(bytes int64, keep uint64) error {
	for {
		if free, err := r.fs.Free(r.path); err != nil || free >= bytes {
			return err
		}
		if err := r.Log.Sync(); err != nil {
			return err
		}
		oldest := r.Log.Segments()[0]
		if err := r.Log.DropBefore(min(oldest.Last+1, keep)); err != nil || r.Log.FirstIndex() == oldest.First {
			return err
		}
		r.dropped = true
	}
}
