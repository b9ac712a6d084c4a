package disk

import (
	"fmt"
	"path/filepath"
	"slices"
)

// A disk can have bytes free and no inode. A journal must still begin a segment before it can land a backlog, and only
// landing lets it delete a file. So its directory has some empty files, which give way to those that are needed.

const spareInodes = 16

func spareInodeName(i int) string { return fmt.Sprintf("inode-%02d", i) }

// KeepSpareInodes makes those that a directory lacks, as far as it can.
func KeepSpareInodes(files FS, dir string) {
	names, err := files.List(dir)
	for i := 0; i < spareInodes && err == nil; i++ {
		if name := spareInodeName(i); !slices.Contains(names, name) {
			err = Touch(files, filepath.Join(dir, name))
		}
	}
}

// WithSpareInode runs create, and again for as long as the disk is full and the directory has a spare inode to give.
func WithSpareInode(files FS, dir string, create func() error) error {
	err := create()
	for i := spareInodes - 1; i >= 0 && IsFull(err); i-- {
		if files.Remove(filepath.Join(dir, spareInodeName(i))) == nil {
			err = create()
		}
	}
	return err
}

// Sparing is a file system on which a new segment can take a spare inode of its directory. Other files
// are done without, or overwritten.
type Sparing struct{ FS }

// Create implements FS.
func (s Sparing) Create(path string) (f File, err error) {
	if filepath.Ext(path) != ".seg" {
		return s.FS.Create(path)
	}
	err = WithSpareInode(s.FS, filepath.Dir(path), func() (err error) {
		f, err = s.FS.Create(path)
		return err
	})
	return f, err
}
