package core_test

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// cutTrial bills a history whose hosts come and go, with restarts, recoveries and changes of --close-at at random.
type cutTrial struct {
	*trial
	cut                 []*billingtest.CutCell
	recovers, changes   bool
	recoveries, changed int
}

func newCutTrial(t *testing.T, h billingtest.History, seed uint64) *cutTrial {
	x := &cutTrial{trial: newTrial(t, h, seed)}
	for slot := range h.Cells {
		x.cut = append(x.cut, h.NewCutCell(slot, uint64(1+slot), seed))
	}
	x.config.CloseAt, x.config.RecordOf = fold.CloseAt{{Cutoff: true}}, x.recordOf
	x.config.Reread = func(slot int, since event.Time, _ billing.Filter, visit func(billing.Batch) bool) error {
		for _, page := range x.pagesFrom(slot, since)[1:] {
			if !visit(core.BatchOf(slot, &page, page.Batches[0])) {
				break
			}
		}
		return nil
	}
	return x
}

func (x *cutTrial) recordOf(slot int, _ event.Time) (core.Record, error) {
	names := runs.Set{}
	for _, w := range x.db.Windows {
		for p, seqs := range w.Seqs[slot] {
			names.Add(billingtest.RunOf(p), seqs)
		}
	}
	return core.Record{Names: names}, nil
}

// pagesFrom returns a stream that has all that is due from a time on.
func (x *cutTrial) pagesFrom(slot int, since event.Time) []reader.Page {
	c := x.cut[slot]
	for _, cursor := range x.db.Cursors(slot, since) {
		if !c.Accepts(cursor) {
			continue
		}
		at := cursor.Index
		opening := reader.Page{Cursor: cell.Cursor{Cell: uint64(1 + slot), Life: c.Life, Index: at}}
		if at > 0 {
			opening.Watermark, opening.Cutoff = c.Pages[at-1].Watermark, c.Pages[at-1].Cutoff
		}
		if !core.IsPastCuts(&opening, since, x.config.CloseAt, x.Window) {
			return append([]reader.Page{opening}, c.Pages[at:]...)
		}
	}
	panic("not even the start of the log will do")
}

// run is that of trial.
func (x *cutTrial) run(kill float64) (*memdb.Biller, error) {
	b := testkit.Must(x.db.Start(x.config))
	x.Cleanup(b.Discard)
	b.LateEnough = uint64(x.r.IntN(3))
	var left [][]reader.Page
	for slot := range x.cut {
		left = append(left, x.pagesFrom(slot, b.Book().AsOf))
	}
	for slices.ContainsFunc(left, func(pages []reader.Page) bool { return len(pages) > 0 }) {
		slot := x.r.IntN(len(left))
		if len(left[slot]) == 0 {
			continue
		}
		if err := b.Read(slot, someEncoded(left[slot][0])); err != nil {
			return nil, err
		}
		if left[slot] = left[slot][1:]; x.r.Float64() < x.faults {
			testkit.Check(x.T, b.Save())
		}
		if x.r.Float64() < kill {
			return nil, nil
		}
	}
	return b, nil
}

func (x *cutTrial) finish() *memdb.Biller {
	x.db.SavesAtClose = x.recovers
	for kill := x.faults / 4; ; kill *= 0.85 {
		b, err := x.run(kill)
		if errors.Is(err, core.ErrRewind) {
			x.db.Rewind()
			continue
		}
		if testkit.Check(x.T, err); b != nil {
			return b
		}
		if c := x.cut[x.r.IntN(x.Cells)]; x.recovers && x.r.IntN(3) == 0 {
			closing := slices.IndexFunc(c.Pages, func(p reader.Page) bool { return p.Cutoff >= x.db.ClosedThrough })
			c.Recover(x.r.IntN(min(closing+closing/2, len(c.Pages))+1), x.db.ClosedThrough, x.config.CloseAt)
			x.life, x.recoveries = x.life+1, x.recoveries+1
		}
		if x.changes && x.db.ClosedThrough != event.Unset && x.r.IntN(3) == 0 {
			x.changeCloseAt()
		}
	}
}

// changeCloseAt does what billdb.DB.ChangeCloseAt does.
func (x *cutTrial) changeCloseAt() {
	last := x.config.CloseAt.Last(event.MaxTime)
	from := x.db.ClosedThrough.Add(time.Duration(x.r.IntN(3)/2) * x.Window)
	change, _ := x.config.CloseAt.Next(from, !last.Cutoff)
	x.config.CloseAt, x.changed = cell.MergeCloseAt(x.config.CloseAt, []cell.CloseAtChange{change}), x.changed+1
	if x.db.Checkpoints[len(x.db.Checkpoints)-1].AsOf > from {
		x.db.Rewind()
	}
}

// accounts has every amount of every line, by tenant and by the window that it is for.
type accounts map[string]*big.Int

func (a accounts) add(row billing.Row, window event.Time, sign int64) {
	if row.Lines == nil {
		row.Lines = []billing.RowLine{row.Whole()}
	}
	for _, line := range row.Lines {
		amounts := map[string]*big.Int{"running": line.RunningUS, "vcpu": line.VCPUMilliUS, "memory": line.MemoryMiBUS}
		for name, sum := range line.SizesUS {
			amounts["size "+name] = sum
		}
		for name, sum := range line.Values {
			amounts["meter "+name] = sum
		}
		for name, sum := range amounts {
			key := fmt.Sprintf("%q %v %q %s", row.Tenant, window, line.Dimensions, name)
			if a[key] == nil {
				a[key] = new(big.Int)
			}
			if a[key].Add(a[key], new(big.Int).Mul(sum, big.NewInt(sign))).Sign() == 0 {
				delete(a, key)
			}
		}
	}
}

func (a accounts) post(start event.Time, rows, adjustments []billing.Row) {
	for _, row := range rows {
		a.add(row, start, 1)
	}
	for _, adjustment := range adjustments {
		a.add(adjustment, start, -1)
		a.add(adjustment, adjustment.Start, 1)
	}
}

// checkProofs wants the bills to add up to those of waiting at each window that says it is complete, and counts the other windows.
func (x *cutTrial) checkProofs(whole billingtest.History) (passing int) {
	got, want := accounts{}, accounts{}
	var gotEvents, wantEvents event.Tally
	var proven event.Time
	for _, w := range x.db.Windows {
		waited := whole.Close(w.Start)
		want.post(w.Start, waited.Rows, waited.Adjustments)
		got.post(w.Start, billingtest.RowsOf(w.Lines, w.Start, w.End), x.adjustments(w))
		gotEvents.Add(w.Tally())
		wantEvents.Add(x.manifestOf(w.Start))
		switch {
		case w.CompleteThrough < proven || w.CompleteThrough > w.End || w.CompleteThrough != w.CompleteThrough.Window(x.Window):
			x.Fatalf("window %v is complete through %v, after %v", w.Start, w.CompleteThrough, proven)
		case w.CompleteThrough < w.End:
			passing++
		case len(w.Passed) > 0 || gotEvents != wantEvents || !maps.EqualFunc(got, want, func(a, b *big.Int) bool { return a.Cmp(b) == 0 }):
			x.Fatalf("window %v is complete, passes %v, and has so far\n%v %v\nwant\n%v %v", w.Start, w.Passed, gotEvents, got, wantEvents, want)
		}
		proven = w.CompleteThrough
	}
	return passing
}

func (x *cutTrial) manifestOf(start event.Time) (sum event.Tally) {
	for _, c := range x.cut {
		for _, page := range c.Pages {
			if at := slices.IndexFunc(page.Sealed, func(m cell.Manifest) bool { return m.Start == start }); at >= 0 {
				sum.Add(page.Sealed[at].Tally)
			}
		}
	}
	return sum
}

// checkPassed wants each event that a window lacks to be of a host that it names, and from its complete_through on. It wants every
// named host to have such an event.
func (x *cutTrial) checkPassed(whole, due billingtest.History) {
	for _, w := range x.db.Windows {
		lacking := map[core.Passed]bool{}
		for _, j := range due.Journals {
			own := whole.Journals[slices.IndexFunc(whole.Journals, func(k billingtest.Journal) bool { return k.Cell == j.Cell && k.Producer == j.Producer })]
			at := slices.IndexFunc(w.Passed, func(p core.Passed) bool { return p.Cell == x.config.Names[j.Cell] && p.Producer == j.Producer })
			for i, e := range own.Events {
				switch {
				case e.Time >= w.End || j.Events[i].Time < w.End:
				case e.Time < w.CompleteThrough:
					x.Fatalf("window %v is complete through %v, and lacks an event at %v", w.Start, w.CompleteThrough, e.Time)
				case at >= 0 && w.Passed[at].Bound <= e.Time && w.Passed[at].LandedSeq <= event.Seq(i):
					lacking[w.Passed[at]] = true
				default:
					x.Fatalf("window %v lacks event %d of %v, and passes %v", w.Start, i+1, j.Producer, w.Passed)
				}
			}
		}
		if x.changed == 0 && len(lacking) != len(w.Passed) {
			x.Fatalf("window %v passes %v, and lacks only %v", w.Start, w.Passed, lacking)
		}
	}
}

// Each window has just the events that were due in it, whatever the restarts, and the parts add up to what waiting would have billed.
func TestBillsAtTheCutoffAreThoseOfTheNaiveRules(t *testing.T) {
	testkit.Slow(t)
	for kind, generate := range map[string]func(uint64) billingtest.History{
		"dense": billingtest.Generate, "lives": billingtest.GenerateLives, "moves": billingtest.GenerateMoves, "reboots": billingtest.GenerateReboots,
		"tracked": billingtest.GenerateTracked, "lines": func(seed uint64) billingtest.History { return billingtest.Generate(seed).WithSets(seed) },
		"restless": billingtest.GenerateRestless, "reuses": billingtest.GenerateReuses, "silent reboots": billingtest.GenerateSilentReboots,
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			var passing, recoveries, changed int
			for seed := *firstSeed; seed < *firstSeed+uint64(testkit.Seeds(*seeds/3)); seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					whole := generate(seed)
					x := newCutTrial(t, whole, seed)
					x.faults, x.recovers, x.changes = []float64{0, 0.05, 0.3, 0.3}[x.r.IntN(4)], x.r.IntN(2) == 0, x.r.IntN(3) == 0
					x.config.LongestSlice = x.Window / time.Duration(1+x.r.IntN(5))
					x.config.ShortestSlice = x.config.LongestSlice / []time.Duration{1, 12, 300}[seed%3]
					x.config.MaxDormant *= x.r.IntN(2)
					if x.changes && seed%2 == 0 {
						x.config.CloseAt = nil
					}
					b := x.finish()
					x.History = whole.AsDue(x.cut, x.config.CloseAt)
					x.check(t.Name())
					x.checkExplained(t.Name(), b)
					x.checkPassed(whole, x.History)
					passing, recoveries, changed = passing+x.checkProofs(whole), recoveries+x.recoveries, changed+x.changed
				})
			}
			if t.Logf("%d windows passed a host; %d recoveries; %d changes", passing, recoveries, changed); !testing.Short() && min(passing, recoveries, changed) == 0 {
				t.Error("the histories are too easy")
			}
		})
	}
}

// At the watermark, the cutoff changes nothing.
func TestBillsAtTheWatermarkIgnoreTheCutoff(t *testing.T) {
	for seed := range uint64(10) {
		x := newCutTrial(t, billingtest.Generate(seed), seed)
		x.config.CloseAt, x.faults = nil, 0.1
		x.finish()
		x.check(t.Name())
		if x.checkProofs(x.History) > 0 || slices.ContainsFunc(x.db.Checkpoints, func(c *core.Checkpoint) bool { return len(c.Unproven) > 0 }) {
			t.Errorf("seed %d leaves a window unproven", seed)
		}
	}
}

func TestAWindowStaysOpenUnlessItsCutAndTheManifestsThatItProvesMatch(t *testing.T) {
	for want, damage := range map[string]func(*reader.Page) bool{
		"whose manifest has": func(p *reader.Page) bool { // of a cut
			at := slices.IndexFunc(p.Cuts, func(c cell.Cut) bool { return c.CompleteThrough < c.End })
			if at >= 0 {
				p.Cuts[at].Digest++
			}
			return at >= 0
		},
		"late events": func(p *reader.Page) bool {
			at := slices.IndexFunc(p.Cuts, func(c cell.Cut) bool { return c.Late.Events > 0 })
			if at >= 0 {
				p.Cuts[at].Late.Digest++
			}
			return at >= 0
		},
		"of window": func(p *reader.Page) bool {
			isLate := len(p.Sealed) > 0 && !slices.ContainsFunc(p.Cuts, func(c cell.Cut) bool { return c.Start == p.Sealed[0].Start })
			if isLate {
				p.Sealed[0].Digest++
			}
			return isLate
		},
	} {
		damaged := 0
		for seed := range uint64(10) {
			x := newCutTrial(t, billingtest.Generate(seed), seed)
			for i := range x.cut[0].Pages {
				if damage(&x.cut[0].Pages[i]) {
					damaged++
					if _, err := x.run(0); err == nil || !strings.Contains(err.Error(), want) || x.db.ClosedThrough == x.End {
						t.Errorf("seed %d: got %v, want an error with %q", seed, err, want)
					}
					break
				}
			}
		}
		if damaged == 0 {
			t.Errorf("no history gives %q", want)
		}
	}
}
