package running

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func numbered(i int) Name { return Name{"acme", fmt.Sprint(i)} }

func TestASpillKeepsEveryNameAcrossItsLevelsAndAPowerCut(t *testing.T) {
	testkit.Slow(t)
	const names = 200_000 // more than the first level has slots
	files, endOf := memdisk.New(1), func(i int) Moment { return Moment{Time: event.Time(1 + i%2)} }
	s := NewSpill(files, "/spill", 1<<30)
	for i := range names {
		s.add(numbered(i).hash(), Moment{Time: 9})
	}
	for i := range names {
		if s.add(numbered(i).hash(), endOf(i)); i%3 == 0 {
			s.remove(numbered(i))
		}
	}
	s.Sync()
	testkit.Check(t, files.SyncDir("/"))
	files.Crash()
	filed := s.Spilled
	s = NewSpill(files, "/spill", 1<<30)
	testkit.Check(t, s.Resume(filed))
	for i := range names + 1000 {
		want := endOf(i)
		if i%3 == 0 || i >= names {
			want = Moment{}
		}
		if got := s.endOf(numbered(i)); got != want {
			t.Fatalf("name %d has %v, and should have %v", i, got, want)
		}
	}
}

func TestASpillKeepsToItsLimit(t *testing.T) {
	const limit = 64 * bucketBytes
	s := NewSpill(memdisk.New(1), "/spill", limit)
	for i := range 10_000 {
		s.add(numbered(i).hash(), Moment{})
	}
	if s.Bytes() == 0 || s.Bytes() > limit {
		t.Errorf("it takes %d bytes", s.Bytes())
	}
}

func TestASpillThatFailsToSyncGivesNoName(t *testing.T) {
	files := memdisk.New(1)
	s := NewSpill(files, "/spill", 1<<30)
	s.add(numbered(1).hash(), Moment{Time: 1})
	files.FailSyncs()
	if s.Sync(); s.Salt != 0 || s.endOf(numbered(1)) != (Moment{}) {
		t.Errorf("it still has %+v", s.Spilled)
	}
}

func TestASpillKeepsEveryNameThoughOneFileFailsAfterTheOther(t *testing.T) {
	const names = 2000
	files := memdisk.New(1)
	s := NewSpill(files, "/spill", 1<<30)
	for i := range names {
		s.add(numbered(i).hash(), Moment{Time: 1})
	}
	refuse := func(refused memdisk.Op) func(string) {
		return func(path string) {
			files.SetHook(func(op memdisk.Op, at string) error {
				if op == refused && at == path {
					return syscall.EIO
				}
				return nil
			})
		}
	}
	flip := func(path string) {
		for offset := int64(0); offset < s.buckets.size; offset += bucketBytes {
			files.FlipBitAt(path, offset)
		}
	}
	stopped := 0
	for _, fail := range []func(string){flip, refuse(memdisk.OpRead), refuse(memdisk.OpWrite)} {
		for _, path := range s.buckets.paths() {
			for _, failing := range []bool{true, false} { // a start follows each failure
				if files.SetHook(nil); failing {
					fail(path)
				}
				s.remove(numbered(stopped))
				stopped++
				for i := range names {
					if s.has(numbered(i)) != (i >= stopped) {
						t.Fatalf("with %d stopped and %s failing, name %d is wrong", stopped, path, i)
					}
				}
				s.Sync()
				filed := s.Spilled
				testkit.Check(t, s.Close())
				s = NewSpill(files, "/spill", 1<<30)
				testkit.Check(t, s.Resume(filed))
			}
		}
	}
}
