package receipt

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Log is the saved events that a witness is compared with.
type Log interface {
	Saved() wal.Position
	Probe(seq event.Seq) (wal.Probe, error)
}

// Witness keeps the receipt of the last commit outside the journal's directory. A backup that is restored in place
// keeps the identity of the lock file, so nothing inside the directory shows its age.
//
// In each file, that receipt is followed by any earlier receipts that the journal was found to lack. The journal's state
// records such a finding too, but the same backup may be restored again.
//
// A Witness is a value that never changes, so a commit that is being written keeps the files that it began with.
// The zero Witness has no files.
type Witness struct{ files []*disk.Pinned }

// Paths returns the files of a journal's witness, one in each directory. The host, the salt and the identity of the lock
// file tell this journal's witness from that of a file copy, which may run on the same machine.
func Paths(dirs []string, host string, salt uint32, identity string) (paths []string) {
	sum := sha256.Sum256(fmt.Append(nil, host, " ", salt, " ", identity))
	for _, dir := range dirs {
		paths = append(paths, filepath.Join(dir, fmt.Sprintf("journal-%x", sum[:12])))
	}
	return paths
}

// AnyExists reports whether any of a witness's files is there.
func AnyExists(files disk.FS, paths []string) bool {
	return slices.ContainsFunc(paths, func(path string) bool {
		_, err := disk.ReadFile(files, path)
		return !errors.Is(err, fs.ErrNotExist)
	})
}

// Lacked returns the receipts in a witness's files for commits that a log does not have. present is the log's epoch.
func Lacked(files disk.FS, paths []string, present event.Epoch, log Log) (lacked []Receipt, err error) {
	for _, path := range paths {
		data, err := disk.ReadFile(files, path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("reading the journal's witness: %w", err)
		}
		for stored := range slices.Chunk(data, storedBytes) {
			r := parse(stored)
			missing, err := lacks(log, present, r)
			if err != nil {
				return nil, err
			}
			if missing {
				lacked = append(lacked, r)
			}
		}
	}
	slices.SortFunc(lacked, func(a, b Receipt) int { return bytes.Compare(a.Encode(), b.Encode()) })
	return slices.Compact(lacked), nil
}

// lacks reports whether a log in the present epoch is known never to have reached a receipt's position.
func lacks(log Log, present event.Epoch, r Receipt) (bool, error) {
	if r.Epoch != present || r.Epoch == 0 {
		return r.Epoch > present, nil
	}
	if r.At.Seq > log.Saved().Seq {
		return true, nil
	}
	probe, err := log.Probe(r.At.Seq)
	return probe.Known && probe.Damage == nil && probe.Sum != r.At.Sum, err
}

// OpenWitness writes a witness's files afresh, with the end of the log and the receipts that the log lacks.
func OpenWitness(files disk.FS, paths []string, present event.Epoch, log Log) (Witness, error) {
	lacked, err := Lacked(files, paths, present, log)
	if err != nil {
		return Witness{}, err
	}
	content := Receipt{present, log.Saved()}.Encode()
	for _, r := range lacked {
		content = append(content, r.Encode()...)
	}
	var w Witness
	for _, path := range paths {
		file, err := createWithDir(files, path)
		if disk.IsFull(err) {
			continue // appends matter more, and the witness's other files remain
		} else if err != nil {
			return Witness{}, errors.Join(fmt.Errorf("writing the journal's witness: %w", err), w.Close())
		}
		_, _ = file.WriteAt(content, 0) // as in Attest
		w.files = append(w.files, disk.Pin(files, path, file))
	}
	return w, nil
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

// Attest writes the receipt of a commit that has been synced.
func (w Witness) Attest(r Receipt) {
	for _, file := range w.files {
		_, _ = file.WriteAt(r.Encode(), 0) // a witness that is behind does no harm
	}
}

// Restore saves again any file that somebody has deleted or replaced, and reports whether there was such a file.
func (w Witness) Restore() (lost bool, err error) {
	for _, file := range w.files {
		gone, problem := file.Restore()
		lost, err = lost || gone, errors.Join(err, problem)
	}
	return lost, err
}

// Close closes the witness's files.
func (w Witness) Close() (err error) {
	for _, file := range w.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
