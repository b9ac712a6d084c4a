package journal

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grantfile"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/receipt"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// unreadFile is in a copy that lacks pages of the original. It has how many bytes, by segment.
const unreadFile = "unread"

// CopyOut makes a copy that takes the place of a journal which can be read but not written, and so
// cannot be sealed. The caller vouches that nothing will save to the original again. The copy is a
// directory under parent, and a second call finds it as it was left. If the original has come to give
// more than it did then, another copy follows. Each must be landed, in their order.
func CopyOut(from Options, to disk.FS, parent string, now clock.Now) (dirs []string, err error) {
	lock, err := from.FS.Lock(filepath.Join(from.Dir, lockFile))
	if err != nil {
		return nil, describeMissing(from.Dir, err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	notes := filepath.Join(parent, fmt.Sprintf("refused-%x", xxh3.HashString(from.Dir)))
	err = badsector.Patiently(from.FS, badsector.NewNotes(to, notes, from.BootID, now), func(files disk.FS) (err error) {
		dirs, err = copyOut(files, from, to, parent)
		return err
	})
	return dirs, err
}

func copyOut(files disk.FS, from Options, to disk.FS, parent string) (dirs []string, err error) {
	j, err := inspect(files, from.Dir)
	if err != nil {
		return nil, err
	}
	j.opt = from
	state, err := j.stateToHandOver()
	if err != nil {
		return nil, err
	}
	sum := sha256.Sum256(fmt.Append(nil, state.Identity, state.Salt, j.Producer(), j.Saved()))
	first := filepath.Join(parent, fmt.Sprintf("adopted-%x", sum[:8]))
	for dir := first; ; dir = fmt.Sprint(first, "-", len(dirs)+1) {
		dirs = append(dirs, dir)
		_, _, missing := lineage.Read(to, dir)
		if err := j.copyTo(&Journal{opt: Options{FS: to, Dir: dir}}, state); err != nil || missing != nil {
			return dirs, err
		}
		_, _, missing = lineage.Read(to, fmt.Sprint(first, "-", len(dirs)+1))
		if missing != nil && !j.readsMoreThan(to, dir) {
			return dirs, nil
		}
	}
}

// readsMoreThan reports whether the device now gives pages that it refused when a copy was made.
func (j *Journal) readsMoreThan(files disk.FS, dir string) bool {
	var unread map[string]int
	data, err := disk.ReadFile(files, filepath.Join(dir, unreadFile))
	if err != nil || frames.Decode(data, &unread) != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return slices.ContainsFunc(j.log.Segments(), func(s *wal.Segment) bool {
		if unread[s.Name()] == 0 {
			return false
		}
		_, read, err := badsector.ReadFile(j.fs, j.log.Path(s))
		return err == nil && read.Lost < unread[s.Name()]
	})
}

// stateToHandOver refuses what Open would refuse to an adopter, and heeds the witness.
func (j *Journal) stateToHandOver() (lineage.State, error) {
	identity, err := j.fs.Identity(filepath.Join(j.dir, lockFile))
	if err != nil {
		return lineage.State{}, err
	}
	if j.state.Seal == nil && j.state.Identity != identity {
		return lineage.State{}, errUnsealedCopy(j.dir, j.state.Host)
	}
	if err := j.refuseStrays(j.state); err != nil {
		return lineage.State{}, err
	}
	state, _, err := j.traces().WithMarkedRuns(j.state)
	if err != nil {
		return lineage.State{}, err
	}
	witnessed, err := j.stateByWitness(state)
	if witnessed != nil {
		return *witnessed, err
	}
	return state, err
}

// copyTo writes the state last, so that a copy which has one is whole.
func (j *Journal) copyTo(twin *Journal, state lineage.State) (err error) {
	files, dir := twin.opt.FS, twin.opt.Dir
	if err := files.MkdirAll(dir); err != nil {
		return err
	}
	lock, err := files.Lock(filepath.Join(dir, lockFile))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if _, _, err := lineage.Read(files, dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := j.copyFiles(files, dir); err != nil {
		return err
	}
	if state.Identity, err = files.Identity(filepath.Join(dir, lockFile)); err != nil {
		return err
	}
	// A last commit that the device refuses is copied as zeros, and must not pass for a torn one.
	marks, err := openMark(files, dir)
	if err != nil {
		return err
	}
	if err := disk.WriteSynced(marks, receipt.Receipt{Epoch: state.Epoch, At: j.Saved()}.Encode(), receiptOffset); err != nil {
		return err
	}
	if err := files.SyncDir(dir); err != nil {
		return err
	}
	return twin.setState(state)
}

func (j *Journal) copyFiles(files disk.FS, dir string) error {
	names, unread := []string{markFile, stamp.SpellsFile, stamp.SpareFile, grantfile.Name}, map[string]int{}
	_, spent := j.fs.(badsector.FS)
	mayLack := map[string]bool{} // landing the events around a gap cannot be undone, so that waits as well
	for _, s := range j.log.Segments() {
		names, mayLack[s.Name()] = append(names, s.Name()), spent || j.history.Landed(s)
	}
	for _, name := range names {
		data, read, err := badsector.ReadFile(j.fs, filepath.Join(j.dir, name))
		if unread[name] = read.Lost; err == nil && !mayLack[name] {
			err = read.Cause
		}
		if err == nil {
			err = disk.CreateSynced(files, filepath.Join(dir, name), data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return disk.CreateSynced(files, filepath.Join(dir, unreadFile), frames.Encode(unread))
}
