package journal

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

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
	err = patiently(from.FS, newRefusalNotes(to, notes, from.BootID, now), func(files disk.FS) (err error) {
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
	j.opt, j.witness = from, newWitness(from)
	state, err := j.stateToHandOver()
	if err != nil {
		return nil, err
	}
	sum := sha256.Sum256(fmt.Append(nil, state.Identity, state.Salt, j.Producer(), j.Saved()))
	first := filepath.Join(parent, fmt.Sprintf("adopted-%x", sum[:8]))
	for dir := first; ; dir = fmt.Sprint(first, "-", len(dirs)+1) {
		dirs = append(dirs, dir)
		_, _, missing := readState(to, dir)
		if err := j.copyTo(&Journal{opt: Options{FS: to, Dir: dir}}, state); err != nil || missing != nil {
			return dirs, err
		}
		_, _, missing = readState(to, fmt.Sprint(first, "-", len(dirs)+1))
		if missing != nil && !j.readsMoreThan(to, dir) {
			return dirs, nil
		}
	}
}

// readsMoreThan reports whether the device now gives pages that it refused when a copy was made.
func (j *Journal) readsMoreThan(files disk.FS, dir string) bool {
	var unread map[string]int
	data, err := disk.ReadFile(files, filepath.Join(dir, unreadFile))
	if err != nil || decodeMeta(data, &unread) != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return slices.ContainsFunc(j.segments, func(s *segment) bool {
		if unread[s.name()] == 0 {
			return false
		}
		_, read, err := salvageWhole(j.fs, j.path(s))
		return err == nil && read.lost < unread[s.name()]
	})
}

// stateToHandOver refuses what Open would refuse to an adopter, and heeds the witness.
func (j *Journal) stateToHandOver() (State, error) {
	identity, err := j.fs.Identity(filepath.Join(j.dir, lockFile))
	if err != nil {
		return State{}, err
	}
	if j.state.Seal == nil && j.state.Identity != identity {
		return State{}, errUnsealedCopy(j.dir, j.state.Host)
	}
	if err := j.refuseStrays(j.state); err != nil {
		return State{}, err
	}
	state, _, err := j.withMarkedRuns(j.state)
	if err != nil {
		return State{}, err
	}
	witnessed, err := j.witness.consult(state, &j.eventLog)
	if witnessed != nil {
		return *witnessed, err
	}
	return state, err
}

// copyTo writes the state last, so that a copy which has one is whole.
func (j *Journal) copyTo(twin *Journal, state State) (err error) {
	files, dir := twin.opt.FS, twin.opt.Dir
	if err := files.MkdirAll(dir); err != nil {
		return err
	}
	lock, err := files.Lock(filepath.Join(dir, lockFile))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if _, _, err := readState(files, dir); !errors.Is(err, fs.ErrNotExist) {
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
	if err := writeSynced(marks, encodeReceipt(state.Epoch, j.Saved()), receiptOffset); err != nil {
		return err
	}
	if err := files.SyncDir(dir); err != nil {
		return err
	}
	return twin.setState(state)
}

func (j *Journal) copyFiles(files disk.FS, dir string) error {
	names, unread := []string{markFile, spellsFile, spareFile, grantsFile}, map[string]int{}
	_, spent := j.fs.(salvaging)
	mayLack := map[string]bool{} // landing the events around a gap cannot be undone, so that waits as well
	for _, s := range j.segments {
		names, mayLack[s.name()] = append(names, s.name()), spent || j.history.landed(s)
	}
	for _, name := range names {
		data, read, err := salvageWhole(j.fs, filepath.Join(j.dir, name))
		if unread[name] = read.lost; err == nil && !mayLack[name] {
			err = read.cause
		}
		if err == nil {
			err = writeFile(files, filepath.Join(dir, name), data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return writeFile(files, filepath.Join(dir, unreadFile), encodeMeta(unread))
}
