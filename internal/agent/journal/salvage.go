package journal

import (
	"errors"
	"io/fs"
	"strings"
	"syscall"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const pageBytes = 4096

// isRefusal reports whether the device refused a read. That may pass, or be a bad sector.
func isRefusal(err error) bool {
	call, ok := errors.AsType[*fs.PathError](err)
	return ok && call.Op == "read" && errors.Is(call.Err, syscall.EIO)
}

func isSegmentPath(path string) bool { return strings.HasSuffix(path, ".seg") }

// salvager reads zeros, which no checksum accepts, for the pages that the device refuses twice.
// That is how a bad sector shows, and on a file system with checksums any flipped bit.
type salvager struct {
	disk.File
	lostTo int64 // the end of the last such page
	lost   int   // bytes
	cause  error
}

func (s *salvager) ReadAt(p []byte, offset int64) (n int, err error) {
	if n, err = s.File.ReadAt(p, offset); !errors.Is(err, syscall.EIO) {
		return n, err
	}
	for n < len(p) {
		at := offset + int64(n)
		page := p[n:min(len(p), n+pageBytes-int(at%pageBytes))]
		if got, err := s.File.ReadAt(page, at); errors.Is(err, syscall.EIO) {
			clear(page)
			s.lostTo, s.lost, s.cause = at+int64(len(page)), s.lost+len(page), err
		} else if err != nil {
			return n + got, err
		}
		n += len(page)
	}
	return n, nil
}

// salvageFile is disk.ReadFile. A segment is read through a salvager, so that the events around a bad
// sector can land at once. The segment is kept for as long as the others are owed.
func salvageFile(files disk.FS, path string) (data []byte, lostTo int64, err error) {
	if !isSegmentPath(path) {
		data, err = disk.ReadFile(files, path)
		return data, 0, err
	}
	data, s, err := salvageWhole(files, path)
	return data, s.lostTo, err
}

func salvageWhole(files disk.FS, path string) (data []byte, s salvager, err error) {
	f, err := files.Open(path)
	if err != nil {
		return nil, s, err
	}
	s.File = f
	size, err := f.Size()
	if data = make([]byte, size); err == nil && size > 0 {
		_, err = s.ReadAt(data, 0)
	}
	return data, s, errors.Join(err, f.Close())
}

// salvaging is a file system on which the other files are read through a salvager too.
type salvaging struct{ disk.FS }

func (s salvaging) Open(path string) (disk.File, error) {
	f, err := s.FS.Open(path)
	if err != nil || isSegmentPath(path) {
		return f, err
	}
	return salvaged{f}, nil
}

type salvaged struct{ disk.File }

func (f salvaged) ReadAt(p []byte, offset int64) (int, error) {
	return (&salvager{File: f.File}).ReadAt(p, offset)
}
