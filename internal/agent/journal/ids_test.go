package journal

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP1AnIDGivesItsFirstResultAcrossRestarts(t *testing.T) {
	testkit.Slow(t)
	for _, kept := range []float64{0, 0.5, 1} {
		idGivesItsFirstResult(t, kept)
	}
}

// idGivesItsFirstResult takes the share of unsynced writes that each power cut keeps.
func idGivesItsFirstResult(t *testing.T, kept float64) {
	r := newRig(t, 1, func(o *Options) { o.Keep = 0 })
	events := withIDs("a", renews(2))
	events[1].Time = start - 9e6
	first := r.save(events...)
	first[0].Duplicate, first[1].Duplicate = true, true
	again := func(when string) {
		t.Helper()
		for range 2 {
			r.land()
			r.pass(2 * time.Second)
			r.must(r.Trim(r.now))
			if got := r.save(events...); !slices.Equal(got, first) {
				t.Fatalf("%s: got %+v, want %+v", when, got, first)
			}
			r.disk.CrashKeeping(kept)
			r.reopen()
		}
	}
	again("at once")
	r.pass(48 * time.Hour)
	r.save(withIDs("b", renews(retryid.MinIDs-2))...)
	again("two days and 99,999 events later")
	events[1].Time++
	r.refuses(cell.IDConflict, events[1])
}

func TestP1ARetryMayGiveTheTimeThatTheFirstTryLeftOut(t *testing.T) {
	r := newRig(t, 1)
	e := withIDs("a", renews(1))[0]
	want := r.save(e)[0]
	want.Duplicate = true
	e.Time = start - 1234
	for range 2 {
		if got := r.save(e)[0]; got != want {
			t.Fatalf("got %+v, want %+v", got, want)
		}
		r.disk.Crash()
		r.reopen()
	}
}

func TestP1AnIDOutlivesDamageToItsLandedRecord(t *testing.T) {
	r := newRig(t, 1)
	events := withIDs("a", renews(3))
	r.save(events...)
	r.land()
	r.pass(time.Second)
	r.disk.Kill()
	r.disk.FlipBitAt(r.log.Path(r.log.Active()), wal.HeaderBytes+5)
	r.reopen()
	if len(r.verify().Damage) == 0 || !r.save(events...)[2].Duplicate {
		t.Fatal("the record is whole, or a retry was saved again")
	}
}

func TestP1IDsOutliveALogThatIsDeletedUnderTheJournal(t *testing.T) {
	r := newRig(t, 1)
	events := withIDs("a", renews(3))
	r.save(events...)
	r.land()
	r.must(r.disk.Remove("/j/ids-0000000001.log"))
	if !r.dropLanded(1) {
		t.Fatal("the segment was kept")
	}
	r.disk.Crash()
	r.reopen()
	if !r.save(events...)[2].Duplicate {
		t.Fatal("a retry was saved again")
	}
}

func TestAnOwnTimeFromBeforeTheHorizonIsRefusedByPosition(t *testing.T) {
	r := newRig(t, 1)
	events := withIDs("a", renews(3))
	events[1].ID, events[1].Time = "", start.Add(-DefaultMaxLate)-1
	if _, err := r.try(events...); cell.CodeOf(err) != cell.Invalid || !strings.Contains(err.Error(), "event 2") {
		t.Fatalf("got %v", err)
	}
	events[1].Time++
	if saved := r.save(events...); saved[0].Duplicate || !saved[1].Moved {
		t.Fatalf("the refusal spent an id, or the late event kept its time: %+v", saved)
	}

	// A daemon reads the same wall clock, which here is years behind.
	r.now.Wall = r.now.Wall.Add(-20_000 * time.Hour)
	events[1].Time = r.now.Wall
	r.save(events[1])

	// After a reboot it is years ahead, and nothing says so.
	r.disk.Crash()
	r.now.Wall, r.options.BootID = start.Add(20_000*time.Hour), "next"
	r.reopen()
	events[1].Time = start
	r.save(events[1])
}

// flood saves batches of events with ids, and does the chores that they cause.
func (r *rig) flood(name string, batches int) (firsts []event.Event, results []dedupe.Saved) {
	for i := range batches {
		events := withIDs(fmt.Sprint(name, i, "-"), renews(25_000))
		events[0].Time = r.now.Wall - 9e6 // so that it is moved
		saved := r.save(events...)
		for k := 0; k < len(events); k += 97 {
			saved[k].Duplicate = true
			firsts, results = append(firsts, events[k]), append(results, saved[k])
		}
		for job := r.NextIDJob(); job != nil; job = r.NextIDJob() {
			r.do(job)
		}
		r.land()
	}
	return firsts, results
}

func (r *rig) idFiles() []string {
	return slices.DeleteFunc(r.disk.Paths(), func(path string) bool { return !strings.HasSuffix(path, ".idx") })
}

func TestP1IDsAreRememberedForADayWithoutTheirSegments(t *testing.T) {
	testkit.Slow(t)
	testkit.Slow(t)
	t.Parallel()
	t.Run("unsynced writes are lost", func(t *testing.T) { idsOverADay(t, 0, func(m *memdisk.FS) { m.CrashKeeping(0) }) })
	t.Run("they are kept", func(t *testing.T) { idsOverADay(t, 0, func(m *memdisk.FS) { m.CrashKeeping(1) }) })
	t.Run("they may be torn", func(t *testing.T) { idsOverADay(t, 1, (*memdisk.FS).Crash) })
}

// idsOverADay allows so many more files for each crash, since a start closes a torn log with one.
func idsOverADay(t *testing.T, perCrash int, crash func(*memdisk.FS)) {
	t.Parallel()
	r, spare := newRig(t, 1), 0
	hasFiles := func(n int) bool { return len(r.idFiles()) >= n && len(r.idFiles()) <= n+spare }
	events, want := r.flood("a", 42)
	for _, wait := range []time.Duration{0, 2 * time.Hour, 21 * time.Hour} {
		r.land()
		r.must(r.Trim(r.now))
		r.pass(wait)
		r.must(r.Trim(r.now))
		r.must(r.disk.SyncDir("/j")) // or the crash may bring a deleted segment back
		crash(r.disk)
		r.reopen()
		spare += perCrash
		if due, _ := r.IDPressure(); due || !hasFiles(2) || wait > 0 && r.FirstSeq() < 1_000_000 {
			t.Fatalf("after %v: the ids are in %v, and the events begin at %d", wait, r.idFiles(), r.FirstSeq())
		}
		if !slices.Equal(r.save(events...), want) {
			t.Fatalf("after %v: a retry did not get its first result", wait)
		}
		if slices.ContainsFunc(r.save(withIDs(wait.String(), renews(1000))...), func(s dedupe.Saved) bool { return s.Duplicate }) {
			t.Fatalf("after %v: a new id passed as a retry", wait)
		}
		other := events[1]
		other.Tenant = "other"
		r.refuses(cell.IDConflict, other)
	}
	r.pass(time.Hour + time.Second)
	r.must(r.Trim(r.now))
	if !hasFiles(1) {
		t.Fatalf("%v outlive the horizon", r.idFiles())
	}

	// The horizon does not go back, so a longer one cannot let those retries through.
	r.disk.Crash()
	r.options.MaxLate = 100 * time.Hour
	r.reopen()
	r.refuses(cell.Invalid, events[0])
}

func TestP1AnIDIsRememberedFromItsOwnTimeIfThatIsLater(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, 1)
	e := withIDs("ahead", renews(1))[0]
	e.Time = start.Add(10 * time.Hour)
	r.save(e)
	r.flood("a", 18)
	r.pass(33 * time.Hour)
	r.must(r.Trim(r.now))
	if !r.save(e)[0].Duplicate {
		t.Fatal("a retry was saved again")
	}
}

func TestP1AFailingIDFileNeverLetsARetryThrough(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, 1)
	r.disk.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpWrite && strings.Contains(path, ".idx") {
			return syscall.ENOSPC
		}
		return nil
	})
	events := withIDs("a", renews(2*retryid.InMemory))
	r.save(events...)
	r.NextIDJob().do()
	r.refuses(cell.JournalFull, withIDs("b", renews(1))...)
	if saved := r.save(events[0], renews(1)[0]); !saved[0].Duplicate {
		t.Fatalf("with no room for the file, a retry got %+v", saved)
	}
	r.disk.SetHook(nil)
	r.do(r.NextIDJob())
	r.save(withIDs("b", renews(1))...)

	for _, offset := range []int64{4 << 20, 9, 5000} { // a page, the header and the filter
		r.disk.FlipBitAt(r.idFiles()[0], offset)
		if offset == 4<<20 {
			r.refuses(cell.Internal, events...)
		}
		r.disk.Kill()
		r.reopen()
		if before := r.Saved(); r.save(events...) == nil || r.Saved() != before || r.IDHorizon(r.now) != DefaultMaxLate {
			t.Fatalf("after damage at %d, retries were saved again, or the horizon is %v", offset, r.IDHorizon(r.now))
		}
	}
}

func TestP1ADamagedIDFileWhoseSegmentsHaveGoneShortensTheHorizon(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, 1)
	events, _ := r.flood("a", 9)
	r.must(r.Trim(r.now))
	r.pass(2 * time.Hour)
	r.must(r.Trim(r.now))
	r.disk.FlipBitAt(r.idFiles()[0], 9)
	for range 2 {
		r.disk.Crash()
		r.reopen()
		r.refuses(cell.Invalid, events[0])
	}
}

func TestP1AForgottenIDThatIsUsedAgainKeepsItsNewResult(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, 1, func(o *Options) { o.Keep = 100 * time.Hour })
	e := withIDs("once", renews(1))[0]
	r.save(e)
	r.flood("a", 18)
	r.pass(DefaultMaxLate + time.Second)
	r.must(r.Trim(r.now))
	e.Tenant = "other"
	want := r.save(e)[0]
	r.disk.Crash()
	r.now.Wall, r.options.BootID = r.now.Wall.Add(-2*time.Second), "next" // which brings the first back into the window
	r.reopen()
	r.pass(time.Minute)
	r.must(r.Trim(r.now))
	if want.Duplicate = true; r.save(e)[0] != want {
		t.Fatalf("got %+v, want %+v", r.save(e)[0], want)
	}
}

func TestAClockThatWasYearsAheadDoesNotKeepIDsOrSegmentsForYears(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, restart := range []bool{false, true} {
		r := newRig(t, 1)
		r.disk.Crash()
		truth := r.now
		r.now.Wall, r.options.BootID = r.now.Wall.Add(20_000*time.Hour), "next"
		r.reopen()
		first := withIDs("a", renews(retryid.InMemory+1))
		r.save(first...)
		r.do(r.NextIDJob())
		r.now = truth
		r.pass(0)
		r.flood("b", 9)
		if restart {
			r.must(r.Close())
			r.reopen()
		}
		for range 2 {
			r.must(r.Trim(r.now))
			r.pass(DefaultMaxLate + time.Hour)
		}
		if r.FirstSeq() == 1 || r.save(first[0])[0].Duplicate {
			t.Fatalf("restart=%v: it keeps %d ids, and the events from %d", restart, r.ids.Count(), r.FirstSeq())
		}
	}
}

func TestP1IDsOutliveTheSegmentsThatMakeWay(t *testing.T) {
	testkit.Slow(t)
	for n, died := 0, true; died; n++ {
		r := newRig(t, uint64(n), func(o *Options) { o.MaxBytes = 128 << 10 })
		events := withIDs("a", renews(2))
		want := r.save(events...)
		want[0].Duplicate, want[1].Duplicate = true, true
		r.disk.DieAfter(n)
		for i := range 5 {
			r.land()
			_, _ = r.try(withIDs(fmt.Sprint(i), noise(1))...) // the power may go
		}
		if died = r.disk.Dead(); !died && r.FirstSeq() == 1 {
			t.Fatal("no segment had to make way")
		}
		r.disk.Crash()
		r.reopen()
		r.pass(20 * time.Hour)
		r.must(r.Trim(r.now))
		if got := r.save(events...); !slices.Equal(got, want) {
			t.Fatalf("crash point %d: got %+v, want %+v", n, got, want)
		}
	}
}

func TestP1IDsOutliveTheSegmentsOfAFullDisk(t *testing.T) {
	r := newRig(t, 1)
	events := withIDs("a", noise(2))
	r.save(events...)
	r.land()
	r.disk.SetCapacity(r.disk.Used())
	r.save(noise(1)...)
	r.disk.Crash()
	if r.reopen(); !r.save(events...)[1].Duplicate {
		t.Fatal("a retry was saved again")
	}
}

func TestP1IDsOutliveACrashWhileAFullDiskMakesWay(t *testing.T) {
	for n, died := 0, true; died; n++ {
		r := newRig(t, uint64(n))
		events := withIDs("a", noise(2))
		r.save(events...)
		r.land()
		r.disk.SetCapacity(r.disk.Used())
		r.disk.DieAfter(n)
		_, err := r.try(noise(1)...)
		if died = r.disk.Dead(); !died && err != nil {
			t.Fatal(err)
		}
		r.disk.Crash()
		r.disk.SetCapacity(memdisk.DefaultCapacity)
		if r.reopen(); !r.save(events...)[1].Duplicate {
			t.Fatalf("crash point %d: a retry was saved again", n)
		}
	}
}

func TestIDsCountAgainstTheBudget(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const budget = 72 << 20
	r := newRig(t, 1, func(o *Options) { o.MaxBytes = budget })
	early := withIDs("early", renews(1))[0]
	early.Time = start
	r.save(early)
	for round := range 2 {
		var err error
		for i := 0; err == nil; i++ {
			_, err = r.try(withIDs(fmt.Sprint(round, "-", i, "-"), renews(25_000))...)
			for more := true; more; more = r.NextIDJob().do() {
				if used := r.disk.Used(); used > budget {
					t.Fatalf("the journal takes %d bytes of a budget of %d", used, budget)
				}
			}
			if r.land(); err != nil && (i < 20 || cell.CodeOf(err) != cell.JournalFull) {
				t.Fatalf("round %d, append %d: %v", round, i, err)
			}
		}
		r.pass(retryid.MinLate + time.Second) // which must end the refusal
		r.must(r.Trim(r.now))
	}
	r.disk.Crash()
	r.reopen()
	if horizon := r.IDHorizon(r.now); horizon < retryid.MinLate || horizon > 2*(retryid.MinLate+time.Second) {
		t.Fatalf("the horizon is %v", horizon)
	}
	r.refuses(cell.Invalid, early)
}
