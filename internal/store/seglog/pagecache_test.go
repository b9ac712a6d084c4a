package seglog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

type uncachingFS struct {
	disk.FS
	paths []string
}

func (u *uncachingFS) Uncache(path string) { u.paths = append(u.paths, path) }

func TestOldSegmentsLeaveThePageCacheEachTimeTheyFallIdle(t *testing.T) {
	fs := &uncachingFS{FS: memdisk.New(1)}
	l, err := Open(fs, "/log", Options{SegmentBytes: 1})
	for index := uint64(1); index <= warmSegments && err == nil; index++ {
		if err = l.Append([]Entry{{Index: index, Term: 1}}); err == nil {
			err = l.Sync()
		}
	}
	for range 2 {
		if err != nil {
			t.Fatal(err)
		}
		fs.paths = nil
		if l.Uncache(); fs.paths != nil {
			t.Fatalf("%v were in use", fs.paths)
		}
		l.Uncache()
		if l.Uncache(); !slices.Equal(fs.paths, []string{l.path(l.segments[0], segmentSuffix)}) {
			t.Fatalf("got %v, want the oldest segment once", fs.paths)
		}
		_, err = l.Read(1, 2, 1)
	}
}

func TestBacklogMakesLongerSegmentsThatStayCachedOnlyWhileTheyAreRead(t *testing.T) {
	const record = headerBytes + 62
	fs := &uncachingFS{FS: memdisk.New(1)}
	l := testkit.Must(Open(fs, "/log", Options{
		SegmentBytes: 4 * record, BacklogSegmentBytes: 20 * record, Backlog: func(data []byte) bool { return data[0] == 'b' },
	}))
	for i, kind := range []byte("llll" + "lbbb" + "bbbbbbbbblbbbbbbbbbb" + "bbbbbbl" + "bb") {
		testkit.Check(t, l.Append([]Entry{{Index: uint64(i + 1), Term: 1, Data: bytes.Repeat([]byte{kind}, record-headerBytes)}}))
		testkit.Check(t, l.Sync())
	}
	var lengths []int64
	for _, s := range l.Segments() {
		lengths = append(lengths, s.Bytes/record)
	}
	if !slices.Equal(lengths, []int64{4, 4, 20, 7, 2}) {
		t.Fatalf("the segments have %v entries", lengths)
	}
	l.Uncache()
	l.Uncache()
	fs.paths = nil
	testkit.Must(l.Read(9, 10, 1))
	if l.Uncache(); !slices.Equal(fs.paths, []string{l.path(l.tail(), segmentSuffix)}) {
		t.Errorf("%v left the cache; of the newest three, one was read and one is mixed", fs.paths)
	}
}
