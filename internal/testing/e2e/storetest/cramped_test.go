package storetest

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// cramped is a flag for newCell. It gives each replica crampedBytes, a disk that a test can fill, and a least
// retention that is shorter than the command line allows.
const cramped, crampedBytes = "--cramped", 3 << 20

// fullPath is the file that makes a cramped replica's disk full, for as long as the file exists.
// Writes fail only in the files whose names end with its text, which may be empty.
func fullPath(dir string) string { return filepath.Join(filepath.Dir(dir), "full") }

// runCramped stands in for `plimsoll store`.
func runCramped(ctx context.Context, args []string) (status int) {
	return runStore(ctx, args, func(cfg *store.Config) {
		cfg.MaxBytes, cfg.Retain, cfg.RetainMin = crampedBytes, 48*time.Hour, time.Second
		cfg.FS = fillableDisk{disk.OS{}, fullPath(cfg.Dir)}
	})
}

type fillableDisk struct {
	disk.FS
	fullPath string
}

func (d fillableDisk) Create(path string) (disk.File, error) {
	f, err := d.FS.Create(path)
	if err != nil {
		return nil, err
	}
	return fillableFile{f, path, d.fullPath}, nil
}

type fillableFile struct {
	disk.File
	path, fullPath string
}

// WriteAt writes only half of the data while the disk is full.
func (f fillableFile) WriteAt(data []byte, offset int64) (int, error) {
	if suffix, err := os.ReadFile(f.fullPath); err != nil || !strings.HasSuffix(f.path, string(suffix)) {
		return f.File.WriteAt(data, offset)
	}
	n, _ := f.File.WriteAt(data[:len(data)/2], offset)
	return n, syscall.ENOSPC
}
