package journal

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// witness keeps the receipt of the last commit outside the journal's directory. A backup that is
// restored in place keeps the lock file's identity, so nothing inside the directory shows its age.
//
// A receipt is written after its commit's sync and is never synced itself. So a witness can be
// missing or behind, and then shows nothing, but it is never ahead of a journal that is whole.
//
// After that receipt come any earlier ones that the journal was found to lack. The state records
// such a finding too, but the same backup may be restored again.
type witness struct {
	fs    disk.FS
	dirs  []string
	files witnessFiles
}

// witnessFiles are a witness's open files. A commit that is being written keeps the ones that it began with.
type witnessFiles []*disk.Pinned

func newWitness(opt Options) witness { return witness{fs: opt.FS, dirs: opt.WitnessDirs} }

// paths tell this journal's witness from a file copy's, which may run on the same machine.
func (w *witness) paths(state State) (paths []string) {
	sum := sha256.Sum256(fmt.Append(nil, state.Host, " ", state.Salt, " ", state.Identity))
	for _, dir := range w.dirs {
		paths = append(paths, filepath.Join(dir, fmt.Sprintf("journal-%x", sum[:12])))
	}
	return paths
}

// consultWitness makes a journal that lacks events which it once confirmed go on as a copy, so that
// its epoch stalls for them. It then begins the witness afresh.
func (j *Journal) consultWitness() error {
	state, err := j.witness.consult(j.state, &j.log)
	if err == nil && state != nil {
		err = j.setState(*state)
	}
	if err != nil {
		return err
	}
	return j.witness.open(j.state, &j.log)
}

// consult returns the state as a copy's if a witness saw more than the journal has, or else nil.
func (w *witness) consult(state State, log *wal.Log) (*State, error) {
	lacked, err := w.lackedReceipts(state, log)
	if err != nil || len(lacked) == 0 {
		return nil, err
	}
	state = state.asCopy(log.Saved().Seq)
	for _, receipt := range lacked {
		if epoch, at := parseReceipt(receipt); epoch == state.Epoch {
			state.Enrolment.Witnessed = max(state.Enrolment.Witnessed, at.Seq)
		}
	}
	return &state, nil
}

// lackedReceipts returns the witnesses' receipts for commits that the journal does not have.
func (w *witness) lackedReceipts(state State, log *wal.Log) (lacked [][]byte, err error) {
	for _, path := range w.paths(state) {
		data, err := disk.ReadFile(w.fs, path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("reading the journal's witness: %w", err)
		}
		for receipt := range slices.Chunk(data, frames.HeadBytes+receiptBytes) {
			if missing, err := lacks(log, state.Epoch, receipt); err != nil {
				return nil, err
			} else if !missing {
				continue
			}
			lacked = append(lacked, receipt)
		}
	}
	slices.SortFunc(lacked, bytes.Compare)
	return slices.CompactFunc(lacked, bytes.Equal), nil
}

// lacks reports whether a log in the present epoch is known never to have reached a receipt's position.
func lacks(log *wal.Log, present event.Epoch, receipt []byte) (bool, error) {
	epoch, at := parseReceipt(receipt)
	if epoch != present || epoch == 0 {
		return epoch > present, nil
	}
	if at.Seq > log.Saved().Seq {
		return true, nil
	}
	probe, err := log.Probe(at.Seq)
	return probe.Known && probe.Damage == nil && probe.Sum != at.Sum, err
}

// open begins the witness afresh.
func (w *witness) open(state State, log *wal.Log) error {
	lacked, err := w.lackedReceipts(state, log)
	if err != nil {
		return err
	}
	content := slices.Concat(encodeReceipt(state.Epoch, log.Saved()), slices.Concat(lacked...))
	var opened witnessFiles
	for _, path := range w.paths(state) {
		file, err := createWithDir(w.fs, path)
		if disk.IsFull(err) {
			continue // appends matter more, and the other places still speak
		} else if err != nil {
			return errors.Join(fmt.Errorf("writing the journal's witness: %w", err), opened.Close())
		}
		_, _ = file.WriteAt(content, 0) // as in attest
		opened = append(opened, disk.Pin(w.fs, path, file))
	}
	_ = w.files.Close() // never synced, so closing tells nothing
	w.files = opened
	return nil
}

func createWithDir(files disk.FS, path string) (disk.File, error) {
	file, err := files.Create(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if err := files.MkdirAll(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return files.Create(path)
}

func (w witnessFiles) attest(epoch event.Epoch, at Position) {
	for _, file := range w {
		_, _ = file.WriteAt(encodeReceipt(epoch, at), 0) // a witness that is behind does no harm
	}
}

func (w witnessFiles) Close() (err error) {
	for _, file := range w {
		err = errors.Join(err, file.Close())
	}
	return err
}

// asCopy is the state of a journal whose original may have gone on saving after the event at
// shared: under this epoch, or under the one that it had asked for.
func (s State) asCopy(shared event.Seq) State {
	if s.Seal == nil && s.Enrolment.Shared == nil {
		s.Enrolment.Shared = &shared
	}
	if s.Next != nil && (s.Seal == nil || s.Next.Branch == nil && s.Epoch != 0) {
		s.Next = new(*s.Next)
		s.Next.Shared = new(event.Seq)
	}
	return s
}
