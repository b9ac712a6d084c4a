package seglog

import (
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// loneEntry is a chunk that is one entry's data, and also the table of such chunks.
type loneEntry []byte

func (loneEntry) Open(chunk []byte) (Unpacked, error) { return loneEntry(chunk), nil }

func (e loneEntry) Entry(int) (uint8, []byte, error) { return 0, e, nil }

func openLoneTable(pages iter.Seq2[[]byte, error]) (Table, error) {
	for _, err := range pages {
		if err != nil {
			return nil, err
		}
	}
	return loneEntry{}, nil
}

// logOfVolumes returns a log whose closed segments have each become a volume.
func logOfVolumes(files disk.FS, volumes int) *Log {
	l := testkit.Must(Open(files, "log", Options{SegmentBytes: 1 << 10, OpenTable: openLoneTable, Timers: Timers{time.Now, time.AfterFunc}}))
	for len(l.Segments()) <= volumes {
		testkit.OK(l.Append([]Entry{{Index: l.LastIndex() + 1, Term: 1, Data: []byte("entry")}}))
	}
	for _, s := range l.Segments()[:volumes] {
		var d directory
		var content []byte
		add := func(part string, entries uint64) extent {
			if entries == 0 {
				content = append(content, make([]byte, smallGap)...)
			}
			content = append(content, part...)
			return extent{bytes: int64(len(part)), sum: crc.Of([]byte(part)), end: entries}
		}
		for range s.Last + 1 - s.First {
			d.chunks = append(d.chunks, add("entry", 1))
		}
		d.pages, d.parity = []extent{add("page", 0)}, add("page", 0)
		file := &segment{id: l.newID(), first: s.First, form: formVolume}
		frame := d.encode(file.id)
		file.length = uint64(len(frame))
		testkit.OK(l.replace(s, file, slices.Concat(content, frame, make([]byte, smallGap), frame)))
	}
	return l
}

// FuzzVolumeDirectory gives a volume an arbitrary directory with a right checksum.
func FuzzVolumeDirectory(f *testing.F) {
	files := memdisk.New(1)
	l := logOfVolumes(files, 1)
	whole := testkit.Must(disk.ReadFile(files, l.path(l.segments[0], volumeSuffix)))
	f.Add(testkit.Must(frameBody(volumeKind, whole[len(whole)-int(l.segments[0].length):])))
	f.Add([]byte{byte(l.segments[0].id), 1, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		files := memdisk.New(1)
		l := logOfVolumes(files, 1)
		s, last := l.segments[0], l.Segments()[0].Last
		frame := sealed(append([]byte(volumeKind+"\x01"), body...))
		content := slices.Concat(whole, frame, make([]byte, gapBefore(int64(len(whole)+len(frame))+smallGap)), frame)
		s.bytes, s.length = int64(len(content)), uint64(len(frame))
		testkit.OK(disk.Replace(files, l.path(s, volumeSuffix), content))
		for at := uint64(1); at <= last; at++ {
			entries, err := l.Read(at, at+1, 0)
			if damage, ok := errors.AsType[*DamageError](err); ok && (damage.From != at || damage.To < at || damage.To > last) || !ok && len(entries) != 1 {
				t.Fatalf("entry %d is read as %v, %v", at, entries, err)
			}
			if next, err := l.Scrub(at, 1<<10); next <= at || next > last+1 {
				t.Fatalf("the scrub goes from %d to %d: %v", at, next, err)
			}
		}
	})
}

// countedTable counts the tables that readers are using.
type countedTable struct {
	mu      sync.Mutex
	readers int
	inUse   *atomic.Int32
}

func (c *countedTable) add(readers int) int32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := min(c.readers, 1)
	c.readers += readers
	return c.inUse.Add(int32(min(c.readers, 1) - before))
}

func (c *countedTable) Open(chunk []byte) (Unpacked, error) {
	defer c.add(-1)
	if c.add(1) > maxOpenVolumes {
		return nil, errors.New("too many tables are in use")
	}
	time.Sleep(10 * time.Microsecond)
	return loneEntry(chunk), nil
}

func TestFiftyReadersOfDifferentVolumesUseTwoTablesAtOnce(t *testing.T) {
	l := logOfVolumes(memdisk.New(1), 50)
	var inUse atomic.Int32
	l.openTable = func(iter.Seq2[[]byte, error]) (Table, error) {
		return &countedTable{inUse: &inUse}, nil
	}
	readEachVolumeAtOnce(t, l, 0)
}

// readEachVolumeAtOnce gives each volume a reader, which pauses after each entry.
func readEachVolumeAtOnce(t *testing.T, l *Log, pause time.Duration) {
	var readers sync.WaitGroup
	for _, s := range l.Segments() {
		readers.Go(func() {
			for at := s.First; at <= s.Last; at++ {
				if _, err := l.Read(at, at+1, 0); err != nil {
					t.Error(err)
				}
				time.Sleep(pause)
			}
		})
	}
	readers.Wait()
}

func TestBug919ReadersOfManyVolumesDoNotOpenATableForEachRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const volumes = 6
		l := logOfVolumes(memdisk.New(1), volumes)
		var opened atomic.Int32
		l.openTable = func(iter.Seq2[[]byte, error]) (Table, error) {
			opened.Add(1)
			time.Sleep(500 * time.Millisecond)
			return loneEntry{}, nil
		}
		readEachVolumeAtOnce(t, l, 20*time.Millisecond)
		if opened.Load() != volumes {
			t.Errorf("%d tables were opened", opened.Load())
		}
	})
}
