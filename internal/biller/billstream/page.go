package billstream

import (
	"maps"
	"math/big"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// page decodes what the walk has read. It needs no database, so the snapshot has ended by then.
func (w *walk) page(workers int) (*bills.Page, error) {
	page := &bills.Page{
		Rows: make([]bills.Row, len(w.parts)), Windows: make([]bills.Window, len(w.windows)),
		Cursor: w.at.cursor(), More: w.more, Behind: w.behind, IDPrefix: w.pin.IDPrefix, Setbacks: w.pin.Setbacks,
	}
	for i := range w.windows {
		page.Windows[i] = windowOf(&w.windows[i])
	}
	tasks := (w.lines+w.adjusted.Lines)/billdb.LinesPerPart + 1
	err := spread.Tasks(workers, tasks, func(_, task int) (err error) {
		pieces, adjusted := &billdb.PartReader{Pieces: w.pieces}, &billdb.PartReader{Pieces: w.adjusted.Pieces}
		end := len(w.parts) * (task + 1) / tasks
		for i := len(w.parts) * task / tasks; i < end && err == nil; i++ {
			page.Rows[i], err = w.rowOf(w.parts[i], pieces)
			if err == nil && i < w.adjusted.Parts {
				page.Rows[i].Adjustments, err = w.adjustmentsOf(w.adjusted.ByPart[i], adjusted)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

func (w *walk) adjustmentsOf(own []billdb.Adjustment, pieces *billdb.PartReader) (all []bills.Adjustment, err error) {
	for _, stored := range own {
		adjustment := bills.Adjustment{For: stored.For}
		for number := range billdb.PartsOf(&stored.Row) {
			part, err := w.rowOf(billdb.RowPart{Row: &stored.Row, Number: number}, pieces)
			if err != nil {
				return nil, err
			}
			adjustment.Lines = append(adjustment.Lines, part.Lines...)
		}
		all = append(all, adjustment)
	}
	return all, nil
}

func (w *walk) rowOf(part billdb.RowPart, pieces *billdb.PartReader) (bills.Row, error) {
	lines, err := pieces.Lines(part)
	if err != nil {
		return bills.Row{}, err
	}
	whole := part.Row
	row := bills.Row{
		ID: w.pin.IDPrefix + bills.ID(whole.Start, whole.Tenant, part.Number), Start: whole.Start, End: whole.End, Tenant: whole.Tenant,
		Part: part.Number, Parts: billdb.PartsOf(whole), Lines: make([]bills.Line, len(lines)),
	}
	for i, l := range lines {
		row.Lines[i].Dimensions = l.Dimensions
		row.Lines[i].Amounts = bills.Amounts{RunningUS: l.RunningUS, VCPUMilliUS: l.VCPUMilliUS, MemoryMiBUS: l.MemoryMiBUS, Values: l.Values, SizesUS: l.SizesUS}
	}
	if row.Part == 0 {
		row.Events = whole.Events
	}
	if row.Parts > 1 {
		row.Amounts = sumOf(row.Lines)
		return row, nil
	}
	row.Amounts = bills.Amounts{
		RunningUS: whole.RunningUS, VCPUMilliUS: whole.VCPUMilliUS, MemoryMiBUS: whole.MemoryMiBUS, Values: whole.Values, SizesUS: whole.SizesUS,
	}
	return row, nil
}

func sumOf(lines []bills.Line) bills.Amounts {
	sum := bills.Amounts{RunningUS: new(big.Int), VCPUMilliUS: new(big.Int), MemoryMiBUS: new(big.Int)}
	values, sizes := namedSums{}, namedSums{}
	for i := range lines {
		sum.RunningUS.Add(sum.RunningUS, lines[i].RunningUS)
		sum.VCPUMilliUS.Add(sum.VCPUMilliUS, lines[i].VCPUMilliUS)
		sum.MemoryMiBUS.Add(sum.MemoryMiBUS, lines[i].MemoryMiBUS)
		values.add(lines[i].Values)
		sizes.add(lines[i].SizesUS)
	}
	sum.Values, sum.SizesUS = values.withoutZeros(), sizes.withoutZeros()
	return sum
}

type namedSums map[string]*big.Int

func (s namedSums) add(amounts map[string]*big.Int) {
	for name, amount := range amounts {
		if s[name] == nil {
			s[name] = new(big.Int)
		}
		s[name].Add(s[name], amount)
	}
}

// withoutZeros deletes the sums of 0, and returns nil if no sum is left.
func (s namedSums) withoutZeros() map[string]*big.Int {
	maps.DeleteFunc(s, func(_ string, sum *big.Int) bool { return sum.Sign() == 0 })
	if len(s) == 0 {
		return nil
	}
	return s
}

func windowOf(w *billdb.Window) bills.Window {
	window := bills.Window{
		Start: w.Start, End: w.End, Tally: w.Tally, Losses: []bills.Loss{}, Drops: []bills.Drop{}, ClosedAt: w.ClosedAt,
		Unresolved: w.Unresolved, Adjustments: w.Adjustments, Lapsed: w.Lapsed, Ignored: w.Ignored, Unsized: w.Unsized,
		CompleteThrough: w.CompleteThrough, Passed: []bills.Passed{}, PassedOmitted: max(0, len(w.Passed)-bills.MaxPassed),
	}
	for _, passed := range w.Passed[:len(w.Passed)-window.PassedOmitted] {
		window.Passed = append(window.Passed, bills.Passed(passed))
	}
	for _, loss := range w.Losses {
		window.Losses = append(window.Losses, bills.Loss(loss))
	}
	for _, drop := range w.Drops {
		window.Drops = append(window.Drops, bills.Drop(drop))
	}
	return window
}
