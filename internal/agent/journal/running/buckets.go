package running

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A spill's buckets are in two files. Either does for a bucket that the other lacks. One that fails to take a
// change is removed, as it may have a sandbox that has stopped. Events matter more, so nothing else fails.

type bucket [bucketBytes]byte

func (b *bucket) sum(salt uint32) uint32 { return crc.Update(salt, b[:sumAt]) }

type bucketFile struct {
	disk.File
	path string
}

// buckets is the files that are in use. With none, it keeps nothing.
type buckets struct {
	fs    disk.FS
	path  string
	files []bucketFile
	size  int64 // of the longer
	dirty bool
	lossy bool // a name may have been lost to damage or a full disk
	// scratch is the buffer of each read and write. A caller's own bucket would move to the heap if a disk.File saw it.
	scratch bucket
}

func (b *buckets) paths() []string { return []string{b.path, b.path + ".copy"} }

func (b *buckets) create(path string) {
	if file, err := b.fs.Create(path); err == nil {
		b.files = append(b.files, bucketFile{file, path})
	}
}

// open takes up those that exist. If that is one, it fills the other from it, within a limit on both.
func (b *buckets) open(limit int64) error {
	var missing []string
	for _, path := range b.paths() {
		file, err := b.fs.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			missing = append(missing, path)
			continue
		} else if err != nil {
			return err
		}
		b.files = append(b.files, bucketFile{file, path})
		size, err := file.Size()
		if b.size = max(b.size, size); err != nil {
			return err
		}
	}
	if len(missing) == 1 && 2*b.size <= limit {
		if b.create(missing[0]); len(b.files) == 2 {
			b.dirty = true
			if _, err := io.Copy(io.NewOffsetWriter(b.files[1], 0), io.NewSectionReader(b.files[0], 0, b.size)); err != nil {
				b.remove(1)
			}
		}
	}
	return nil
}

// read gives the first intact bucket at an offset, and mends the other. With none intact, it is empty.
func (b *buckets) read(into *bucket, offset int64, salt uint32) error {
	var problem error
	intact, damaged := 0, false
	for _, f := range b.files {
		next := &b.scratch
		clear(next[:])
		switch n, err := f.ReadAt(next[:], offset); {
		case err != nil && !errors.Is(err, io.EOF):
			problem = err
		case n < bucketBytes || le.Uint32(next[sumAt:]) != next.sum(salt):
			damaged = damaged || *next != bucket{}
		case intact == 0:
			*into, intact = *next, 1
		case *next == *into:
			intact++
		}
	}
	if intact == 0 {
		b.lossy = b.lossy || damaged || problem != nil
		clear(into[:])
		return problem
	}
	if intact < len(b.files) {
		b.write(into, offset, false)
	}
	return nil
}

// write changes a bucket. The last file is kept on a full disk if the bucket only adds a name, which is then forgotten.
func (b *buckets) write(content *bucket, offset int64, adds bool) {
	b.scratch = *content
	b.each(func(f bucketFile) error {
		_, err := f.WriteAt(b.scratch[:], offset)
		if err == nil {
			b.size, b.dirty = max(b.size, offset+bucketBytes), true
		} else if adds && disk.IsFull(err) && len(b.files) == 1 {
			b.lossy = true
			return nil
		}
		return err
	})
}

func (b *buckets) sync() {
	if b.dirty {
		b.each(bucketFile.Sync)
	}
	b.dirty = false
}

// each removes the files for which a change fails.
func (b *buckets) each(change func(bucketFile) error) {
	for i := len(b.files) - 1; i >= 0 && len(b.files) > 0; i-- {
		if change(b.files[i]) != nil {
			b.remove(i)
		}
	}
}

// remove deletes a file. If it cannot be sure of that, it gives both up.
func (b *buckets) remove(i int) {
	f := b.files[i]
	_ = f.Close()
	b.files = slices.Delete(b.files, i, i+1)
	if len(b.files) == 0 || b.fs.Remove(f.path) != nil || b.fs.SyncDir(filepath.Dir(f.path)) != nil {
		b.giveUp()
	}
}

func (b *buckets) giveUp() {
	_ = b.close()
	for _, path := range b.paths() {
		_ = b.fs.Remove(path) // the next list does not name it
	}
}

func (b *buckets) close() (err error) {
	for _, f := range b.files {
		err = errors.Join(err, f.Close())
	}
	*b = buckets{fs: b.fs, path: b.path}
	return err
}
