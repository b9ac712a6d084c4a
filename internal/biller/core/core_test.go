package core_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

var (
	seeds     = flag.Int("seeds", 150, "how many histories of each kind to generate")
	firstSeed = flag.Uint64("first", 0, "the first seed of the histories that are compared with the naive rules")
)

// trial bills a history, with restarts at random.
type trial struct {
	*testing.T
	billingtest.History
	config      core.Config
	db          memdb.DB
	r           *rand.Rand
	life        uint64
	cells       [][]reader.Page
	faults      float64             // the chance of a checkpoint, and of a kill, after each page
	beside      bool                // whether those checkpoints are written while later pages are billed
	forgets     bool                // whether the cells retain nothing for a second reading
	files       []*os.File          // the scratch files that have been made
	filing      sync.Mutex          // workers ask for files at once
	oldest      event.Time          // if set, retention has dropped what is before it
	oldestLevel int                 // of the cells, at that time
	started     func(*billing.Book) // if set, is given each biller's
	watch       func(*memdb.Biller) // if set, is given each biller
}

func newTrial(t *testing.T, h billingtest.History, seed uint64) *trial {
	x := &trial{T: t, History: h, r: rand.New(rand.NewPCG(seed, 7))}
	x.config = core.Config{Names: []string{"a", "b", "c"}[:h.Cells], Options: billing.Options{
		Window: h.Window, MaxBytes: 1 << 30, MaxDormant: 1 << 20, Reread: x.reread,
		Scratch: x.scratch, TrailBytes: int64(seed / 3 % 2), CutEvents: []int{0, 1, 0, 3, 1}[seed%5],
	}}
	x.land()
	return x
}

func (x *trial) scratch() (billing.Scratch, error) {
	file, err := os.CreateTemp(x.TempDir(), "")
	x.filing.Lock()
	defer x.filing.Unlock()
	x.files = append(x.files, file)
	return file, err
}

// land gives the cells a new life, in which the events are in another order.
func (x *trial) land() {
	x.life++
	x.cells = nil
	for slot := range x.Cells {
		x.cells = append(x.cells, x.Pages(slot, uint64(1+slot), x.life))
		if x.config.ByTenant {
			x.AddEarly(x.cells[slot], x.r)
		}
	}
}

func (x *trial) position(slot int, since event.Time) uint64 {
	cursors := x.db.Cursors(slot, since)
	return cursors[slices.IndexFunc(cursors, func(c cell.Cursor) bool { return c.IsZero() || c.Life == x.life })].Index
}

func (x *trial) reread(slot int, since event.Time, _ billing.Filter, visit func(billing.Batch) bool) error {
	for _, page := range x.cells[slot][x.position(slot, since):] {
		if x.forgets || !visit(core.BatchOf(slot, &page, page.Batches[0])) {
			break
		}
	}
	return nil
}

// run reads the cells until they end or the biller is killed, and returns it if they ended.
func (x *trial) run(kill float64) (*memdb.Biller, error) {
	b, err := x.db.Start(x.config)
	if err != nil {
		return nil, err
	}
	x.Cleanup(b.Discard)
	if x.started != nil {
		x.started(b.Book())
	}
	if x.watch != nil {
		x.watch(b)
	}
	left := x.unread(b)
	for slices.ContainsFunc(left, func(pages []reader.Page) bool { return len(pages) > 0 }) {
		slot := x.r.IntN(len(left))
		if len(left[slot]) == 0 {
			continue
		}
		if err := b.Read(slot, someEncoded(left[slot][0])); err != nil {
			return nil, err
		}
		left[slot] = left[slot][1:]
		if x.r.Float64() < x.faults {
			testkit.Check(x.T, b.BeginSave())
		}
		if !x.beside || x.r.IntN(8) == 0 {
			testkit.Check(x.T, b.EndSave())
		}
		if x.r.Float64() < kill {
			return nil, nil
		}
	}
	return b, nil
}

// someEncoded returns a page as it is, or, for one in two, with its batches as reader.StreamOptions.Deferred leaves them.
// Half of those are numbered.
func someEncoded(page reader.Page) *reader.Page {
	if page.Cursor.Index%4 == 3 {
		return &billingtest.Numbered([]reader.Page{page}, math.MaxInt)[0]
	}
	if page.Cursor.Index%4 != 1 {
		return &page
	}
	page.Batches = slices.Clone(page.Batches)
	for i, batch := range page.Batches {
		encoded := reader.Encoded{Block: block.Append(nil, batch.Columns), Events: batch.Len()}
		if _, err := new(reader.Decoder).Decode(encoded); err == nil { // some histories have events that no journal would take
			page.Batches[i].Columns, page.Batches[i].Encoded = nil, encoded
		}
	}
	return &page
}

func (x *trial) finish() *memdb.Biller {
	x.Helper()
	for kill := x.faults / 4; ; kill *= 0.8 {
		b, err := x.run(kill)
		if errors.Is(err, core.ErrRewind) {
			x.db.Rewind()
			continue
		}
		testkit.Check(x.T, err)
		if b != nil {
			return b
		}
		if x.r.IntN(4) == 0 {
			x.land()
		}
	}
}

func (x *trial) adjustments(w *core.Window) (rows []billing.Row) {
	for _, a := range memdb.AdjustmentsOf(w) {
		rows = append(rows, billingtest.RowOf(&a.Line, a.For, a.For.Add(x.Window)))
	}
	return rows
}

// check wants each window to be as the naive rules close it.
func (x *trial) check(name string) {
	x.Helper()
	if x.db.ClosedThrough != x.End {
		x.Fatalf("%s: closed through %v of %v", name, x.db.ClosedThrough, x.End)
	}
	const form = "%sadjustments\n%slapsed %d, ignored %d, unsized %d, unresolved %v"
	for _, w := range x.db.Windows {
		c := x.Close(w.Start)
		want := fmt.Sprintf(form, billingtest.Text(c.Rows), billingtest.Text(c.Adjustments), c.Lapsed, c.Ignored, c.Unsized, c.Listed)
		got := fmt.Sprintf(form, billingtest.Text(billingtest.RowsOf(w.Lines, w.Start, w.End)), billingtest.Text(x.adjustments(w)), w.Lapsed, w.Ignored, w.Unsized, billingtest.InOrder(x.withoutRetries(w)))
		if got != want {
			x.Fatalf("%s: window %v\ngot\n%s\nwant\n%s", name, w.Start, got, want)
		}
	}
}

// checkContested bills the history again with no fast path, and wants the same rows.
func (x *trial) checkContested() {
	x.Helper()
	slow := newTrial(x.T, x.History, 0)
	slow.config.AllContested, slow.config.LongestSlice = true, x.config.LongestSlice
	slow.finish()
	slow.check(x.Name() + ", all contested")
}

// withoutRetries returns a window's unresolved entries but for the meters that may be retries. It wants each of
// those to follow a recovery, and to be of a sandbox with a meter that was moved into the window from an earlier one.
func (x *trial) withoutRetries(w *core.Window) []billing.Unresolved {
	return slices.DeleteFunc(slices.Clone(w.Unresolved), func(u billing.Unresolved) bool {
		return x.life > 1 && x.MayBeRetry(u, w.Start)
	})
}

func (x *trial) checkFilesClosed() {
	for _, file := range x.files {
		if file.Close() == nil {
			x.Errorf("%s was left open", file.Name())
		}
	}
}

// checkExplained wants each tenant's stays to add up to its rows.
func (x *trial) checkExplained(name string, b *memdb.Biller) {
	x.Helper()
	testkit.Check(x.T, b.Save())
	left := map[string][2]*big.Int{}
	for _, w := range x.db.Windows {
		for _, row := range billingtest.RowsOf(w.Lines, w.Start, w.End) {
			if left[row.Tenant][0] == nil {
				left[row.Tenant] = [2]*big.Int{new(big.Int), new(big.Int)}
			}
			sums := left[row.Tenant]
			sums[0].Add(sums[0], row.RunningUS)
			sums[1].Add(sums[1], row.VCPUMilliUS)
		}
	}
	for tenant, sums := range left {
		for _, stay := range testkit.Must(billing.Explain(b.Options, b.Book().State, tenant, event.Unset, x.End)) {
			sums[0].Sub(sums[0], stay.Running.Big())
			sums[1].Sub(sums[1], stay.Sized[0].Big())
		}
		if sums[0].Sign() != 0 || sums[1].Sign() != 0 {
			x.Fatalf("%s: the stays of %q leave %v unexplained", name, tenant, sums)
		}
		x.checkLinesExplained(name, b, tenant)
	}
}

// checkLinesExplained wants a tenant's stays to add up to the running time and the GPU time of each of its lines.
func (x *trial) checkLinesExplained(name string, b *memdb.Biller, tenant string) {
	x.Helper()
	left := map[string]int64{}
	add := func(dimensions map[string]string, running, gpu *big.Int, sign int64) {
		left[fmt.Sprintf("running_us of %q", dimensions)] += sign * running.Int64()
		left[fmt.Sprintf("gpu of %q", dimensions)] += sign * cmp.Or(gpu, new(big.Int)).Int64()
	}
	for _, w := range x.db.Windows {
		for _, row := range billingtest.RowsOf(slices.DeleteFunc(slices.Clone(w.Lines), func(l billing.Line) bool { return l.Tenant != tenant }), w.Start, w.End) {
			if row.Lines == nil {
				row.Lines = []billing.RowLine{row.Whole()}
			}
			for _, line := range row.Lines {
				add(line.Dimensions, line.RunningUS, line.SizesUS["gpu"], 1)
			}
		}
	}
	for _, stay := range testkit.Must(billing.Explain(b.Options, b.Book().State, tenant, event.Unset, x.End)) {
		add(stay.Dimensions.Map(), stay.Running.Big(), stay.SizesTimes(stay.Running)["gpu"], -1)
	}
	for what, amount := range left {
		if amount != 0 {
			x.Fatalf("%s: the stays of %q leave %d %s unexplained", name, tenant, amount, what)
		}
	}
}

func TestP9WorkedExamples(t *testing.T) {
	for i, c := range slices.Concat(billingtest.Cases, billingtest.TrackedCases) {
		for _, window := range []time.Duration{time.Hour, 10 * time.Minute} {
			x := newTrial(t, billingtest.Parse(c.Events, window), uint64(i))
			x.config.MaxDormant = 0
			x.finish()
			x.check(c.Events)
			var micros, sized int64
			for _, w := range x.db.Windows {
				for _, line := range w.Lines {
					micros += line.Running.Big().Int64()
					sized += line.Sized[0].Big().Int64()
				}
			}
			if float64(micros) != c.Seconds*1e6 || float64(sized) != c.SizeSeconds*1e6 {
				t.Errorf("%s: %d µs and %d, want %v s and %v", c.Events, micros, sized, c.Seconds, c.SizeSeconds)
			}
		}
	}
}

// The order of arrival, the slices, the memory, restarts and recoveries must all make no difference.
func TestP9BillsAreThoseOfTheNaiveRules(t *testing.T) {
	testkit.Slow(t)
	compareWithNaive(t, map[string]func(uint64) billingtest.History{
		"dense": billingtest.Generate, "lives": billingtest.GenerateLives, "moves": billingtest.GenerateMoves,
		"reuses": billingtest.GenerateReuses, "images": billingtest.GenerateImages, "busy": billingtest.GenerateBusy,
	})
}

func TestP9TrackedBillsAreThoseOfTheNaiveRules(t *testing.T) {
	testkit.Slow(t)
	compareWithNaive(t, map[string]func(uint64) billingtest.History{"tracked": billingtest.GenerateTracked, "scrambled": billingtest.GenerateScrambled})
}

func TestP9BillsOfRestlessNamesAreThoseOfTheNaiveRules(t *testing.T) {
	testkit.Slow(t)
	compareWithNaive(t, map[string]func(uint64) billingtest.History{
		"restless": billingtest.GenerateRestless, "lines": func(seed uint64) billingtest.History { return billingtest.GenerateRestless(seed).WithSets(seed) },
	})
}

func TestP9BillsWithForcedExitsAreThoseOfTheNaiveRules(t *testing.T) {
	testkit.Slow(t)
	compareWithNaive(t, map[string]func(uint64) billingtest.History{"exits": billingtest.GenerateExits})
}

func TestP9BillsAcrossRebootsAreThoseOfTheNaiveRules(t *testing.T) {
	testkit.Slow(t)
	compareWithNaive(t, map[string]func(uint64) billingtest.History{"reboots": billingtest.GenerateReboots})
}

func TestBug5034BillsWithRebootsNotesAreThoseOfTheNaiveRules(t *testing.T) {
	testkit.Slow(t)
	compareWithNaive(t, map[string]func(uint64) billingtest.History{"silent reboots": billingtest.GenerateSilentReboots})
}

// P9 holds for each line, so a late change of size or dimension is adjusted line by line.
func TestP9LinesAreThoseOfTheNaiveRules(t *testing.T) {
	testkit.Slow(t)
	kinds := map[string]func(uint64) billingtest.History{
		"dense": billingtest.Generate, "lives": billingtest.GenerateLives, "moves": billingtest.GenerateMoves, "reuses": billingtest.GenerateReuses,
		"busy": billingtest.GenerateBusy, "tracked": billingtest.GenerateTracked, "scrambled": billingtest.GenerateScrambled,
	}
	for kind, generate := range kinds {
		kinds[kind] = func(seed uint64) billingtest.History { return generate(seed).WithSets(seed) }
	}
	compareWithNaive(t, kinds)
}

func compareWithNaive(t *testing.T, kinds map[string]func(uint64) billingtest.History) {
	for kind, generate := range kinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			count := testkit.Seeds(*seeds)
			if kind == "busy" || kind == "collections" {
				count /= 15
			}
			var spills, stows, runs, adjustments int
			for seed := *firstSeed; seed < *firstSeed+uint64(count); seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					x := newTrial(t, generate(seed), seed)
					t.Cleanup(x.checkFilesClosed)
					x.faults = []float64{0, 0.02, 0.3}[x.r.IntN(3)]
					x.config.LongestSlice = x.Window / time.Duration(1+x.r.IntN(5))
					x.config.ShortestSlice = x.config.LongestSlice / []time.Duration{1, 12, 300}[seed%3]
					x.config.MaxDormant *= x.r.IntN(2)
					if x.r.IntN(8) == 0 {
						x.config.MaxBytes, x.config.Spread, x.config.Workers = 1<<10, spread.Tasks, 3
					}
					b := x.finish()
					x.check(t.Name())
					x.checkExplained(t.Name(), b)
					x.checkContested()
					spills, runs = spills+x.db.Spills, runs+len(b.Book().Runs)
					stows += len(x.files) - x.db.Spills
					for _, w := range x.db.Windows {
						adjustments += w.Adjustments.Len()
					}
				})
			}
			if kind != "busy" && kind != "collections" && !testing.Short() && min(spills, stows, runs, adjustments) == 0 {
				t.Errorf("the histories are too easy: %d spills, %d stows, %d runs and %d adjustments", spills, stows, runs, adjustments)
			}
		})
	}
}

// unread returns the pages of each cell that a biller which has just started must read.
func (x *trial) unread(b *memdb.Biller) [][]reader.Page {
	var left [][]reader.Page
	for slot, pages := range x.cells {
		at := x.position(slot, b.Book().AsOf)
		opening := reader.Page{Cursor: cell.Cursor{Cell: uint64(1 + slot), Life: x.life, Index: at}, Watermark: x.oldest, Level: x.oldestLevel}
		if at > 0 {
			opening.Watermark = max(x.oldest, pages[at-1].Watermark)
		}
		left = append(left, append([]reader.Page{opening}, pages[at:]...))
	}
	return left
}
