package journal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

func TestP1AnIDGivesItsFirstResultAcrossRestarts(t *testing.T) {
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
			r.disk.Crash()
			r.reopen()
		}
	}
	again("at once")
	r.pass(24 * time.Hour)
	r.save(withIDs("b", renews(IDEvents-2))...)
	again("a day and 99,999 events later")
	events[1].Time++
	r.refuses(cell.IDConflict, events[1])

	r.save(renews(2 * IDEvents)...)
	r.save(renews(IDEvents)...)
	r.land()
	r.pass(IDWindow + time.Second)
	if r.must(r.Trim(r.now)); r.ids.count != 0 || r.FirstSeq() < IDEvents {
		t.Fatalf("%d ids and the events from %d are kept past both limits", r.ids.count, r.FirstSeq())
	}
}

func TestTheIDTableAgreesWithAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	table := idTable{first: idChunkNumbers - 2}
	var keys []uint64 // by seq
	for range 60 {
		saved := len(keys)
		for range rng.IntN(20_000) {
			keys = append(keys, rng.Uint64())
			table.add(keys[len(keys)-1], firstResult{Saved: Saved{Epoch: 1, Seq: event.Seq(len(keys))}}, idAge{1, uint64(len(keys))})
		}
		keep := max(len(keys)-rng.IntN(5000), saved)
		table.undo(1, event.Seq(keep))
		table.expire(idAge{start, uint64(keep)})
		for i := max(keep-IDEvents, 0); i < len(keys); i += 1 + rng.IntN(50) {
			if got, ok := table.find(keys[i]); ok != (i < keep) || ok && got.Seq != event.Seq(i+1) {
				t.Fatalf("id %d of %d: %+v, %v", i+1, keep, got, ok)
			}
		}
		keys = keys[:keep]
	}
	if table.count > IDEvents+2*idChunkEntries {
		t.Fatalf("it still holds %d ids", table.count)
	}
}

// flood saves batches of events with ids, and does the chores that they cause.
func (r *rig) flood(name string, batches int) (firsts []event.Event, results []Saved) {
	for i := range batches {
		events := withIDs(fmt.Sprint(name, i, "-"), renews(25_000))
		events[0].Time = start - 9e6 // so that it is moved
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

func (r *rig) idPaths() []string {
	return slices.DeleteFunc(r.disk.Paths(), func(path string) bool { return !strings.Contains(path, "ids-") })
}

func TestP1IDsThatDoNotFitInMemoryAreRemembered(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	events, want := r.flood("a", 42)
	for _, when := range []string{"at once", "with the coarsest filters", "after a power cut"} {
		switch when {
		case "with the coarsest filters":
			for _, f := range r.spilled.files {
				for len(f.filter) > 1 {
					f.filter = f.filter.halved()
				}
			}
		case "after a power cut":
			r.disk.Crash()
			r.reopen()
		}
		if r.ids.count >= idsInMemory || len(r.idPaths()) > 2 || r.spilled.files[0].level != 1 {
			t.Fatalf("%s: %d ids are in memory, and the rest in %v", when, r.ids.count, r.idPaths())
		}
		if !slices.Equal(r.save(events...), want) {
			t.Fatalf("%s: a retry did not get its first result", when)
		}
		if slices.ContainsFunc(r.save(withIDs(when, renews(1000))...), func(s Saved) bool { return s.Duplicate }) {
			t.Fatalf("%s: a new id passed as a retry", when)
		}
		other := events[1]
		other.Tenant = "other"
		r.refuses(cell.IDConflict, other)
	}
	r.save(renews(IDEvents)...)
	r.pass(IDWindow + time.Second)
	if r.must(r.Trim(r.now)); len(r.idPaths()) > 0 || r.ids.count > 0 {
		t.Fatalf("%v and %d ids in memory outlive the window", r.idPaths(), r.ids.count)
	}
}

func TestIDFiltersKeepTheirLimit(t *testing.T) {
	r := newRig(t, 1)
	for range 40 {
		r.spilled.files = append(r.spilled.files, r.newIDWriter(3_000_000).idFile)
		bytes := 0
		for _, f := range r.spilled.files {
			bytes += 8 * len(f.filter)
		}
		if bytes > idFilterBytes {
			t.Fatalf("%d filters take %d bytes", len(r.spilled.files), bytes)
		}
	}
}

func TestP1AFailingIDFileNeverLetsARetryThrough(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.disk.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpWrite && strings.Contains(path, "ids-") {
			return syscall.ENOSPC
		}
		return nil
	})
	events := withIDs("a", renews(2*idsInMemory))
	r.save(events...)
	r.NextIDJob().do()
	r.refuses(cell.JournalFull, withIDs("b", renews(1))...)
	if saved := r.save(events[0], renews(1)[0]); !saved[0].Duplicate {
		t.Fatalf("with no room for the file, a retry got %+v", saved)
	}
	r.disk.SetHook(nil)
	r.do(r.NextIDJob())
	r.save(withIDs("b", renews(1))...)

	r.disk.FlipBitAt(r.idPaths()[0], 3)
	r.refuses(cell.Internal, events...)
	r.disk.Kill()
	r.reopen()
	if before := r.Saved(); r.save(events...) == nil || r.Saved() != before {
		t.Fatal("after the restart, retries were saved again")
	}
}

func TestP1AForgottenIDThatIsUsedAgainKeepsItsNewResult(t *testing.T) {
	r := newRig(t, 1)
	e := withIDs("a", renews(1))[0]
	r.save(e)
	r.save(renews(IDEvents)...)
	r.pass(IDWindow + time.Second)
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
	for _, restart := range []bool{false, true} {
		r := newRig(t, 1)
		r.disk.Crash()
		truth := r.now
		r.now.Wall, r.options.BootID = r.now.Wall.Add(20_000*time.Hour), "next"
		r.reopen()
		r.save(withIDs("a", renews(segmentEvents))...)
		r.now = truth
		r.pass(0)
		r.save(renews(IDEvents)...)
		r.save(renews(1)...)
		if r.land(); restart {
			r.must(r.Close())
			r.reopen()
		}
		for range 2 {
			r.must(r.Trim(r.now))
			r.pass(2 * time.Hour)
		}
		if r.ids.count != 0 || r.FirstSeq() == 1 {
			t.Fatalf("restart=%v: it keeps %d ids, and the events from %d", restart, r.ids.count, r.FirstSeq())
		}
	}
}

func TestP1IDsOutliveTheSegmentsThatMakeWay(t *testing.T) {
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
		r.pass(2 * IDWindow)
		r.must(r.Trim(r.now))
		if got := r.save(events...); !slices.Equal(got, want) {
			t.Fatalf("crash point %d: got %+v, want %+v", n, got, want)
		}
		if !died {
			r.opt.MaxBytes = 0
			r.save(renews(IDEvents)...)
			if r.must(r.Trim(r.now)); slices.ContainsFunc(r.disk.Paths(), func(path string) bool { return strings.HasSuffix(path, ".ids") }) {
				t.Fatalf("past both limits it keeps %v", r.disk.Paths())
			}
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

func FuzzKeptFrames(f *testing.F) {
	f.Add(frame(appendID(make([]byte, 8), 7, &firstResult{})))
	f.Fuzz(func(t *testing.T, data []byte) {
		frames, _ := keptFrames(data)
		for _, content := range frames {
			if new(keptFile).note(content); len(content)%idBytes != 8 {
				t.Fatalf("a frame of %d bytes", len(content))
			}
		}
	})
}

func FuzzIDPage(f *testing.F) {
	w := idWriter{idFile: &idFile{filter: newIDFilter(1)}}
	_ = w.add(appendID(nil, 7, &firstResult{}))
	w.endPage()
	f.Add(w.buf)
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, err := pageEntries(append(data, make([]byte, idPageBytes)...)[:idPageBytes])
		if (err == nil) != (len(entries) > 0) || len(entries)%idBytes != 0 {
			t.Fatalf("%d bytes of entries, and %v", len(entries), err)
		}
	})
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
	t.Parallel()
	const budget = 72 << 20
	r := newRig(t, 1, func(o *Options) { o.MaxBytes = budget })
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
		r.pass(IDWindow + time.Second) // which must end the refusal
		r.must(r.Trim(r.now))
	}
}
