package givenup

import (
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestTheBytesThatACutFreesCountAsRoom(t *testing.T) {
	const parts = 13 << 19
	cut := Cut{Space: 11 << 20, Reserve: 4 << 20}
	if cut.room() >= parts {
		t.Errorf("%+v frees nothing, and has room for %d bytes", cut, cut.room())
	}
	cut.Freed = 4 << 20
	if cut.room() < parts {
		t.Errorf("%+v has room for only %d bytes", cut, cut.room())
	}
}

func TestPartsFitBeforeAndAfterACutInTheSpaceThatItAsksFor(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		cut, parts := Cut{Freed: r.Int64N(1000), Reserve: r.Int64N(500)}, 1+r.Int64N(1000)
		cut.Space = cut.needed(parts)
		if cut.room() < parts || parts > cut.Space || 2*parts > cut.Space+cut.Freed {
			t.Fatalf("%d bytes do not fit %+v", parts, cut)
		}
		cut.Space--
		if cut.room() >= parts {
			t.Fatalf("%d bytes already fit %+v", parts, cut)
		}
	}
}

const lostEntries, laterEntries = 5000, 10

// readWhileFailing reads a closed segment and some later entries, while its file is missing for the first reads.
// It returns how many entries were given up, and how many reads failed.
func readWhileFailing(t *testing.T, mostFailures int) (givenUp, failures int) {
	files, data := memdisk.New(1), []byte("data")
	dir := testkit.Must(datadir.Open(datadir.Options{FS: files, Path: "/replica", Segments: seglog.Options{SegmentBytes: 1 << 20}}))
	for index := uint64(1); index <= lostEntries+laterEntries; index++ {
		e := seglog.Entry{Index: index, Term: 1, Data: data}
		if index == lostEntries {
			e.Data = make([]byte, 1<<20) // which closes the segment
		}
		testkit.Check(t, dir.Log.Append([]seglog.Entry{e}))
	}
	testkit.Check(t, dir.Log.Sync())
	files.SetHook(func(op memdisk.Op, path string) error {
		if op != memdisk.OpOpen || !strings.Contains(path, "0000000000000001-") || failures == mostFailures {
			return nil
		}
		failures++
		return fs.ErrNotExist
	})
	all := 0
	readCutEntries(dir, 0, 0, dir.Log.LastIndex(), func(e CutEntry) bool {
		if all++; e.Data == nil {
			givenUp++
		}
		return true
	})
	if all != lostEntries+laterEntries {
		t.Errorf("the cut has %d entries", all)
	}
	return givenUp, failures
}

func TestBug1190ADamagedFileIsNotReadAgainForEachOfItsEntries(t *testing.T) {
	if givenUp, failures := readWhileFailing(t, math.MaxInt); givenUp != lostEntries || failures > 30 {
		t.Errorf("%d entries were given up, after %d failed reads", givenUp, failures)
	}
}

func TestP1ADiskThatFailsForAMomentDoesNotCostAWholeFile(t *testing.T) {
	for _, most := range []int{1, 2, 3, 20} {
		if givenUp, failures := readWhileFailing(t, most); failures != most || givenUp > min(failures/2, 1) {
			t.Errorf("%d entries were given up, after %d failed reads", givenUp, failures)
		}
	}
}

// lookingBack needs the three entries before any other.
type lookingBack struct{ App }

func (lookingBack) DefinedFrom(index uint64) uint64 { return index - 3 }

func TestACutBeginsWithTheEntriesThatDefineItsOwn(t *testing.T) {
	dir := testkit.Must(datadir.Open(datadir.Options{FS: memdisk.New(1), Path: "/replica"}))
	for index := uint64(1); index <= 10; index++ {
		testkit.Check(t, dir.Log.Append([]seglog.Entry{{Index: index, Term: 1, Data: []byte("data")}}))
	}
	testkit.Check(t, dir.Log.Sync())
	s := New(Config{Dir: dir, App: lookingBack{}, View: func() (v upkeep.View) {
		v.State, v.Given.Index, v.Durable = new(datadir.State), 10, 10
		return v
	}})
	_, entries := s.entries(Cut{Kept: 8, Committed: 10})
	indexes := map[bool][]uint64{}
	for e := range entries {
		indexes[e.Earlier] = append(indexes[e.Earlier], e.Index)
	}
	if !slices.Equal(indexes[true], []uint64{6, 7, 8}) || !slices.Equal(indexes[false], []uint64{9, 10}) {
		t.Errorf("the earlier entries are %v, and the cut's %v", indexes[true], indexes[false])
	}
}
