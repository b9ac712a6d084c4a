// Package badsector reads a journal's files from a device that refuses some pages.
//
// A refused read is not yet damage, since a device can recover. So whatever would overwrite, delete or skip the data
// fails instead, until reads have been refused for Wait. From then on the refused pages read as zeros, which every
// checksum rejects, so the caller treats them as it treats any other damage.
package badsector

import (
	"errors"
	"io"
	"io/fs"
	"strings"
	"syscall"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// PageBytes is the unit in which a device refuses reads.
const PageBytes = 4096

// IsRefusal reports whether the device refused a read. A refusal may pass, or may be a bad sector.
func IsRefusal(err error) bool {
	call, ok := errors.AsType[*fs.PathError](err)
	return ok && call.Op == "read" && errors.Is(call.Err, syscall.EIO)
}

func isSegmentPath(path string) bool { return strings.HasSuffix(path, ".seg") }

// Reader reads zeros, which no checksum accepts, in place of the pages that the device refuses twice. A bad sector
// shows as such a page, and so does any flipped bit on a file system with checksums.
type Reader struct {
	disk.File
	LostTo int64 // the offset at which the last refused page ends, or zero
	Lost   int   // how many bytes were replaced by zeros
	Cause  error // the last refusal, or nil if there was none
}

// ReadAt implements disk.File.
func (s *Reader) ReadAt(p []byte, offset int64) (n int, err error) {
	if n, err = s.File.ReadAt(p, offset); !errors.Is(err, syscall.EIO) {
		return n, err
	}
	for n < len(p) {
		at := offset + int64(n)
		page := p[n:min(len(p), n+PageBytes-int(at%PageBytes))]
		if got, err := s.File.ReadAt(page, at); errors.Is(err, syscall.EIO) {
			clear(page)
			s.LostTo, s.Lost, s.Cause = at+int64(len(page)), s.Lost+len(page), err
		} else if err != nil {
			return n + got, err
		}
		n += len(page)
	}
	return n, nil
}

// ReadFile reads a whole file through a Reader, and returns the Reader too, which says what was lost.
func ReadFile(files disk.FS, path string) (data []byte, s Reader, err error) {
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

// FS is a file system whose files are read through a Reader. It leaves segments alone, since the log always reads
// those through a Reader of its own, and must learn what was lost.
type FS struct{ disk.FS }

// Open implements disk.FS.
func (s FS) Open(path string) (disk.File, error) {
	f, err := s.FS.Open(path)
	if err != nil || isSegmentPath(path) {
		return f, err
	}
	return file{f}, nil
}

type file struct{ disk.File }

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	return (&Reader{File: f.File}).ReadAt(p, offset)
}

// IsLoss reports whether a read failed because the data is gone, and not for a passing reason.
func IsLoss(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
