package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// neverJoined is the state.Joined of a replica that was made from a backup. It has an id that no
// membership has, so it never passes the gate, votes or counts, however many such replicas there
// are. Only Recover makes it a member.
const neverJoined = math.MaxUint64

// Backup captures the applied state of a replica that serves. The function that it returns adds
// that state to b, and may run off the loop.
func (c *Core) Backup() func(b *backup.Checkpoint) {
	encode, ch, replicas := c.takeCheckpoint(), c.state.Charter, c.members.addrs()
	unconfirmed := c.unconfirmed()
	return func(b *backup.Checkpoint) {
		cp := encode()
		b.Cell, b.Name, b.Window, b.Life, b.Published = ch.Cell, ch.Name, ch.Window, ch.Life, ch.Published
		b.Began, b.Unconfirmed = ch.Began, unconfirmed
		b.Earlier = map[uint64]uint64{}
		for _, life := range ch.Earlier {
			b.Earlier[life.ID] = life.LastIndex
		}
		b.Index, b.Replicas = cp.At.Index, replicas
		b.Charter, b.State = mustJSON(ch), encodeJSON(kindCheckpoint, cp, cp.data)
	}
}

// Restore makes cfg.Dir the directory of a survivor, from which Recover can start a new life. The
// stretches come in order and end at the checkpoint. The log begins after the last gap between them.
// The state is saved last, so a directory that was left half made is an empty replica's.
// When space is short it calls pack until that returns false, and then gives up the oldest entries.
func Restore(cfg Config, b *backup.Checkpoint, stretches iter.Seq2[*backup.Stretch, error], pack func(*seglog.Log) (bool, error)) (err error) {
	restored := state{ID: newID(cfg.Rand), Joined: neverJoined}
	cp := new(checkpoint)
	cp.data, err = decodeJSON(b.State, kindCheckpoint, cp)
	if err = errors.Join(err, json.Unmarshal(b.Charter, &restored.Charter)); err != nil {
		return fmt.Errorf("the checkpoint: %w", err)
	}
	restored.Term = cp.At.Term

	if err := checkUnused(cfg); err != nil {
		return err
	}
	f, err := openFiles(cfg)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.close()) }()
	if err := f.saveState(state{ID: restored.ID, Joined: neverJoined}); err != nil {
		return err
	}
	if err := f.erase(); err != nil {
		return err
	}
	r := &restorer{files: f, of: b, pack: pack}
	for s, err := range stretches {
		if err == nil {
			err = r.appendStretch(s)
		}
		if err != nil {
			return err
		}
	}
	if r.dropped {
		cfg.Log.Warn("the disk has no room for all of the archive's log, so the cell has only its later part", "from_entry", f.log.FirstIndex())
	}
	if f.last() != cp.At {
		return fmt.Errorf("the log ends at %+v, and the checkpoint is at %+v", f.last(), cp.At)
	}
	if err := f.saveCheckpoint(cp); err != nil {
		return err
	}
	return f.saveState(restored)
}

// checkUnused refuses a directory with anything in it but what an empty replica or an earlier Restore
// leaves. It changes nothing, which opening the log might.
func checkUnused(cfg Config) error {
	names, err := cfg.FS.List(cfg.Dir)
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
			return fmt.Errorf("%s is not empty, as it has %s: give an empty directory", cfg.Dir, name)
		}
	}
	if slices.Contains(names, "lock") {
		lock, err := cfg.FS.Lock(filepath.Join(cfg.Dir, "lock"))
		if err != nil {
			return fmt.Errorf("%s: %w", cfg.Dir, err)
		}
		defer lock.Close()
	}
	var old state
	for _, suffix := range copies {
		if data, err := disk.ReadFile(cfg.FS, filepath.Join(cfg.Dir, stateName+suffix)); err == nil && old.ID == 0 {
			_, _ = decodeJSON(data, kindState, &old) // with no state, only an empty log passes
		}
	}
	if old.Joined == neverJoined {
		return nil
	}
	held, err := seglog.HasEntries(cfg.FS, filepath.Join(cfg.Dir, "log"))
	if err == nil && (held || old.Charter.Cell != 0) {
		err = fmt.Errorf("%s holds a replica's log: recover from that disk, or give an empty directory", cfg.Dir)
	}
	return err
}
