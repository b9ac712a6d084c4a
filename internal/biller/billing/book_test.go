package billing_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	seeds = flag.Uint64("seeds", 150, "how many generated histories to bill")
	first = flag.Uint64("first", 0, "the seed of the first")
)

// scratch is a file in memory.
type scratch struct {
	mu   sync.Mutex
	data []byte
	open *int
}

func (s *scratch) ReadAt(p []byte, offset int64) (int, error) { return copy(p, s.data[offset:]), nil }
func (s *scratch) Close() error                               { s.data = nil; *s.open--; return nil }
func (s *scratch) WriteAt(p []byte, offset int64) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.data = append(s.data, make([]byte, max(0, int(offset)+len(p)-len(s.data)))...)
	return copy(s.data[offset:], p), nil
}

// run bills one history with one book after another. It keeps what a database would.
type run struct {
	billingtest.History
	*rand.Rand
	*reached
	seed         uint64
	closed, from event.Time
	shards       map[int][]byte
	parcels      map[int][][]byte
	verbatim     map[billing.Host]event.Time
	retraces     []*billing.Retrace
	files        int
}

// reached counts the rare paths.
type reached struct{ Rereads, Retraces, Spills, Recalls, Splits int }

func (r *run) open(t *testing.T) *billing.Book {
	var mu sync.Mutex
	b := billing.New(billing.Options{
		Cells: r.Cells, Window: r.Window, Verbatim: r.verbatim, Retraces: r.retraces,
		MaxBytes: []int64{1000, 12_000, 1 << 30}[r.IntN(3)], MaxDormant: r.IntN(2) << 20,
		Scratch: func() (billing.Scratch, error) { r.Spills++; r.files++; return &scratch{open: &r.files}, nil },
		Recall: func(keys []billing.Key, visit func([]byte) error) (err error) {
			mu.Lock()
			defer mu.Unlock()
			for _, parcel := range r.parcels[int(keys[0][0])] {
				r.Recalls++
				err = errors.Join(err, visit(parcel))
			}
			return err
		},
	})
	if len(r.shards) > 0 {
		if err := b.Load(r.shards); err != nil {
			t.Fatal(err)
		}
	}
	return b
}

// The book is dropped and loaded again at random, with or without room for its open windows, or
// for sandboxes that do not run.
func TestBookAgreesWithTheNaiveBiller(t *testing.T) {
	count := agree(t, billingtest.Generate, *seeds, 898, 66158, 79897) // each once found a bug that few others do
	if min(count.Rereads, count.Retraces, count.Spills, count.Recalls, count.Splits) == 0 {
		t.Error("the histories are too easy")
	}
}

func TestBookAgreesWithTheNaiveBillerOnBusyHosts(t *testing.T) {
	agree(t, billingtest.GenerateBusy, *seeds/10)
}

// Each window has megabytes of steps, so it is sorted in pieces, and read from a file by shard.
func TestLargeWindowsAreBilledWhole(t *testing.T) {
	const batches, sandboxes = 60, 1000
	for _, maxBytes := range []int64{3 << 20, 1 << 30} {
		b := billing.New(billing.Options{
			Cells: 1, Window: time.Minute, MaxBytes: maxBytes, Scratch: func() (billing.Scratch, error) { return &scratch{open: new(int)}, nil },
		})
		f, seq := b.Folder(billingtest.Start), event.Seq(1)
		values := []event.Value{{Name: "egress", Amount: 3}, {Name: event.LeaseMS, Amount: 1000}, {Name: event.MemoryMiB, Amount: 1}, {Name: event.VCPUMilli, Amount: 2}}
		for second := range 2 * batches {
			var builder event.Builder
			for i := range sandboxes {
				at := billingtest.Start.Add(time.Duration(second) * time.Second)
				builder.Add(&event.Event{Type: event.Claim, Tenant: "t", Sandbox: fmt.Sprint(second, "-", i), Time: at, Values: values})
			}
			testkit.Must(f.Fold([]billing.Batch{{Producer: event.Producer{Host: "a", Epoch: 1}, FirstSeq: seq, Columns: &builder.Columns}}))
			if seq += sandboxes; f.Fullness() >= 1 {
				testkit.Check(t, f.Spill())
			}
		}
		for minute := range 2 {
			const n = batches * sandboxes
			rows := testkit.Must(b.Close(f.Seal(billingtest.Start.Add(time.Duration(minute) * time.Minute))))
			if len(rows) != 1 || rows[0].Events != n || rows[0].VCPUMilliUS.Int64() != n*2e6 || rows[0].Values["egress"].Int64() != n*3 {
				t.Errorf("within %d bytes: %s", maxBytes, billingtest.Text(rows))
			}
		}
	}
}

func agree(t *testing.T, generate func(seed uint64) billingtest.History, seeds uint64, chosen ...uint64) (count reached) {
	for i := range seeds {
		chosen = append(chosen, *first+i)
	}
	for _, seed := range chosen {
		r := &run{
			History: generate(seed), Rand: rand.New(rand.NewPCG(seed, 2)), reached: &count, seed: seed,
			closed: billingtest.Start, from: billingtest.Start,
			shards: map[int][]byte{}, parcels: map[int][][]byte{}, verbatim: map[billing.Host]event.Time{},
		}
		for r.closed < r.End {
			if err := r.billSome(t); err != nil {
				r.answer(t, err)
			}
		}
		if r.files != 0 {
			t.Fatalf("seed %d: %d scratch files are still open", seed, r.files)
		}
	}
	t.Logf("%+v", count)
	return count
}

// answer gives the next book what an InexactError asks for.
func (r *run) answer(t *testing.T, err error) {
	inexact, ok := errors.AsType[*billing.InexactError](err)
	if !ok {
		t.Fatalf("seed %d: %v", r.seed, err)
	}
	for _, host := range inexact.Hosts {
		if r.Rereads++; r.verbatim[host] != event.Unset {
			t.Fatalf("seed %d: %v is inexact though verbatim", r.seed, host)
		}
		r.verbatim[host] = event.MaxTime
	}
	for _, retrace := range inexact.Retraces {
		for _, e := range r.Log(retrace.Cell, r.Rand) {
			if e.Host == retrace.Name {
				retrace.Add(e.Batch)
			}
		}
		r.retraces = append(r.retraces, retrace)
		r.Retraces++
	}
}

// billSome closes windows with one book, until a random crash.
func (r *run) billSome(t *testing.T) error {
	b, next := r.open(t), r.from
	f := b.Folder(r.from)
	defer f.Discard()
	logs, marks := make([][]billingtest.Entry, r.Cells), make([]event.Time, r.Cells)
	for cell := range logs {
		logs[cell] = r.Log(cell, r.Rand)
	}
	for next < r.End {
		if cell := r.IntN(r.Cells); len(logs[cell]) > 0 {
			var batches []billing.Batch
			for range 1 + r.IntN(min(5, len(logs[cell]))) {
				batches, marks[cell], logs[cell] = append(batches, logs[cell][0].Batch), logs[cell][0].Watermark, logs[cell][1:]
			}
			_, err := f.Fold(batches)
			if err == nil && f.Fullness() >= 1 {
				err = f.Spill()
			}
			if err != nil {
				return err
			}
		}
		var early []billing.Row
		sealed := slices.Min(marks).Window(r.Window)
		previewed := next >= r.closed && next < sealed
		for p, done := f.Preview(next, sealed), false; previewed && !done; {
			var err error
			if early, done, err = p.Step(); err != nil {
				return err
			}
		}
		for ; next < sealed; next = next.Add(r.Window) {
			rows, err := b.Close(f.Seal(next))
			if err != nil {
				return err
			}
			if next < r.closed {
				continue
			}
			want := billingtest.Text(r.Bill(next))
			if got := billingtest.Text(rows); got != want || previewed && !strings.Contains(billingtest.Text(early), want) {
				t.Fatalf("seed %d:\ngot\n%spreviewed\n%swant\n%s", r.seed, got, billingtest.Text(early), want)
			}
			if r.IntN(4) == 0 && next.Add(r.Window) < r.End {
				continue // it shares the next commit
			}
			if r.commit(t, b.Save(3*r.Window), next.Add(r.Window)); r.IntN(5) == 0 {
				refreshed := b.Refresh()
				if r.commit(t, refreshed, r.closed); len(refreshed.Parcels) > 0 {
					t.Fatalf("seed %d: a refresh has archived what a rival may yet recall", r.seed)
				}
			}
			if r.IntN(5) == 0 {
				return nil
			}
		}
	}
	return nil
}

func (r *run) commit(t *testing.T, saved billing.Saved, closed event.Time) {
	r.closed, r.from = closed, saved.From
	maps.Copy(r.shards, saved.Shards)
	for shard, parcel := range saved.Parcels {
		if r.parcels[shard] = append(r.parcels[shard], parcel); r.IntN(3) == 0 {
			parts, err := billing.SplitParcels(r.parcels[shard], 0)
			if r.Splits++; err != nil {
				t.Fatal(err)
			}
			r.parcels[shard] = slices.DeleteFunc(parts[:], func(part []byte) bool { return part == nil })
		}
	}
}

// on is an event of host at second at.
type on struct {
	host   string
	at     float64
	kind   event.Type
	values []event.Value
}

func lease(seconds int64) []event.Value {
	return []event.Value{{Name: event.LeaseMS, Amount: seconds * 1000}}
}
func cpus(n int64) []event.Value { return []event.Value{{Name: event.VCPUMilli, Amount: n}} }

func fold(f *billing.Folder, seq int, e on) error {
	var builder event.Builder
	builder.Add(&event.Event{Type: e.kind, Tenant: "t", Sandbox: "s", Time: billingtest.Start + event.Time(e.at*1e6), Values: e.values})
	_, err := f.Fold([]billing.Batch{{Producer: event.Producer{Host: e.host, Epoch: 1}, FirstSeq: event.Seq(seq), Columns: &builder.Columns}})
	return err
}

func TestRulesOnWorkedExamples(t *testing.T) {
	for name, c := range map[string]struct {
		events           []on
		seconds, cpuTime int64
	}{
		"a reap ends the charge":              {[]on{{"a", 10, event.Claim, cpus(2)}, {"a", 25, event.Reap, nil}}, 15, 30},
		"a reap may be hours after its claim": {[]on{{"a", 0, event.Claim, lease(9000)}, {"a", 8000, event.Reap, nil}}, 8000, 0},
		"with no lease it is an hour":         {[]on{{"a", 10, event.Claim, nil}}, 3600, 0},
		"a missing reap costs one lease":      {[]on{{"a", 0, event.Claim, lease(30)}, {"a", 20, event.Renew, nil}}, 50, 0},
		"a lapse is not charged":              {[]on{{"a", 0, event.Claim, lease(30)}, {"a", 100, event.Renew, nil}, {"a", 105, event.Reap, nil}}, 35, 0},
		"hibernation is free, and keeps size": {[]on{{"a", 0, event.Claim, cpus(3)}, {"a", 5, event.Hibernate, nil}, {"b", 50, event.Wake, nil}, {"b", 52, event.Reap, nil}}, 7, 21},
		"an adoption ends a dead host's lease": {
			[]on{{"a", 0, event.Claim, lease(100)}, {"b", 10, event.Adopt, nil}, {"b", 12, event.Reap, nil}}, 12, 0},
		"skew does not cancel the new owner": {
			[]on{{"a", 10.5, event.Claim, lease(0)}, {"b", 10, event.Adopt, lease(20)}}, 20, 0},
		"two owners are charged once": {
			[]on{{"a", 0, event.Claim, cpus(1)}, {"a", 20, event.Renew, cpus(1)}, {"a", 30, event.Reap, nil}, {"b", 10, event.Adopt, cpus(5)}, {"b", 25, event.Reap, nil}}, 30, 110},
	} {
		b := billing.New(billing.Options{Cells: 1, Window: 24 * time.Hour, MaxBytes: 1 << 30})
		f := b.Folder(event.Unset)
		for i, e := range c.events {
			testkit.Check(t, fold(f, i+1, e))
		}
		rows, err := b.Close(f.Seal(billingtest.Start))
		if err != nil || len(rows) != 1 || rows[0].RunningUS.Int64() != c.seconds*1e6 || rows[0].VCPUMilliUS.Int64() != c.cpuTime*1e6 {
			t.Errorf("%s: want %d s and %d vCPU-s, got %s%v", name, c.seconds, c.cpuTime, billingtest.Text(rows), err)
		}
	}
}

// A Folder that runs ahead of its Book does not know the lease, and takes it for an hour.
func TestRenewsFoldedAcrossALapseAreReadAgain(t *testing.T) {
	b, second := billing.New(billing.Options{Cells: 1, Window: time.Minute, MaxBytes: 1 << 30}), billingtest.Start.Add(time.Minute)
	earlier, ahead := b.Folder(billingtest.Start), b.Folder(second)
	testkit.Check(t, fold(earlier, 1, on{"a", 55, event.Claim, lease(10)}))
	testkit.Check(t, errors.Join(fold(ahead, 2, on{"a", 61, event.Renew, nil}), fold(ahead, 3, on{"a", 100, event.Renew, nil})))
	testkit.Must(b.Close(earlier.Seal(billingtest.Start)))
	rows, err := b.Close(ahead.Seal(second))
	if _, ok := errors.AsType[*billing.InexactError](err); !ok {
		t.Errorf("got %s%v", billingtest.Text(rows), err)
	}
}

// Otherwise every fold would open another scratch file.
func TestSpillMakesRoomEvenIfRunningSandboxesFillMemory(t *testing.T) {
	f := billing.New(billing.Options{
		Cells: 1, Window: time.Minute, MaxBytes: 10_000, Scratch: func() (billing.Scratch, error) { return &scratch{open: new(int)}, nil },
	}).Folder(event.Unset)
	for i := range 100 {
		testkit.Check(t, fold(f, 1, on{fmt.Sprint("h", i), float64(60 * i), event.Claim, nil}))
	}
	before := f.Fullness()
	if testkit.Check(t, f.Spill()); before < 1 || f.Fullness() > 0.76 {
		t.Errorf("fullness went from %v to %v", before, f.Fullness())
	}
}

func TestOpenBytesFallToZeroAndALateEventIsRefused(t *testing.T) {
	b := billing.New(billing.Options{Cells: 1, Window: time.Hour, MaxBytes: 1 << 30})
	f, claim := b.Folder(event.Unset), on{"a", 1, event.Claim, []event.Value{{Name: "egress", Amount: 1}}}
	testkit.Check(t, fold(f, 1, claim))
	before := f.Fullness()
	for hour := range 3 {
		testkit.Must(b.Close(f.Seal(billingtest.Start.Add(time.Duration(hour) * time.Hour))))
	}
	if before <= 0 || f.Fullness() != 0 {
		t.Errorf("fullness went from %v to %v", before, f.Fullness())
	}
	if late, ok := errors.AsType[*billing.LateError](fold(f, 2, claim)); !ok || late.Host != "a" {
		t.Errorf("late = %v", late)
	}
}
