package billdb

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// saver commits checkpoints, each of whose files has a small page and then two large ones.
type saver struct {
	*testing.T
	*Session
	file int64
}

func newSaver(t *testing.T) *saver {
	_, url := billingtest.Postgres(t)
	s := &saver{T: t, Session: load(t, openNew(t, url)), file: 1}
	testkit.Check(t, s.Touch(t.Context()))
	return s
}

func passingPages(file int64) (pages []history.Page) {
	for number, length := range []int{10, leastPassingPage, leastPassingPage} {
		content := make([]byte, length)
		_, _ = rand.NewChaCha8([32]byte{byte(file), byte(number)}).Read(content)
		pages = append(pages, history.NewPage(file, int64(number), []int64{0, 1, history.End}[number], content))
		pages[number].Passing = true
	}
	return pages
}

// save also closes a window, so that the checkpoint replaces all others.
func (s *saver) save() {
	s.file++
	write := hour(int(s.file))
	write.Pages, write.Checkpoint = nil, &core.Checkpoint{State: billing.State{File: s.file, AsOf: write.Windows[0].End}}
	testkit.Check(s, s.Streams().Put(s.Context(), int(s.file%streamCount), passingPages(s.file), nil))
	testkit.Check(s, s.Write(s.Context(), write))
}

func (s *saver) sweep() {
	clear(s.unswept)
	for len(s.Garbage()) > 0 {
		testkit.Check(s, s.Sweep(s.Context()))
	}
}

func (s *saver) binned() []int64 {
	return testkit.Must(all(s.Context(), s.db.sql, "SELECT DISTINCT file FROM passing_pages ORDER BY file", nil, scanOne[int64]))
}

// Billers take over from each other, and sweep so seldom that the bins run out.
func TestBug3660LargePassingFilesAreReadBackAndLeaveNothingToVacuum(t *testing.T) {
	s, r, mostBinned := newSaver(t), rand.New(rand.NewPCG(1, 1)), 0
	for step := range 3 * schema.Bins {
		if s.save(); r.IntN(5) == 0 {
			s.Session = testkit.Must(s.db.Load(t.Context()))
			testkit.Check(t, s.Touch(t.Context()))
		}
		if mostBinned = max(mostBinned, len(s.binned())); step > schema.Bins+1 && r.IntN(3) == 0 {
			s.sweep()
		}
		read := testkit.Must(s.db.Pages(t.Context()).Scan(s.file, 0, 5))
		if !slices.EqualFunc(read, passingPages(s.file), func(p, q history.Page) bool { return bytes.Equal(p.Data, q.Data) }) {
			t.Fatalf("file %d comes back as %d other pages", s.file, len(read))
		}
	}
	s.sweep()
	var size int
	testkit.Check(t, s.db.sql.QueryRow("SELECT sum(pg_relation_size(reltoastrelid)) FROM pg_class WHERE relispartition AND relkind = 'r'").Scan(&size))
	if binned := s.binned(); mostBinned != schema.Bins || !slices.Equal(binned, []int64{s.file}) || size > 3*leastPassingPage {
		t.Errorf("the bins have had %d files, and end with %v in %d bytes", mostBinned, binned, size)
	}
	testkit.Must(s.db.sql.Exec("DELETE FROM passing_pages"))
	if err := history.EachPage(s.db.Pages(t.Context()), s.file, spread.Pool{}, func([]byte) error { return nil }); !errors.Is(err, billing.ErrBadState) {
		t.Errorf("a restore that lacks the bins gives %v", err)
	}
}

func TestNoBinIsEmptiedUnderABackup(t *testing.T) {
	s := newSaver(t)
	for _, begins := range []string{"SELECT 1", "LOCK TABLE passing_pages IN ACCESS SHARE MODE"} { // a snapshot alone, and a lock alone
		s.save()
		needed := s.file
		backup := testkit.Must(s.db.sql.BeginTx(t.Context(), snapshot))
		testkit.Must(backup.Exec(begins))
		s.save()
		if s.sweep(); !slices.Contains(s.binned(), needed) {
			t.Errorf("after %s, file %d is gone", begins, needed)
		}
		testkit.Check(t, backup.Rollback())
		if s.sweep(); !slices.Equal(s.binned(), []int64{s.file}) {
			t.Errorf("the bins end with %v", s.binned())
		}
	}
}

func TestBug5903GarbageBinsAreEmptiedWithinAWriteAndOnlyByTheLeader(t *testing.T) {
	s := newSaver(t)
	for range 3 {
		s.save()
	}
	write := hour(int(s.file) + 1)
	write.Pages, write.Checkpoint, write.Await = nil, nil, s.EmptyGarbageBins
	if testkit.Check(t, s.Write(t.Context(), write)); !slices.Equal(s.binned(), []int64{s.file}) {
		t.Errorf("the bins have %v", s.binned())
	}
	s.file++
	s.save()
	had := s.binned()
	testkit.Check(t, testkit.Must(s.db.Load(t.Context())).Touch(t.Context()))
	if err := s.EmptyGarbageBins(t.Context()); err == nil || !slices.Equal(s.binned(), had) {
		t.Errorf("an overtaken session leaves %v of %v: %v", s.binned(), had, err)
	}
}

// The biller that drops a bin may die before it makes that again. A successor may have loaded before the drop, or after it.
func TestBug5903ADroppedBinIsMadeAgainWithItsRights(t *testing.T) {
	s := newSaver(t)
	testkit.Must(s.db.sql.Exec("GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC"))
	for _, reloads := range []bool{false, true} {
		count := func() (bins int) {
			const readable = "SELECT count(*) FROM pg_class WHERE relispartition AND relkind = 'r' AND has_table_privilege('public', oid, 'SELECT')"
			testkit.Check(t, s.db.sql.QueryRow(readable).Scan(&bins))
			return bins
		}
		s.save()
		s.save()
		if testkit.Check(t, s.dropBins(t.Context(), s.file-1)); count() != schema.Bins-1 {
			t.Fatalf("%d bins are left", count())
		}
		if reloads {
			s.Session = testkit.Must(s.db.Load(t.Context()))
			testkit.Check(t, s.Touch(t.Context()))
		}
		s.save()
		if s.sweep(); count() != schema.Bins || !slices.Equal(s.binned(), []int64{s.file}) {
			t.Errorf("%d bins have %v", count(), s.binned())
		}
	}
}
