package pack

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/volume"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The logs in testdata were written by the packer of release 0.5. "segments" has two packed segments, and "volume" has one volume of
// four chunks. Both have live traffic, and a host whose blocks, seqs and checksums are unusual.
const frozenVolume = "log/0000000000000001-00000005.vol"

// frozenLog is a copy of such a log.
type frozenLog struct {
	*seglog.Log
	files   *memdisk.FS
	entries []seglog.Entry // as they were read before any damage
}

func thaw(name string) *frozenLog {
	l := &frozenLog{files: memdisk.New(1)}
	testkit.OK(l.files.MkdirAll("log"))
	for _, path := range testkit.Must(filepath.Glob("testdata/" + name + "/*")) {
		testkit.OK(disk.Replace(l.files, "log/"+filepath.Base(path), testkit.Must(os.ReadFile(path))))
	}
	l.open()
	l.entries = l.readAll()
	return l
}

func (l *frozenLog) open() {
	l.Log = testkit.Must(seglog.Open(l.files, "log", seglog.Options{Unpack: Unpack, OpenTable: volume.OpenTable}))
}

func (l *frozenLog) readAll() []seglog.Entry {
	return testkit.Must(l.Read(l.FirstIndex(), l.LastIndex()+1, math.MaxInt))
}

// scrub returns the damage that one pass finds.
func (l *frozenLog) scrub() (found []*seglog.DamageError) {
	for from, more := uint64(0), true; more; more = from != 0 {
		var err error
		from, err = l.Scrub(from, 1<<20)
		if damage, ok := errors.AsType[*seglog.DamageError](err); ok {
			found, err = append(found, damage), nil
		}
		testkit.OK(err)
	}
	return found
}

// frozenSegment returns what is inside the frame of a packed segment.
func frozenSegment() []byte {
	frame := testkit.Must(os.ReadFile("testdata/segments/0000000000000001-00000004.pack"))
	return frame[13 : len(frame)-4]
}

// Each hash is of the entries that the packer was given.
func TestFrozenLogsOpenWhole(t *testing.T) {
	for name, want := range map[string]string{
		"segments": "e4d8c2ab7ce49cd5ad34b08c6e2703b6ab3a0cfddd944579101f258dff47f897",
		"volume":   "2ea38ca9cd293d7f28f1d9be52b60e5a988510ee4900da52bdba38b5838cbc0d",
	} {
		l, hash := thaw(name), sha256.New()
		for _, e := range l.entries {
			hash.Write(e.Data)
		}
		if fmt.Sprintf("%x", hash.Sum(nil)) != want || !l.Segments()[0].Packed {
			t.Errorf("the entries of %s differ", name)
		}
	}
	// These two have the same entries, with sizes, dimensions and usage. One has them as they were appended.
	if !reflect.DeepEqual(thaw("volume-v1/packed").entries, thaw("volume-v1/plain").entries) {
		t.Error("the entries of volume-v1 differ")
	}
}

func TestALostFileIsRepairedFromAPeersEntries(t *testing.T) {
	for _, name := range []string{"segments", "volume"} {
		l := thaw(name)
		last := l.Segments()[0].Last
		testkit.OK(l.files.Remove(l.files.Paths()[0]))
		l.open()
		if found := l.scrub(); len(found) != 1 || found[0].From != 1 || found[0].To != last {
			t.Fatalf("%s: the scrub found %v", name, found)
		}
		testkit.OK(l.Repair(l.entries[:last]))
		if l.scrub() != nil || !reflect.DeepEqual(l.readAll(), l.entries) {
			t.Errorf("%s differs", name)
		}
	}
}

func TestBug915OneBadSectorLosesTwoChunksAtMost(t *testing.T) {
	const sector = 4096
	whole := testkit.Must(disk.ReadFile(thaw("volume").files, frozenVolume))
	lost, mended := 0, 0
	for at := 0; at < len(whole); at += sector {
		l, damaged := thaw("volume"), slices.Clone(whole)
		copy(damaged[at:], bytes.Repeat([]byte{0xA5}, sector))
		testkit.OK(disk.Replace(l.files, frozenVolume, damaged))
		l.open()
		found := l.scrub()
		for _, d := range found {
			if len(found) > 2 || d.To-d.From > l.LastIndex()/3 {
				t.Fatalf("the sector at %d of %d bytes: %v", at, len(whole), found)
			}
			testkit.OK(l.Repair(l.entries[d.From-1 : d.To]))
		}
		if l.scrub() != nil || !reflect.DeepEqual(l.readAll(), l.entries) {
			t.Fatalf("after the sector at %d was repaired, the log differs", at)
		}
		lost, mended = lost+min(len(found), 1), mended+1-min(len(found), 1)
	}
	if lost == 0 || mended == 0 {
		t.Errorf("%d sectors lost a chunk, and %d lost nothing", lost, mended)
	}
}

func TestBug917EachScrubMendsTheTableOfAVolumeWhoseFirstChunkWasRepaired(t *testing.T) {
	l := thaw("volume")
	l.files.FlipBitAt(frozenVolume, 0)
	testkit.OK(l.Repair(l.entries[:l.scrub()[0].To]))
	before := testkit.Must(disk.ReadFile(l.files, frozenVolume))
	l.files.FlipBitAt(frozenVolume, int64(len(before)-1))
	if found := l.scrub(); found != nil || !bytes.Equal(testkit.Must(disk.ReadFile(l.files, frozenVolume)), before) {
		t.Fatalf("the volume was not mended, and the scrub found %v", found)
	}
}

func TestBug1030ATrimFreesAFullDiskOfAVolumeWhereverItIsInterrupted(t *testing.T) {
	trim := func(l *frozenLog) error {
		keep := l.LastIndex() * 4 / 5
		first, err := l.FirstAfterTrim(keep)
		return errors.Join(err, l.DropBefore(keep), l.Trim(first))
	}
	for ops, interrupted := 0, true; interrupted; ops++ {
		l := thaw("volume")
		size := l.files.Used()
		l.files.SetCapacity(size)
		l.files.DieAfter(ops)
		err := trim(l)
		if interrupted = l.files.Dead(); !interrupted {
			testkit.OK(err)
		}
		l.files.Crash()
		l.open()
		testkit.OK(trim(l))
		first := l.FirstIndex()
		if first > l.LastIndex()*4/5 || l.files.Used() > size*3/4 || l.Bytes() > l.files.Used() {
			t.Fatalf("after %d operations the log begins at %d and counts %d bytes; the disk has %d of %d", ops, first, l.Bytes(), l.files.Used(), size)
		}
		if found := l.scrub(); len(found) > 0 || !reflect.DeepEqual(l.readAll(), l.entries[first-1:]) {
			t.Fatalf("after %d operations the log differs, or has the damage %v", ops, found)
		}
	}
}

func openTable(page []byte) (seglog.Table, error) {
	return volume.OpenTable(func(yield func([]byte, error) bool) { yield(page, nil) })
}

func TestANewerVersionIsRefusedByNumber(t *testing.T) {
	_, segmentErr := Unpack([]byte{99})
	_, pageErr := openTable([]byte{99})
	_, chunkErr := new(volume.Table).Open([]byte{99})
	for _, err := range []error{segmentErr, pageErr, chunkErr} {
		if err == nil || !strings.Contains(err.Error(), "version 99") {
			t.Error(err)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(frozenSegment())
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Unpack(data)
		if err == nil && data[0] != version {
			t.Fatal("an unknown version was read")
		}
		for i := 0; err == nil; i++ {
			_, _, err = s.Entry(i)
		}
	})
}

// seeder is a table that adds each chunk to a fuzz test's corpus, with the table's one page.
type seeder struct {
	seglog.Table
	f    *testing.F
	page []byte
}

func (s seeder) Open(chunk []byte) (seglog.Unpacked, error) {
	s.f.Add(s.page, chunk)
	return s.Table.Open(chunk)
}

func FuzzVolume(f *testing.F) {
	l := testkit.Must(seglog.Open(thaw("volume-v1/packed").files, "log", seglog.Options{OpenTable: func(pages iter.Seq2[[]byte, error]) (seglog.Table, error) {
		s := seeder{Table: testkit.Must(volume.OpenTable(pages)), f: f}
		for s.page = range pages {
			break
		}
		return s, nil
	}}))
	testkit.Must(l.Read(1, l.LastIndex()+1, math.MaxInt))
	f.Fuzz(func(t *testing.T, page, data []byte) {
		table, err := openTable(page)
		if err != nil {
			return
		}
		chunk, err := table.Open(data)
		for i := 0; err == nil; i++ {
			var whole []byte
			_, whole, err = chunk.Entry(i)
			if _, part, _ := chunk.(*volume.Chunk).Sifted(i, entry.Wanted{Tenant: "t"}); err == nil && len(part) > len(whole) {
				t.Fatal("sifting made an entry larger")
			}
		}
	})
}
