package journal

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Mend saves again the files that have been deleted or replaced under the open journal, as far as
// it has them open or in memory. It reports whether there were any.
func (j *Journal) Mend() (mended bool, err error) {
	if j.failed != nil || j.unsettled != nil {
		return false, nil
	}
	mended, err = j.log.RestoreActive()
	for _, file := range []interface{ Restore() (bool, error) }{j.marks, &j.holds, j.witness} {
		lost, problem := file.Restore()
		mended, err = mended || lost, errors.Join(err, problem)
	}
	lost, problem := j.mendState()
	return mended || lost, errors.Join(err, problem)
}

// restoreActive must come before the active segment takes a commit.
func (j *Journal) restoreActive() error {
	_, err := j.log.RestoreActive()
	return err
}

// mendState writes the state again if a copy of it is missing, or if the lock file is not the one
// that it names, since the journal would then pass for a copy.
func (j *Journal) mendState() (lost bool, err error) {
	lock := filepath.Join(j.dir, lockFile)
	identity, err := j.fs.Identity(lock)
	if errors.Is(err, fs.ErrNotExist) {
		if err = disk.Replace(j.fs, lock, nil); err == nil {
			identity, err = j.fs.Identity(lock)
		}
	}
	if err != nil {
		return false, err
	}
	relocked := identity != j.state.Identity
	lost = relocked
	for _, name := range lineage.Files {
		_, err := j.fs.Identity(filepath.Join(j.dir, name))
		lost = lost || errors.Is(err, fs.ErrNotExist)
	}
	if !lost {
		return false, nil
	}
	state := j.state
	state.Identity = identity
	if relocked {
		// The witness's name follows the identity. It comes first, since a state with no witness does not open.
		if err := j.openWitness(state); err != nil {
			return true, err
		}
	}
	for _, name := range lineage.Files {
		// Unlike setState this makes no room, so a commit may be under way.
		if err := disk.Replace(j.fs, filepath.Join(j.dir, name), lineage.Encode(state)); err != nil {
			return true, err
		}
	}
	j.state = state
	return true, nil
}
