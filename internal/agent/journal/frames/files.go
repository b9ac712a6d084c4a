package frames

import (
	"errors"
	"io/fs"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Overwrite writes a file in place and syncs it, which a full disk allows. A crash can leave the file torn.
func Overwrite(files disk.FS, path string, data []byte) error {
	f, err := files.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return disk.Replace(files, path, data)
	} else if err != nil {
		return err
	}
	// It grows first, so that a disk with no room for that leaves the content as it was.
	size, err := f.Size()
	if err == nil && size < int64(len(data)) {
		if _, err = f.WriteAt(data[size:], size); err != nil {
			err = errors.Join(err, f.Truncate(size)) // or the part that was written keeps the last room for good
		}
	}
	if err != nil {
		return errors.Join(err, f.Close())
	}
	return disk.WriteSynced(f, data, 0)
}

// RemoveIfThere deletes a file that may not exist.
func RemoveIfThere(files disk.FS, path string) error {
	if err := files.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// UnlessFull is for a write that the journal can do without while its disk is full.
func UnlessFull(err error) error {
	if disk.IsFull(err) {
		return nil
	}
	return err
}
