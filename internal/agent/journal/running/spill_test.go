package running

import (
	"fmt"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func numbered(i int) Name { return Name{"acme", fmt.Sprint(i)} }

func TestASpillKeepsEveryNameAcrossItsLevelsAndAPowerCut(t *testing.T) {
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
