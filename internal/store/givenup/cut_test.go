package givenup

import (
	"math"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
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

// alike is a packed segment whose entries all have the same data.
type alike []byte

func (a alike) Entry(int) (kind uint8, data []byte, err error) { return 0, a, nil }

const packedEntries, laterEntries = 5000, 10

// readWhileFailing reads a packed segment and some later entries, while the first reads of the packed file fail.
// It returns how many entries were given up, and how many reads failed.
func readWhileFailing(t *testing.T, mostFailures int) (givenUp, failures int) {
	files, data := memdisk.New(1), []byte("data")
	dir := testkit.Must(datadir.Open(datadir.Options{FS: files, Path: "/replica", Segments: seglog.Options{
		SegmentBytes: 1 << 20, Unpack: func(packed []byte) (seglog.Unpacked, error) { return alike(packed), nil },
	}}))
	for index := uint64(1); index <= packedEntries+laterEntries; index++ {
		e := seglog.Entry{Index: index, Term: 1, Data: data}
		if index == packedEntries {
			e.Data = make([]byte, 1<<20) // which closes the segment
		}
		testkit.Check(t, dir.Log.Append([]seglog.Entry{e}))
	}
	testkit.Check(t, dir.Log.Sync())
	testkit.Check(t, dir.Log.Pack(dir.Log.Segments()[0], data))
	files.SetHook(func(op memdisk.Op, path string) error {
		if op != memdisk.OpRead || strings.HasSuffix(path, ".seg") || failures == mostFailures {
			return nil
		}
		failures++
		return syscall.EIO
	})
	all := 0
	readCutEntries(dir, 0, 0, dir.Log.LastIndex(), func(e CutEntry) bool {
		if all++; e.Data == nil {
			givenUp++
		}
		return true
	})
	if all != packedEntries+laterEntries {
		t.Errorf("the cut has %d entries", all)
	}
	return givenUp, failures
}

func TestBug1190ADamagedFileIsNotReadAgainForEachOfItsEntries(t *testing.T) {
	if givenUp, failures := readWhileFailing(t, math.MaxInt); givenUp != packedEntries || failures > 30 {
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
