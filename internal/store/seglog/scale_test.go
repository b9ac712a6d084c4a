package seglog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// long makes a log of n packed segments, whose files are empty.
func long(files disk.FS, dir string, n int) {
	l := testkit.Must(Open(files, dir, Options{}))
	l.segments, l.runs = nil, []termRun{{0, 1}}
	for range n {
		s := &segment{id: l.newID(), first: l.last + 1, form: formPacked, bytes: 6 << 20}
		testkit.OK(testkit.Must(files.Create(l.path(s, packSuffix))).Close())
		l.segments, l.last = append(l.segments, s), l.last+1250
	}
	l.segments, l.reshaped = append(l.segments, &segment{id: l.newID(), first: l.last + 1, points: points{{l.last + 1, 0}}}), true
	for before := 0; before != len(l.segments); testkit.OK(l.Shelve(l.last)) {
		before = len(l.segments)
	}
	testkit.OK(l.Sync())
	testkit.OK(l.Close())
}

func TestOpenAndTheManifestDoNotGrowWithTheLog(t *testing.T) {
	files := memdisk.New(1)
	long(files, "log", 10*defaultShelfSegments+5)
	files.SetHook(func(op memdisk.Op, path string) error {
		if strings.Contains(path, "shelf") || strings.Contains(path, packSuffix) {
			t.Errorf("%v on %s", op, path)
		}
		return nil
	})
	l := open(files)
	files.SetHook(nil)
	if size := len(testkit.Must(disk.ReadFile(files, "log/manifest.a"))); len(l.Segments()) != 16 || size > 300 {
		t.Fatalf("%d segments are in memory, and the manifest has %d bytes", len(l.Segments()), size)
	}
}

// Retention frees space a segment at a time on a shelf too, and no file outlives its entries.
func TestShelvesAreDroppedInPartAndLeaveNothing(t *testing.T) {
	files := memdisk.New(1)
	l := filled(files)
	segments := l.Segments()
	testkit.OK(l.Shelve(600))
	testkit.OK(testkit.Must(files.Create("log/0000000000009999-00000001.pack")).Close())
	for _, s := range segments[1:] {
		want := l.Bytes() - segments[0].Bytes
		testkit.OK(l.DropBefore(s.First))
		files.CrashKeeping(0)
		l, segments = open(files), segments[1:]
		testkit.Must(l.Scrub(0, 1))
		if l.FirstIndex() != s.First || l.Bytes() != want || files.Used() > want+1000 || len(termsOf(t, l)) != int(601-s.First) {
			t.Fatalf("from %d: the log has %v, and the disk %v", s.First, l.Segments(), files.Paths())
		}
	}
	if paths := files.Paths(); len(paths) != 4 {
		t.Fatalf("left: %v", paths)
	}
}

func TestTheScrubMendsAShelfAndSweepsAfterACrash(t *testing.T) {
	files := memdisk.New(1)
	testkit.OK(filled(files).Shelve(600))
	want, shelf := files.Paths(), open(files).segments[0].name()
	for _, suffix := range shelfSuffixes {
		files.FlipBit("log/" + shelf + suffix)
		testkit.OK(testkit.Must(files.Create("log/0000000000009999-00000001.pack")).Close())
		if l := open(files); heal(l, nil) != 0 || len(termsOf(t, l)) != 600 || !slices.Equal(files.Paths(), want) {
			t.Fatalf("the disk has %v", files.Paths())
		}
	}
}

func heapBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkLongLog measures what could grow with retention. The longest is five weeks at 50,000
// events a second. One operation is a commit that starts a segment.
func BenchmarkLongLog(b *testing.B) {
	for _, n := range []int{600, 60_000, 600_000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			dir := b.TempDir()
			long(disk.OS{}, dir, n)
			before, start := heapBytes(), time.Now()
			l := testkit.Must(Open(disk.OS{}, dir, Options{SegmentBytes: 1}))
			opening, heap := time.Since(start), heapBytes()-before
			defer l.Close()
			for b.Loop() {
				testkit.OK(l.Append([]Entry{{Index: l.LastIndex() + 1, Term: 1}}))
				testkit.OK(l.Sync())
			}
			b.ReportMetric(opening.Seconds()*1e3, "open-ms")
			b.ReportMetric(heap/(1<<20), "heap-MiB")
			b.ReportMetric(float64(testkit.Must(os.Stat(dir+"/manifest.a")).Size()), "manifest-B")
		})
	}
}

// A recovery that goes back before damage cuts entries that were committed, and so may be packed and shelved.
func TestALogThatIsCutInsideAShelfGoesOnFromThere(t *testing.T) {
	testkit.Slow(t)
	for cut := uint64(1); cut < 600; cut += 23 {
		files, rng := memdisk.New(cut), rand.New(rand.NewPCG(cut, 1))
		l := filled(files)
		for range cut % 4 {
			testkit.OK(packOne(l, rng))
		}
		for before := 0; before != len(l.segments); testkit.OK(l.Shelve(600)) {
			before = len(l.segments)
		}
		if !l.segments[0].isShelf() {
			t.Fatalf("nothing is shelved: %v", l.Segments())
		}
		want := func(last uint64) {
			t.Helper()
			terms := termsOf(t, l)
			if l.LastIndex() != last || last > cut && terms[cut+1] != 9 || heal(l, nil) != 0 {
				t.Fatalf("cut after %d, the log has %v", cut, l.Segments())
			}
		}
		testkit.OK(errors.Join(l.Truncate(cut), l.Sync()))
		want(cut)
		files.CrashKeeping(0)
		l = open(files)
		want(cut)
		testkit.OK(errors.Join(l.Append(entriesAt(cut+1, 700, 9)), l.Sync(), l.Shelve(cut+700)))
		want(cut + 700)
		files.CrashKeeping(0)
		l = open(files)
		want(cut + 700)
		for _, keep := range []uint64{cut, cut + 1, cut + 700} {
			testkit.OK(l.DropBefore(keep))
			termsOf(t, l)
		}
		if heal(l, nil); files.Used() > l.Bytes()+1000 {
			t.Fatalf("cut after %d, the log has %v, and the disk %v", cut, l.Segments(), files.Paths())
		}
	}
}
