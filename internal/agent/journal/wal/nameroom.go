package wal

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A borrowed segment's file is empty, but its name may need another block of the directory. So a file of zeros grows
// with the segments, and gives up a page whenever a new epoch has no room for a name. A disk that an earlier
// release has filled lacks that file, so each borrowing that fails is followed by a borrowing with half as many segments.

const (
	nameRoomFile = "room"
	// A block of ext4 holds about 65 names, and half as many after a split. Its first split takes two.
	namesPerPage, leastNamePages = 16, 4
)

// keepNameRoom makes nameRoomFile large enough. If it cannot, the next rotation tries again.
func (l *Log) keepNameRoom() {
	path := filepath.Join(l.dir, nameRoomFile)
	file, err := l.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = l.fs.Create(path)
	}
	if err != nil {
		return
	}
	want := int64(leastNamePages+len(l.segments)/namesPerPage) * badsector.PageBytes
	if size, err := file.Size(); err == nil && size < want {
		_, _ = file.WriteAt(make([]byte, want-size), size)
	}
	_ = file.Close() // nothing in it counts
}

// withNameRoom runs create, and again for as long as the disk is full and nameRoomFile has a page to give.
func (d directory) withNameRoom(create func() error) error {
	err := create()
	for disk.IsFull(err) && d.giveNamePage() {
		err = create()
	}
	return err
}

func (d directory) giveNamePage() bool {
	file, err := d.fs.Open(filepath.Join(d.dir, nameRoomFile))
	if err != nil {
		return false
	}
	size, err := file.Size()
	if err == nil && size > 0 {
		err = errors.Join(file.Truncate(max(size-badsector.PageBytes, 0)), file.Sync())
	}
	return errors.Join(err, file.Close()) == nil && size > 0
}
