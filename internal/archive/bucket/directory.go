package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// directory keeps each object as a file. A file is written under partialDir, and renamed when it is whole.
type directory string

const (
	partialDir = ".partial"
	// A partial file that has not grown for this long was left by a process that died.
	abandonedAfter = time.Hour
)

func (d directory) path(key string) string { return filepath.Join(string(d), key) }

func (d directory) List(_ context.Context, prefix string) (objects []Object, err error) {
	err = fs.WalkDir(os.DirFS(string(d)), path.Dir(prefix), func(key string, entry fs.DirEntry, err error) error {
		if err != nil {
			return ignoreMissing(err)
		}
		if entry.IsDir() {
			if inside := key + "/"; key != "." && !strings.HasPrefix(inside, prefix) && !strings.HasPrefix(prefix, inside) {
				return fs.SkipDir
			}
			return nil
		}
		if !strings.HasPrefix(key, prefix) {
			return nil
		}
		info, err := entry.Info()
		if err == nil {
			objects = append(objects, Object{key, info.Size()})
		}
		return ignoreMissing(err)
	})
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	return objects, err
}

func (d directory) Put(_ context.Context, key string, write func(io.Writer) error) error {
	final, partial := d.path(key), filepath.Join(string(d), partialDir, rand.Text())
	if err := errors.Join(disk.OS{}.MkdirAll(filepath.Dir(final)), disk.OS{}.MkdirAll(filepath.Dir(partial))); err != nil {
		return err
	}
	d.removeAbandoned()
	file, err := os.Create(partial)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	_, statErr := os.Stat(final)
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(partial, final)
	}
	if err != nil {
		return errors.Join(err, ignoreMissing(os.Remove(partial)))
	}
	if err = syncDir(filepath.Dir(final)); err != nil && errors.Is(statErr, fs.ErrNotExist) {
		// A listing would show it, and nobody would write it again, though a power cut can still take it.
		err = errors.Join(err, ignoreMissing(os.Remove(final)))
	}
	return err
}

// syncDir is a variable so that a test can fail it.
var syncDir = disk.OS{}.SyncDir

// removeAbandoned only frees space, so it has no error. A writer whose file it takes fails at the rename.
func (d directory) removeAbandoned() {
	entries, _ := os.ReadDir(d.path(partialDir))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.Remove(filepath.Join(string(d), partialDir, entry.Name()))
		}
	}
}

func (d directory) Get(_ context.Context, key string) ([]byte, error) {
	return os.ReadFile(d.path(key))
}

func (d directory) ReadAt(_ context.Context, key string, p []byte, offset int64) error {
	file, err := os.Open(d.path(key))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(p, offset)
	return err
}

func (d directory) Delete(_ context.Context, key string) error {
	if err := os.Remove(d.path(key)); err != nil {
		return ignoreMissing(err)
	}
	return syncDir(filepath.Dir(d.path(key)))
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// IsDirectory reports whether b is a folder, and so has no lifecycle rules.
func IsDirectory(b Bucket) bool {
	_, is := b.(directory)
	return is
}
