package feedtest

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/store/catalog"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Store writes the log to segments in the directory "log", and shelves some.
// Replicas read from there from now on, so the log must not grow. No segment has a catalog yet.
func (l *Log) Store(t testing.TB, files disk.FS, segmentBytes int64) feed.History {
	stored, err := seglog.Open(files, "log", seglog.Options{SegmentBytes: segmentBytes, ShelfSegments: 5})
	for i := 0; i < len(l.records) && err == nil; i++ {
		r := l.records[i]
		err = stored.Append([]seglog.Entry{{Index: r.Index, Term: r.Term, Data: r.Data}})
	}
	if err == nil {
		err = stored.Sync()
	}
	for i := 0; i < 2 && err == nil; i++ {
		err = stored.Shelve(uint64(len(l.records)) * 3 / 4)
	}
	if err != nil {
		t.Fatal(err)
	}
	l.history = feed.History{Log: stored, Index: catalog.New(stored)}
	return l.history
}
