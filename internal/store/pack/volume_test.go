package pack

import (
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/numbered"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// liveLog is a log of live traffic. Its blocks are too small to be compressed, so they come back byte for byte.
type liveLog struct {
	*seglog.Log
	files        *memdisk.FS
	entries      []seglog.Entry
	segmentBytes int64
	packer       Packer
}

func newLiveLog(seed uint64, entries []seglog.Entry, segmentBytes int64) *liveLog {
	l := &liveLog{files: memdisk.New(seed), entries: entries, segmentBytes: segmentBytes}
	l.open()
	testkit.OK(l.Append(entries))
	testkit.OK(l.Sync())
	return l
}

func (l *liveLog) open() {
	l.Log = testkit.Must(seglog.Open(l.files, "log", seglog.Options{SegmentBytes: l.segmentBytes, Unpack: Unpack, OpenTable: numbered.OpenTable}))
	l.packer = Packer{VolumeBytes: 4 * l.segmentBytes, OnlyVolumes: true}
}

func (l *liveLog) volumePaths() []string {
	return slices.DeleteFunc(l.files.Paths(), func(path string) bool { return !strings.HasSuffix(path, ".vol") })
}

// scrub returns the damage that one pass finds.
func (l *liveLog) scrub() (found []*seglog.DamageError) {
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

func TestDamageToAVolumeLosesOneChunkAtMost(t *testing.T) {
	testkit.Slow(t)
	entries, _ := liveTraffic(20, 2000, 100<<10)
	lost, mended := 0, 0
	for seed := range uint64(150) {
		l := newLiveLog(seed, entries, 20<<10)
		drain(&l.packer, l.Log, l.Segments()[3].Last)
		path := l.volumePaths()[0]
		whole := testkit.Must(disk.ReadFile(l.files, path))
		offset := rand.New(rand.NewPCG(seed, 1)).IntN(len(whole))
		if seed%10 == 0 {
			offset = len(whole) - 1 - 5*int(seed) // in or between the directories
		}
		l.files.FlipBitAt(path, int64(offset))
		l.files.Crash()
		l.open()
		for _, e := range entries {
			got, err := l.Read(e.Index, e.Index+1, 1)
			damage, damaged := errors.AsType[*seglog.DamageError](err)
			if !damaged && (err != nil || !reflect.DeepEqual(got[0], e)) || damaged && int(damage.To-damage.From) > len(entries)/4 {
				t.Fatalf("seed %d: entry %d has changed, or too much is lost: %v", seed, e.Index, err)
			}
		}
		switch found := l.scrub(); {
		case len(found) == 1:
			lost++
			testkit.OK(l.Repair(entries[found[0].From-1 : found[0].To]))
		case slices.Equal(testkit.Must(disk.ReadFile(l.files, path)), whole):
			mended++
		}
		if found := l.scrub(); len(found) > 0 || !reflect.DeepEqual(readAll(l.Log), entries) {
			t.Fatalf("seed %d: after the repair the log differs, or has the damage %v", seed, found)
		}
	}
	if lost < 20 || mended < 20 {
		t.Errorf("%d flips lost a chunk, and %d were mended in place", lost, mended)
	}
}

func TestALostVolumeIsRepairedFromAPeersEntries(t *testing.T) {
	entries, _ := liveTraffic(20, 2000, 100<<10)
	l := newLiveLog(1, entries, 20<<10)
	last := l.Segments()[3].Last
	drain(&l.packer, l.Log, last)
	testkit.OK(l.files.Remove(l.volumePaths()[0]))
	if found := l.scrub(); len(found) != 1 || found[0].From != 1 || found[0].To != last {
		t.Fatalf("the scrub found %v", found)
	}
	testkit.OK(l.Repair(entries[:last]))
	if !reflect.DeepEqual(readAll(l.Log), entries) {
		t.Fatal("the log differs")
	}
}

// Sweeps, retention, a full disk and power cuts all meet a volume that is being written.
func TestP3NothingThatInterruptsAVolumeLosesAnEntry(t *testing.T) {
	entries, _ := liveTraffic(20, 2000, 200<<10)
	for seed := range testkit.Seeds(uint64(100)) {
		l, rng := newLiveLog(seed, entries, 10<<10), rand.New(rand.NewPCG(seed, 2))
		for range 25 {
			operations := rng.IntN(60)
			l.files.SetHook(func(op memdisk.Op, _ string) error {
				if operations--; operations < 0 && op == memdisk.OpWrite {
					return syscall.ENOSPC
				}
				return nil
			})
			if _, err := l.packer.Step(l.Log, math.MaxUint64); err != nil && !disk.IsFull(err) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			l.files.SetHook(nil)
			switch rng.IntN(12) {
			case 0:
				l.files.Crash()
				l.open()
			case 1:
				testkit.OK(l.DropBefore(l.FirstIndex() + 15))
			case 2, 3, 4:
				if found := l.scrub(); len(found) > 0 {
					t.Fatalf("seed %d: %v", seed, found)
				}
			}
		}
		drain(&l.packer, l.Log, math.MaxUint64)
		l.packer.Close()
		testkit.OK(l.Sync())
		if l.scrub() != nil || !reflect.DeepEqual(readAll(l.Log), entries[l.FirstIndex()-1:]) {
			t.Fatalf("seed %d: the log differs", seed)
		}
		if len(l.volumePaths()) == 0 || l.files.Used() > l.Bytes()+2048 {
			t.Fatalf("seed %d: the log has %d bytes, and its files %d: %v", seed, l.Bytes(), l.files.Used(), l.files.Paths())
		}
	}
}

func TestEachKindOfTrafficGetsItsForm(t *testing.T) {
	testkit.Slow(t)
	const part = 100 // of the hosts, the rate and a segment
	for name, want := range map[string]struct {
		segments int
		volume   bool
		bytes    float64
	}{"peak": {2, false, 25}, "short-lives": {4, false, 45}, "big-cell": {60, true, 25}} {
		f := fleets[name]
		f.Hosts, f.Rate, f.entryEvery = f.Hosts/part, f.Rate/part, f.batchEvery
		l := newLiveLog(1, nil, seglog.DefaultSegmentBytes/part)
		f.run(func(e seglog.Entry) bool {
			testkit.OK(l.Append([]seglog.Entry{e}))
			return len(l.Segments()) <= want.segments
		})
		p := Packer{VolumeBytes: l.Bytes()}
		drain(&p, l.Log, l.LastIndex())
		events := 0
		for _, e := range testkit.Must(l.Read(1, l.Segments()[0].Last+1, math.MaxInt)) {
			var parsed entry.Entry
			testkit.OK(parsed.Parse(e.Data))
			events += int(parsed.Events)
		}
		if perEvent := float64(l.Segments()[0].Bytes) / float64(events); l.Segments()[0].Volume != want.volume || perEvent > want.bytes {
			t.Errorf("%s takes %.1f bytes an event, and begins with %+v", name, perEvent, l.Segments()[0])
		}
	}
}

func TestBug1030ATrimFreesAFullDiskOfAVolumeWhereverItIsInterrupted(t *testing.T) {
	testkit.Slow(t)
	entries, _ := liveTraffic(20, 2000, 5*chunkBytes)
	keep := uint64(len(entries) * 3 / 4)
	trim := func(l *liveLog) error {
		first, err := l.FirstAfterTrim(keep)
		return errors.Join(err, l.DropBefore(keep), l.Trim(first))
	}
	for ops, interrupted := 0, true; interrupted; ops++ {
		l := newLiveLog(uint64(ops), entries, chunkBytes*9/2)
		l.packer.VolumeBytes = 1
		drain(&l.packer, l.Log, l.LastIndex())
		size, volume := l.files.Used(), l.Segments()[0]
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
		if !volume.Volume || first > keep || l.files.Used() > size-volume.Bytes/3 || l.Bytes() > l.files.Used() {
			t.Fatalf("after %d operations the log begins at %d and counts %d bytes; the disk has %d of %d", ops, first, l.Bytes(), l.files.Used(), size)
		}
		if found := l.scrub(); len(found) > 0 || !reflect.DeepEqual(readAll(l.Log), entries[first-1:]) {
			t.Fatalf("after %d operations the log differs, or has the damage %v", ops, found)
		}
	}
}
