package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// position names an entry. Of two logs, the one whose last position is later is more current.
type position struct{ Term, Index uint64 }

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

func (p position) before(q position) bool { return p.compare(q) < 0 }

func later(p, q position) position {
	if p.before(q) {
		return q
	}
	return p
}

// charter is fixed for one life of a cell.
type charter struct {
	Identity
	// Founders are the members that the life began with. Changes up to their Index belong to
	// earlier lives and are skipped.
	Founders membership
}

// state is what a replica must remember besides its log. A blank replica has only an ID.
type state struct {
	Serial     uint64 // counts the saves
	ID         uint64
	Charter    charter
	Joined     uint64 // the Index of a membership that has ID
	Term, Vote uint64
	Fence      fence
	// Line is drawn at each passing of the gate. Serials repeat after a rollback that no witness
	// saw, so they compare only within one line.
	Line    uint64 `json:",omitempty"`
	InDoubt bool   // saved behind the restart gate, so no witness can speak for it
	Logged  bool   `json:",omitempty"` // the log has had a committed entry, so it cannot be empty

	// The commit index is not saved with each write, yet Raft is safe only if a replica's members
	// are at most one change behind its log. So the last change that was applied is saved, and
	// each later one before it is written: a change in the log proves the one before it committed.
	Changed  position
	Changing []position `json:",omitempty"`

	SupersededBy     string `json:",omitempty"` // a replica of a later life that was confirmed
	YieldedToEarlier bool   `json:",omitempty"` // or of an earlier one, while this one was not known to be confirmed
	ConfirmedLife    uint64 `json:",omitempty"` // the last life whose recovery it knew to be confirmed

	ReadBefore uint64 `json:",omitempty"` // nobody awaited the entries before this one when a recovery went back to an anchor
}

// checkpoint is the committed state after one entry. It can be ahead of the log beside it, when
// it came from a peer.
type checkpoint struct {
	At      position
	Members membership
	Base    position // in a message: the entry before the sender's first
	// UnwoundFrom is set in an anchor that was worked out from the state after this entry. Before that, it is not exact.
	UnwoundFrom uint64 `json:",omitempty"`
	// A message has the part of data that starts at Offset, of Bytes in all.
	Offset, Bytes int `json:",omitempty"`
	data          []byte
}

// witness is the least that the disk must hold. It is kept outside the directory and is never
// synced, so it counts only until the machine next boots.
type witness struct {
	Boot             string
	ID, Serial, Term uint64
	Last             position
	Line             uint64 `json:",omitempty"`
	// Committed is the last entry that was known to be, in one Life of the cell.
	Committed position `json:",omitzero"`
	Life      uint64   `json:",omitempty"`
}

// files is a replica's directory and witness. The state and the witness belong to the one write
// job, and the checkpoint to the one checkpoint job.
type files struct {
	fs   disk.FS
	dir  string
	lock io.Closer
	log  *seglog.Log

	witnessPath string
	witnessFile disk.File // nil if there is no witness
}

var copies = []string{".a", ".b"}

const (
	stateBytes     = 4096
	stateName      = "state"
	checkpointName = "checkpoint"
)

func openFiles(cfg Config) (*files, error) {
	if err := cfg.FS.MkdirAll(cfg.Dir); err != nil {
		return nil, err
	}
	lock, err := cfg.FS.Lock(filepath.Join(cfg.Dir, "lock"))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", cfg.Dir, err)
	}
	f, logDir := &files{fs: cfg.FS, dir: cfg.Dir, lock: lock}, filepath.Join(cfg.Dir, "log")
	f.log, err = seglog.Open(cfg.FS, logDir, cfg.Segments)
	if errors.Is(err, seglog.ErrUnusable) {
		// With no log this is an old disk like any other, and the gate treats it so.
		cfg.Log.Error("discarding the log, to copy it again", "error", err)
		if err = seglog.Destroy(cfg.FS, logDir); err == nil {
			f.log, err = seglog.Open(cfg.FS, logDir, cfg.Segments)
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

func (f *files) close() error {
	err := f.log.Close()
	if f.witnessFile != nil {
		err = errors.Join(err, f.witnessFile.Close())
	}
	return errors.Join(err, f.lock.Close())
}

func (f *files) openOrCreate(path string) (file disk.File, created bool, err error) {
	if file, err = f.fs.Open(path); errors.Is(err, fs.ErrNotExist) {
		file, err = f.fs.Create(path)
		created = true
	}
	return file, created, err
}

// save overwrites both copies of a file in place, which needs no free space as a rule.
func (f *files) save(name string, data []byte) error {
	for _, suffix := range copies {
		if err := f.overwrite(name+suffix, data); err != nil {
			return err
		}
	}
	return nil
}

func (f *files) overwrite(name string, data []byte) error {
	file, created, err := f.openOrCreate(filepath.Join(f.dir, name))
	if err != nil {
		return err
	}
	if created {
		err = f.fs.SyncDir(f.dir)
	}
	if err == nil {
		_, err = file.WriteAt(data, 0)
	}
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// load decodes the first whole copy, or returns nil if both are known to be damaged or missing. The
// second is as good as the first, since nothing is acted on until both are synced. load writes what
// it found over the other copy, to mend it, and then over its own, which a killed process or a
// failed sync may have left unsynced.
func load[T any](f *files, name string, k kind) (head *T, body []byte, err error) {
	var unread error
	for i, suffix := range copies {
		path := filepath.Join(f.dir, name+suffix)
		data, err := disk.ReadFile(f.fs, path)
		if err == nil {
			head = new(T)
			body, err = decodeJSON(data, k, head)
		} else if !errors.Is(err, fs.ErrNotExist) {
			unread = err
		}
		switch {
		case err == nil:
			if err = f.overwrite(name+copies[1-i], data); err == nil {
				err = f.overwrite(name+suffix, data)
			}
			if diskFull(err) {
				err = nil
			}
			return head, body, err
		case errors.Is(err, errVersion), errors.Is(err, fs.ErrPermission):
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil, nil, unread
}

// saveState pads the file, so that a vote can be saved on a full disk.
func (f *files) saveState(s state) error {
	data := encodeJSON(kindState, s, nil)
	return f.save(stateName, append(data, make([]byte, max(0, stateBytes-len(data)))...))
}

func (f *files) saveCheckpoint(cp *checkpoint) error {
	return f.save(checkpointName, encodeJSON(kindCheckpoint, cp, cp.data))
}

// erase forgets the log and the checkpoint.
func (f *files) erase() error {
	if err := errors.Join(f.remove(fallbackName), f.remove(anchorName), f.removeParts(givenUpHead{}), f.remove(givenUpName), f.remove(checkpointName)); err != nil {
		return err
	}
	return f.log.Reset(0, 0)
}

// at returns the position of an index. Its term is zero if the log does not know it.
func (f *files) at(index uint64) position {
	term, _ := f.log.Term(index)
	return position{term, index}
}

func (f *files) base() position {
	index, term := f.log.Base()
	return position{term, index}
}

func (f *files) last() position { return f.at(f.log.LastIndex()) }

// readUnsynced decodes a file that a crash may have left in any state. It returns zero if that is damaged
// or missing, and an error if it cannot tell.
func readUnsynced[T any](f *files, path string, k kind) (head T, err error) {
	data, err := disk.ReadFile(f.fs, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return head, err
	}
	var found T
	if _, bad := decodeJSON(data, k, &found); bad == nil {
		head = found
	}
	return head, nil
}

func (f *files) readWitness() (witness, error) {
	if f.witnessFile == nil {
		return witness{}, nil
	}
	return readUnsynced[witness](f, f.witnessPath, kindWitness)
}

// attest updates the witness. One that fell behind would vouch for an old disk, so a witness
// that cannot be written is removed.
func (f *files) attest(w witness) error {
	if f.witnessFile == nil {
		return nil
	}
	if _, err := f.witnessFile.WriteAt(encodeJSON(kindWitness, w, nil), 0); err != nil {
		return f.dropWitness()
	}
	return nil
}

func (f *files) dropWitness() error {
	if f.witnessFile == nil {
		return nil
	}
	file := f.witnessFile
	f.witnessFile = nil
	return errors.Join(file.Close(), f.fs.Remove(f.witnessPath))
}
