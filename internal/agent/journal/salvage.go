package journal

import (
	"errors"
	"syscall"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const pageBytes = 4096

// salvager reads zeros, which no checksum accepts, for the pages that the device refuses twice.
// That is how a bad sector shows, and on a file system with checksums any flipped bit.
type salvager struct {
	disk.File
	lostTo int64 // the end of the last such page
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
			s.lostTo = at + int64(len(page))
		} else if err != nil {
			return n + got, err
		}
		n += len(page)
	}
	return n, nil
}

// salvageFile is disk.ReadFile through a salvager.
func salvageFile(files disk.FS, path string) (data []byte, lostTo int64, err error) {
	f, err := files.Open(path)
	if err != nil {
		return nil, 0, err
	}
	s := salvager{File: f}
	size, err := f.Size()
	if data = make([]byte, size); err == nil && size > 0 {
		_, err = s.ReadAt(data, 0)
	}
	return data, s.lostTo, errors.Join(err, f.Close())
}
