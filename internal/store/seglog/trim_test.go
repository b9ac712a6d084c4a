package seglog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func trim(l *Log, keep uint64) error {
	first, err := l.FirstAfterTrim(keep)
	return errors.Join(err, l.DropBefore(keep), l.Trim(first))
}

// oneSegment returns a synced log of 600 entries in three terms, all in its open segment.
func oneSegment(files disk.FS, dir string) *Log {
	l := testkit.Must(Open(files, dir, Options{}))
	for term := range uint64(3) {
		testkit.OK(errors.Join(l.Append(entriesAt(1+200*term, 200, 1+term)), l.Sync()))
	}
	return l
}

func TestATrimFreesAFullDiskWhereverItIsInterrupted(t *testing.T) {
	testkit.Slow(t)
	const keep = 500
	for ops, interrupted := 0, true; interrupted; ops++ {
		for seed := range uint64(4) {
			files := memdisk.New(seed)
			l := oneSegment(files, "log")
			size := files.Used()
			if seed%2 == 0 {
				files.SetCapacity(size)
			}
			files.DieAfter(ops)
			err := trim(l, keep)
			if interrupted = files.Dead(); !interrupted {
				testkit.OK(err)
			}
			files.Crash()
			l = open(files)
			testkit.OK(trim(l, keep))
			if first := l.FirstIndex(); first > keep || len(termsOf(t, l)) != int(601-first) || files.Used() > size/3 || l.Bytes() > files.Used() {
				t.Fatalf("after %d operations the log begins at %d and counts %d bytes; the disk has %d of %d", ops, first, l.Bytes(), files.Used(), size)
			}
			testkit.OK(errors.Join(l.Append(entriesAt(601, 10, 3)), l.Sync()))
		}
	}
}

func TestATrimmedSegmentOutlivesItsIndex(t *testing.T) {
	files := memdisk.New(1)
	l := oneSegment(files, "log")
	for _, keep := range []uint64{250, 450} {
		testkit.OK(trim(l, keep))
		first := l.FirstIndex()
		for _, path := range files.Paths() {
			if strings.HasSuffix(path, indexSuffix) {
				testkit.OK(files.Remove(path))
			}
		}
		files.Kill()
		l = open(files)
		if _, err := l.Read(first-1, first, 0); !errors.Is(err, ErrCompacted) || first < keep-50 || len(termsOf(t, l)) != int(601-first) {
			t.Fatalf("the log began at %d and now at %d, and the entry before gives %v", first, l.FirstIndex(), err)
		}
	}
}

func TestATrimFreesBlocksOfARealFile(t *testing.T) {
	dir := t.TempDir()
	l := oneSegment(disk.OS{}, dir)
	defer func() { testkit.OK(l.Close()) }()
	if err := trim(l, 500); errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the temporary directory's file system has no holes")
	} else {
		testkit.OK(err)
	}
	var stat syscall.Stat_t
	testkit.OK(syscall.Stat(testkit.Must(filepath.Glob(dir + "/*" + segmentSuffix))[0], &stat))
	if len(termsOf(t, l)) < 101 || stat.Blocks*512 > stat.Size/3 {
		t.Fatalf("a file of %d bytes takes %d, and the log begins at %d", stat.Size, stat.Blocks*512, l.FirstIndex())
	}
}

func TestP1SyncedEntriesSurviveTrimsAndACrashAtAnyPoint(t *testing.T) {
	var trimmed int
	for seed := range testkit.Seeds(uint64(100)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			rng, files := rand.New(rand.NewPCG(seed, 3)), memdisk.New(seed)
			m := &model{versions: [][]uint64{{0}}, synced: 1, term: 1}
			for range 8 {
				l := open(files)
				m.verify(t, l)
				files.DieAfter(rng.IntN(120))
				var err error
				for err == nil && !files.Dead() {
					if rng.IntN(6) > 0 {
						err = m.step(l, rng)
						continue
					}
					m.keep = max(m.keep, rng.Uint64N(l.LastIndex()+1))
					if err = trim(l, m.keep); l.segments[0].skipped > 0 {
						trimmed++
					}
				}
				if !files.Dead() {
					t.Fatal(err)
				}
				files.Crash()
			}
		})
	}
	if trimmed < testkit.Seeds(100) {
		t.Fatalf("only %d steps left a trimmed segment", trimmed)
	}
}

func TestALogThatIsCutAtItsTrimmedStartGoesOnFromThere(t *testing.T) {
	files := memdisk.New(1)
	l := oneSegment(files, "log")
	testkit.OK(trim(l, 500))
	first := l.FirstIndex()
	testkit.OK(errors.Join(l.Append(entriesAt(first, 5, 4)), l.Sync()))
	files.CrashKeeping(0)
	if got := termsOf(t, open(files)); len(got) != 5 || got[first] != 4 {
		t.Fatalf("the log has the terms %v", got)
	}
}
