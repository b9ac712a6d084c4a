package journal

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// CopyOut makes a copy that takes the place of a journal which can be read but not written, and so
// cannot be sealed. The caller vouches that nothing will save to the original again. The copy is a
// directory under parent, and a second call finds it as it was left.
func CopyOut(from Options, to disk.FS, parent string) (dir string, err error) {
	lock, err := from.FS.Lock(filepath.Join(from.Dir, lockFile))
	if err != nil {
		return "", describeMissing(from.Dir, err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	j, err := Inspect(from.FS, from.Dir)
	if err != nil {
		return "", err
	}
	j.opt, j.witness = from, newWitness(from)
	state, err := j.stateToHandOver()
	if err != nil {
		return "", err
	}
	sum := sha256.Sum256(fmt.Append(nil, state.Identity, state.Salt, j.Producer(), j.Saved()))
	dir = filepath.Join(parent, fmt.Sprintf("adopted-%x", sum[:8]))
	return dir, j.copyTo(&Journal{opt: Options{FS: to, Dir: dir}}, state)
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
	witnessed, err := j.witness.consult(j.state, &j.eventLog)
	if witnessed != nil {
		return *witnessed, err
	}
	return j.state, err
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
	names := []string{markFile, spellsFile, grantsFile}
	for _, s := range j.segments {
		names = append(names, s.name())
	}
	for _, name := range names {
		data, _, err := salvageFile(j.fs, filepath.Join(j.dir, name))
		if err == nil {
			err = writeFile(files, filepath.Join(dir, name), data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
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
