package seglog

import (
	"errors"
	"maps"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// failReads fails count reads in a row, after skip have succeeded. It returns whether any has failed.
func failReads(files *memdisk.FS, skip, count int) (failed *bool) {
	failed = new(bool)
	files.SetHook(func(op memdisk.Op, _ string) error {
		if op != memdisk.OpRead {
			return nil
		}
		if skip--; skip < 0 && skip >= -count {
			*failed = true
			return syscall.EIO
		}
		return nil
	})
	return failed
}

func TestP3ReadsThatFailAtAStartLoseNoEntry(t *testing.T) {
	image := memdisk.New(1)
	l := open(image)
	for first := uint64(1); first < 200; first += 20 {
		testkit.OK(errors.Join(l.Append(entriesAt(first, 20, 1)), l.Sync()))
	}
	testkit.OK(errors.Join(l.Append(entriesAt(201, 3, 1)), l.Sync()))
	want := termsOf(t, l)
	image.CrashKeeping(0) // which loses the mark
	for _, count := range []int{1, 2, 1000} {
		for skip := 0; ; skip++ {
			files := image.Clone()
			failed := failReads(files, skip, count)
			if _, err := Open(files, "log", Options{}); errors.Is(err, ErrUnusable) {
				t.Fatalf("%d failed reads after %d passed for damage", count, skip)
			}
			files.Kill()
			files.SetHook(nil)
			if got := termsOf(t, open(files)); !maps.Equal(got, want) {
				t.Fatalf("%d failed reads after %d left %d entries of %d", count, skip, len(got), len(want))
			}
			if !*failed {
				break
			}
		}
	}
}

func TestAShelfThatCannotBeReadOutlivesAFailedMend(t *testing.T) {
	files := memdisk.New(1)
	l := filled(files)
	testkit.OK(l.Shelve(l.LastIndex()))
	want, shelf := termsOf(t, l), l.segments[0]
	files.FlipBit(l.path(shelf, shelfSuffixes[1]))
	files.SetHook(func(op memdisk.Op, path string) error {
		if (op == memdisk.OpRead || op == memdisk.OpWrite) && strings.Contains(path, ".shelf") {
			return syscall.EIO
		}
		return nil
	})
	if l.mendShelf(shelf.first) == nil {
		t.Fatal("the mend did not fail")
	}
	files.Kill()
	files.SetHook(nil)
	if got := termsOf(t, open(files)); !maps.Equal(got, want) {
		t.Fatalf("%d entries of %d are left", len(got), len(want))
	}
}

func TestDamageHidesOnlyTheRecordsThatItTouches(t *testing.T) {
	const entries, sector = 200, 512
	l := testkit.Must(Open(memdisk.New(1), "log", Options{}))
	testkit.OK(errors.Join(l.Append(entriesAt(1, entries, 1)), l.Sync()))
	ends := []int64{0}
	for index := range uint64(entries) {
		ends = append(ends, ends[index]+headerBytes+int64(len(entryAt(index+1, 1).Data)))
	}
	flip := func(from int64) {
		file, data := l.tail().file, make([]byte, sector)
		testkit.Must(file.ReadAt(data, from))
		for i := range data {
			data[i] ^= 1
		}
		testkit.Must(file.WriteAt(data, from))
	}
	for from := int64(0); from+sector <= ends[entries]; from += 7 * sector {
		flip(from)
		for index := uint64(1); index <= entries; index++ {
			_, err := l.Read(index, index+1, 1)
			if touched := ends[index-1] < from+sector && from < ends[index]; touched != (err != nil) {
				t.Fatalf("with damage at %d, a read of entry %d, at %d, gives %v", from, index, ends[index-1], err)
			}
		}
		flip(from)
	}
}
